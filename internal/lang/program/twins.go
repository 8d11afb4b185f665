package program

import (
	"math/big"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// A join in front of a gate waits for a source whose values are stuck, but a siren that reads the same join must not.
// A stream has only one order, so the join runs twice, and the siren reads its twin.
// See journal/bugs/stuck-value-overtaken-before-a-gate.md.

const (
	twinSuffix = ".twin"
	// twinsSince is the first language that has twins.
	twinsSince version.Number = 5
)

// withTwins adds the twins that a program needs, and connects their readers to them.
func withTwins(components []shape.Component) []shape.Component {
	judged := shape.Judged(components)
	joins := repeatableJoins(components, judged)
	hurried := findHurried(components, judged, joins)
	hasTwin := func(c int) bool { return joins[c] && hurried[c] }
	positions, count := make([]int, len(components)), 0
	for c := range components {
		if positions[c], count = count, count+1; hasTwin(c) {
			count++
		}
	}
	all := make([]shape.Component, 0, count)
	add := func(component shape.Component, readsTwins bool) {
		component.From = slices.Clone(component.From)
		for i, link := range component.From {
			if component.From[i].Component = positions[link.Component]; readsTwins && hasTwin(link.Component) {
				component.From[i].Component++
			}
		}
		all = append(all, component)
	}
	for c, component := range components {
		if add(component, hurried[c] && !judged[c]); !hasTwin(c) {
			continue
		}
		if component.Twin, component.Name = true, component.Name+twinSuffix; component.RenamedFrom != "" {
			component.RenamedFrom += twinSuffix
		}
		add(component, true)
	}
	return all
}

// findHurried marks the components that read twins: those that lead to an output or effect by a way on which nothing waits for other sources.
func findHurried(components []shape.Component, judged, joins []bool) []bool {
	waits := make([]bool, len(components))
	for c := range waits {
		waits[c] = judged[c] && !joins[c]
	}
	for {
		hurried := make([]bool, len(components))
		for c := range slices.Backward(hurried) {
			edge := components[c].Edge
			hurried[c] = (hurried[c] || edge == shape.Output || edge == shape.Effect) && !waits[c]
			for _, link := range components[c].From {
				hurried[link.Component] = hurried[link.Component] || hurried[c] && link.Component < c
			}
		}
		if !holdMeetings(components, joins, hurried, waits) {
			return hurried
		}
	}
}

// holdMeetings finds where the values of one join would come in both its orders. It marks the ways there in waits, and reports whether it found any.
func holdMeetings(components []shape.Component, joins, hurried, waits []bool) (found bool) {
	// These are sets of joins: all before a component, those whose twins or originals a hurried one hears, and those that it must hear only as originals.
	sets, count := make([]struct{ all, twins, originals, met big.Int }, len(components)), 0
	for c := range components {
		own := &sets[c]
		for _, link := range components[c].From {
			from := &sets[link.Component]
			if components[link.Component].Edge == shape.Effect { // It is the source of its answers.
				continue
			} else if own.all.Or(&own.all, &from.all); hurried[link.Component] {
				own.twins.Or(&own.twins, &from.twins)
				own.originals.Or(&own.originals, &from.originals)
			} else {
				own.originals.Or(&own.originals, &from.all)
			}
		}
		if own.met.And(&own.twins, &own.originals); joins[c] && len(components[c].From) > 1 {
			own.all.SetBit(&own.all, count, 1)
			own.twins.SetBit(&own.twins, count, 1)
			count++
		}
	}
	for c := range slices.Backward(sets) {
		if !hurried[c] || sets[c].met.Sign() == 0 {
			continue
		}
		waits[c], found = true, true
		for _, link := range components[c].From {
			if from := &sets[link.Component]; !joins[link.Component] { // A join has an original to read.
				from.met.Or(&from.met, new(big.Int).And(&from.twins, &sets[c].met))
			}
		}
	}
	return found
}

// repeatableJoins marks the judged components that join different sources, or read one that does, and give the same for a value in any order.
func repeatableJoins(components []shape.Component, judged []bool) []bool {
	const several = -1
	joins, source := make([]bool, len(components)), make([]int, len(components))
	for c := range components {
		component, follows := &components[c], false
		source[c] = c
		for _, link := range component.From {
			switch from := link.Component; {
			case from >= c || component.Edge == shape.Effect:
			case source[c] == c && component.Edge == shape.Inner:
				source[c] = source[from]
			case source[c] != source[from]:
				source[c] = several
			}
			follows = follows || joins[link.Component]
		}
		repeatable := component.Plain && component.State == "" && !component.Timely
		joins[c] = judged[c] && repeatable && (follows || len(component.From) > 1 && source[c] == several)
	}
	return joins
}
