package program

import (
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
	// hurried marks those that lead to an output or effect by a way on which nothing waits for other sources, and so read twins.
	hurried := apartFromJudges(components, judged, joins)
	for c := range slices.Backward(hurried) {
		for _, link := range components[c].From {
			if hurried[c] && link.Component < c && joins[link.Component] {
				hurried[link.Component] = true
			}
		}
	}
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

// apartFromJudges marks what follows the joins without being judged. It does so for each connected part of that which has
// an output or effect, and which no value reaches through a gate or the like. Paths that meet again need one order.
func apartFromJudges(components []shape.Component, judged, joins []bool) []bool {
	follows, neighbours := slices.Clone(joins), make([][]int, len(components))
	var acting, meeting []int
	for c := range components {
		for _, link := range components[c].From {
			from := link.Component
			follows[c] = follows[c] || follows[from]
			switch {
			case !follows[from] || judged[c] || joins[from] || components[from].Edge == shape.Effect:
			case judged[from]:
				meeting = append(meeting, c)
			default:
				neighbours[c], neighbours[from] = append(neighbours[c], from), append(neighbours[from], c)
			}
		}
		if edge := components[c].Edge; follows[c] && !judged[c] && (edge == shape.Output || edge == shape.Effect) {
			acting = append(acting, c)
		}
	}
	apart := make([]bool, len(components))
	spread := func(next []int, mark bool) {
		for ; len(next) > 0; next = next[1:] {
			if c := next[0]; apart[c] != mark {
				apart[c], next = mark, append(next, neighbours[c]...)
			}
		}
	}
	spread(acting, true)
	spread(meeting, false)
	return apart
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
