package view

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// timeline plays plans on a Clock. No steady time passes, so a stamp ages only by outages.
type timeline struct {
	Clock
	epoch uint64
	now   time.Duration
}

type stamp struct {
	at    time.Duration
	epoch uint64
}

func (l *timeline) plan(r Retiming) {
	if l.epoch++; r.Fresh && l.epoch > 1 {
		r.Last = int64(l.now)
	}
	l.Clock, l.now = l.After(&Plan{Epoch: l.epoch, Retiming: &r}), l.now+time.Duration(r.Gap+r.By)
}

// start follows a run that was long enough for the calendars to be set, and startSoon one that was not.
func (l *timeline) start(gap time.Duration) { l.plan(Retiming{Fresh: true, Gap: int64(gap) + 1}) }

func (l *timeline) startSoon(gap time.Duration) {
	l.plan(Retiming{Fresh: true, Gap: int64(gap) + 1, Soon: true})
}

func (l *timeline) startUnset() { l.plan(Retiming{Fresh: true, Gap: 1, Unset: true}) }

func (l *timeline) step(by time.Duration) { l.plan(Retiming{By: int64(by)}) }

func (l *timeline) stamp() stamp { return stamp{l.now, l.epoch} }

func (l *timeline) age(s stamp) time.Duration {
	return (l.now - time.Duration(l.Corrected(int64(s.at), s.epoch))).Round(time.Second)
}

func TestOnlyAnOutageAgesWhatCameBeforeIt(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		// One stamp is made before first, and one between the two.
		first, second  func(*timeline)
		older, younger time.Duration
	}{
		"an old date": {
			func(l *timeline) { l.start(0); l.step(-720 * hour) }, func(l *timeline) { l.step(722 * hour) }, 2 * hour, 0,
		},
		"a date in the future": {
			func(l *timeline) { l.start(720 * hour) }, func(l *timeline) { l.step(-718 * hour) }, 2 * hour, 0,
		},
		"an old date, and a start with the true one": {
			func(l *timeline) { l.start(0); l.step(-720 * hour) }, func(l *timeline) { l.start(722 * hour) }, 2 * hour, 0,
		},
		"no date, twice": {
			(*timeline).startUnset, func(l *timeline) { l.startUnset(); l.step(48 * hour) }, 48 * hour, 0,
		},
		"no date, and a start with the true one": {
			(*timeline).startUnset, func(l *timeline) { l.start(48 * hour) }, 48 * hour, 0,
		},
		"the time of the shutdown, twice": {
			func(l *timeline) { l.start(0) }, func(l *timeline) { l.startSoon(0); l.step(48 * hour) }, 48 * hour, 0,
		},
		"true dates, twice, and then an outage with an old one": {
			func(l *timeline) { l.start(hour) }, func(l *timeline) { l.startSoon(hour); l.start(0); l.step(hour) }, 3 * hour, 2 * hour,
		},
		"an outage after the date came": {
			func(l *timeline) { l.startUnset(); l.step(48 * hour) }, func(l *timeline) { l.startUnset(); l.step(hour) }, 49 * hour, hour,
		},
		"an outage after a step back that was right": {
			func(l *timeline) { l.step(-720 * hour) }, func(l *timeline) { l.start(2 * hour) }, 2 * hour, 2 * hour,
		},
	} {
		var l timeline
		l.start(0)
		older := l.stamp()
		c.first(&l)
		younger := l.stamp()
		if c.second(&l); l.age(older) != c.older || l.age(younger) != c.younger {
			t.Errorf("%s: the ages are %v and %v, not %v and %v", name, l.age(older), l.age(younger), c.older, c.younger)
		}
	}
}

func TestStepsThatSumToZeroAgeNothing(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		var l timeline
		ages := map[stamp]time.Duration{}
		for range 1 + random.IntN(2*keptOutages) {
			gap := time.Duration(random.IntN(3)) * time.Hour
			[]func(time.Duration){l.start, l.startSoon}[random.IntN(2)](gap)
			for s := range ages {
				ages[s] += gap
			}
			ages[l.stamp()] = 0
			var sum time.Duration
			for range random.IntN(3) {
				by := time.Duration(random.IntN(2000)-1000) * time.Hour
				l.step(by)
				sum, ages[l.stamp()] = sum+by, 0
			}
			l.step(-sum)
			for s, age := range ages {
				if l.age(s) != age {
					t.Fatalf("seed %d: a stamp of epoch %d is %v old, not %v", seed, s.epoch, l.age(s), age)
				}
			}
		}
	}
}

func TestAFoundingTimeThatWasWrongHidesNoOutage(t *testing.T) {
	var l timeline
	l.startUnset()
	l.step(-time.Hour)
	noted := l.stamp()
	if l.start(8 * time.Hour); l.age(noted) != 8*time.Hour {
		t.Errorf("the outage counts for %v", l.age(noted))
	}
}

func TestOldOutagesAreJoined(t *testing.T) {
	var l timeline
	l.start(0)
	first := l.stamp()
	for range 100 {
		l.start(time.Hour)
	}
	if len(l.Outages) != keptOutages || l.age(first) != 100*time.Hour {
		t.Errorf("%d outages are kept, and count for %v", len(l.Outages), l.age(first))
	}
}

func TestAWrongDateCountsForNothingAfterAnyNumberOfOutages(t *testing.T) {
	const year = 8760 * time.Hour
	for name, c := range map[string]struct{ before, after func(*timeline) }{
		"founded without a date": {func(l *timeline) { l.startUnset(); l.step(50 * year) }, func(*timeline) {}},
		"an old date throughout": {func(l *timeline) { l.start(0); l.start(0); l.step(-year) }, func(l *timeline) { l.step(year) }},
	} {
		var l timeline
		var stamps []stamp
		c.before(&l)
		for range 3 * keptOutages {
			stamps = append(stamps, l.stamp())
			l.start(0)
		}
		c.after(&l)
		if i := slices.IndexFunc(stamps, func(s stamp) bool { return l.age(s) != 0 }); i >= 0 {
			t.Errorf("%s: a stamp from before outage %d is %v old", name, i+1, l.age(stamps[i]))
		}
	}
}

// Values are ordered by their times. See journal/bugs/timer-between-two-outages.md.
func TestTimesKeepTheirOrderThroughAnyOutagesAndSteps(t *testing.T) {
	for seed := range uint64(5000) {
		random, l := rand.New(rand.NewPCG(seed, 0)), new(timeline)
		var stamps []stamp
		l.start(0)
		most := keptOutages - 1
		if seed%10 == 0 {
			most = 6 * keptOutages
		}
		if seed%500 == 0 {
			most = 3 * keptCorrections
		}
		for range 1 + random.IntN(most) {
			stamps = append(stamps, l.stamp())
			jump := int64(random.IntN(20)) * []int64{1e8, 1e9, 1e11}[random.IntN(3)]
			fresh := Retiming{Fresh: true, Gap: jump + 1, Margin: 6e8, Soon: random.IntN(2) == 0, Unset: random.IntN(8) == 0}
			l.plan([]Retiming{fresh, fresh, {By: jump, Keeps: true}, {By: -jump, Keeps: true}}[random.IntN(4)])
			next := int64(l.now)
			for _, s := range slices.Backward(stamps) {
				at := l.Corrected(int64(s.at), s.epoch)
				if at > next {
					t.Fatalf("seed %d: a time of epoch %d has passed a later one by %v, in %+v", seed, s.epoch, time.Duration(at-next), l.Clock)
				}
				next = at
			}
		}
	}
}

func TestAnOutageMovesAllEarlierTimesAlike(t *testing.T) {
	for seed := range uint64(1000) {
		random, l := rand.New(rand.NewPCG(seed, 0)), new(timeline)
		l.start(0)
		for range keptOutages - 1 {
			before := l.Clock
			l.plan(Retiming{Fresh: true, Gap: 1 + random.Int64N(2e9), Margin: 6e8, Lag: random.Int64N(2) * 1e9})
			moves := func(epoch uint64) int64 { return l.Corrected(0, epoch) - before.Corrected(0, epoch) }
			for epoch := uint64(1); epoch < l.epoch; epoch++ {
				if moves(epoch) != moves(l.epoch-1) {
					t.Fatalf("seed %d: epoch %d moves by %d, and the last by %d, in %+v", seed, epoch, moves(epoch), moves(l.epoch-1), l.Clock)
				}
			}
		}
	}
}
