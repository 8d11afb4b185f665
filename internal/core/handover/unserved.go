package handover

import (
	"math/big"
	"slices"
)

// A kept component with state or timers emits a present value for all its readers, or for none. If one of them has
// had that value, it is none. See journal/bugs/other-reader-voids-present.md.

// Unserved is a reader that goes without the present value of Source, since it shares a component with one that has had it.
// All are new positions.
type Unserved struct{ Reader, Shared, Source int }

// Preview is Plan, and also lists the first reader on each path that goes without.
func (change Change) Preview() (Plan, []Unserved) {
	p := change.planned()
	// By component, the origins that it would have passed on, and where each has stopped.
	stopped := make([]map[int]int, len(p.After))
	var all []Unserved
	for c := range p.After {
		stopped[c] = map[int]int{}
		for _, origin := range p.stopsAt(c) {
			stopped[c][origin] = c
		}
		for _, link := range p.After[c].From {
			for origin, shared := range stopped[link.Component] {
				if p.heard[c].Bit(origin) == 0 {
					all = append(all, Unserved{c, shared, origin})
				} else if p.reached[c].Bit(origin) == 0 {
					stopped[c][origin] = shared
				}
			}
		}
	}
	slices.SortFunc(all, func(a, b Unserved) int {
		return slices.Compare([]int{a.Reader, a.Shared, a.Source}, []int{b.Reader, b.Shared, b.Source})
	})
	return p.plan, slices.Compact(all)
}

// stopsAt lists the origins that are news to a kept component, and that it neither takes nor withholds for its readers.
func (p *planner) stopsAt(c int) (origins []int) {
	component := &p.After[c]
	if p.isNew[c] || component.Plain && component.State == "" {
		return nil
	}
	fresh, _ := p.freshInputs(c)
	for input, link := range component.From {
		prime := p.plan[c].prime(input)
		if component.Slot(input) != "" || prime != nil && prime.Only == nil {
			continue
		}
		var news big.Int
		if fresh[input] {
			news.Set(&p.origins[link.Component])
		}
		for _, origin := range p.withheldBy(link.Component) {
			news.SetBit(&news, origin, 1)
		}
		origins = append(origins, without(members(news.And(&news, &p.heard[c])), &p.reached[c])...)
	}
	return origins
}

// Crowded reports whether a component takes a value that was withheld on an input in one call with another input's present value.
// It may still be owed either from the last deploy, whose Part is then given too.
func Crowded(part, owed *Part) bool {
	var primes []Prime
	for _, one := range []*Part{part, owed} {
		if one != nil {
			primes = append(primes, one.Primes...)
		}
	}
	return part != nil && len(part.Primes) > 0 && len(primes) > 1 && slices.ContainsFunc(primes, func(prime Prime) bool { return prime.Only != nil })
}
