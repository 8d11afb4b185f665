package fleet

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A holder's machine is lost lostBeforeWake before the sleeper wakes, so that commits need the sleeper.
	lostBeforeWake = 14300 * time.Millisecond
	// wakeTime is how long the return is measured.
	wakeTime = 15 * time.Second
)

// sleep plays the hardest return, which churn seldom draws. In each neighbourhood it pauses the process that is
// the only display of the most Bodies, and replaces the storing process that shares the most Bodies with that one.
func (l *layout) sleep(during phase) {
	for _, sites := range l.neighbourhoods {
		sleeper := mostOf(sites, func(s *site, h *home) bool {
			return slices.Contains(s.offers, "display") && offering(h.members, "display") == 1
		})
		l.add(outage{site: sleeper, how: paused, from: during.from, to: during.to})
		others := slices.DeleteFunc(slices.Clone(sites), func(s *site) bool { return s == sleeper || !s.stores() })
		holder := mostOf(others, func(_ *site, h *home) bool { return slices.Contains(h.members, sleeper) })
		if lost := during.to - lostBeforeWake; lost > during.from {
			l.add(outage{site: holder, how: replaced, from: lost, to: lost + replaceAfter})
		}
	}
}

// mostOf returns the first of the sites that have the most Bodies which count.
func mostOf(sites []*site, counts func(*site, *home) bool) *site {
	score := func(s *site) int { return count(s.homes, func(h *home) bool { return counts(s, h) }) }
	return slices.MaxFunc(sites, func(a, b *site) int { return cmp.Compare(score(a), score(b)) })
}
