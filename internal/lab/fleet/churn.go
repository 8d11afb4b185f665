package fleet

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// Every host is taken once in churnPeriod.
	churnPeriod = 3 * time.Minute
	sleepTime   = 40 * time.Second
	// A replacement arrives after replaceAfter. A Body must make good a disk in mendTime with no other holder away.
	replaceAfter, mendTime = 2 * time.Second, 10 * time.Second
	// replaceEvery is the least number of faults from one replacement to the next.
	replaceEvery = 6
	// Each neighbourhood is halved for splitTime once in splitPeriod.
	splitTime, splitPeriod = 10 * time.Second, 150 * time.Second
)

// churn takes the hosts of each neighbourhood in turn, so that absences overlap.
func (l *layout) churn(random *rand.Rand, during phase) {
	upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
	for _, sites := range l.neighbourhoods {
		for from := during.from + upTo(splitPeriod); from+splitTime <= during.to; from += splitPeriod {
			l.halve(random, sites, phase{from: from, to: from + splitTime})
		}
		sites = shuffled(random, sites)
		gap, replaceAt := churnPeriod/time.Duration(len(sites)), 1
		for turn, from := 0, during.from+upTo(gap); from+replaceAfter < during.to; turn, from = turn+1, from+gap {
			s := sites[turn%len(sites)]
			how, away := []harm{paused, killed, rebooted}[random.IntN(3)], 2*time.Second+upTo(13*time.Second)
			if turn >= replaceAt && !slices.ContainsFunc(s.homes, func(h *home) bool { return !h.mendedBy(from) }) {
				how, away, replaceAt = replaced, replaceAfter, turn+replaceEvery
			} else if how == paused {
				away = sleepTime
			}
			l.add(outage{site: s, how: how, from: from, to: min(from+away, during.to)})
		}
	}
}

// mendedBy reports whether the Body has had time to make good every disk that it has lost. No promise
// covers one that loses another before then.
func (h *home) mendedBy(at time.Duration) bool {
	var lost time.Duration
	for _, o := range h.outages {
		if (o.how == wiped || o.how == replaced) && h.mayHold(o.site) {
			lost = max(lost, o.to)
		}
	}
	return lost == 0 || h.mendDeadline(lost) <= at
}

// mendDeadline is when a disk that came back empty must be made good: after the first mendTime in which no holder is away.
func (h *home) mendDeadline(emptyAt time.Duration) time.Duration {
	for _, from := range changes(h.outages) {
		if emptyAt <= from && !slices.ContainsFunc(h.outages, func(o outage) bool {
			return o.from < from+mendTime && o.to > from && (o.how == severed || h.mayHold(o.site))
		}) {
			return from + mendTime
		}
	}
	return emptyAt + mendTime
}
