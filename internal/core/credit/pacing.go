package credit

import (
	"math"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// Pacing ends once waves may come as often as shortestPeriod, and lets a tenth of the values through at longestPeriod.
const shortestPeriod, longestPeriod = timing.QueueTime, 10 * timing.FreshTime

// Pacing is a client's side of the Cadence. It turns rests into waves that the host will admit: first fewer and fuller ones, and then
// ones that leave out the oldest values. It eases off wave by wave, and not with time, so that it outlasts an outage and a change of
// hosts. Its zero value is ready, and holds nothing back.
type Pacing struct {
	// period is the time in which FreshTime of values may be sent, or 0.
	period time.Duration
	// The last wave left at leftAt under the period before, and awaited is set until it has had a receipt.
	leftAt, before time.Duration
	awaited        bool
}

// Binds reports whether all values wait for NextWave.
func (p *Pacing) Binds() bool { return p.period != 0 }

// Left notes a wave.
func (p *Pacing) Left(now time.Duration) { p.leftAt, p.before, p.awaited = now, p.period, true }

// OwnRest is what a crowded host would have asked for with a receipt, if it could see the queues in front of it. It takes the
// quickest that an answer can come. Only a client that the host has made to rest needs any, so one under its share never does.
func (p *Pacing) OwnRest(quickest, now time.Duration) time.Duration {
	if p.Binds() && p.awaited && now-p.leftAt > quickest+crowdTime {
		return longestPeriod
	}
	return 0
}

// Answered takes a receipt, with its rest.
func (p *Pacing) Answered(saved bool, rest, now time.Duration) {
	if p.awaited && saved {
		eased := p.period * 3 / 4
		if now-p.leftAt < freeQueue { // Hosts have time, and values are being left out.
			eased = min(eased, max(p.period/3, timing.FreshTime))
		}
		if p.period = eased; p.period < shortestPeriod {
			p.period = 0
		}
	}
	if p.awaited = false; rest > 0 {
		asked := min(now+rest-p.leftAt, longestPeriod) * timing.FreshTime / fresh(p.before)
		// All clients meet a burst together, and would leave the hosts idle if each made up for it at once.
		// So only a wave that was very late lengthens the period by more than half, or has the very next leave values out.
		steepest := max(1.5, float64(now-p.leftAt)/float64(2*timing.QueueTime))
		p.period = min(max(p.period, asked), longestPeriod, time.Duration(math.Round(steepest*max(float64(p.before), float64(timing.FreshTime)/1.5))))
	}
}

// NextWave is when that may leave. It waits for any receipt of the last, but not for all, and not for long,
// so that a large value or a held input does not stop the others.
// A wave that gathers on a crowded host waits so even before any rest, which only a receipt could ask for.
func (p *Pacing) NextWave(gathers bool) time.Duration {
	if p.awaited && (gathers || p.Binds()) {
		return p.leftAt + 2*timing.LongestRest
	}
	return p.leftAt + min(p.period, timing.LongestRest)
}

// Fresh is the age up to which values belong in the next wave, or 0 for any age.
func (p *Pacing) Fresh() time.Duration {
	if !p.Binds() {
		return 0
	}
	return fresh(p.period)
}

func fresh(period time.Duration) time.Duration {
	return timing.FreshTime * timing.LongestRest / max(period, timing.LongestRest)
}
