package order

import (
	"maps"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// level is how far docs/order.md leaves a component's results to the run.
type level int

const (
	exact level = iota
	// unordered results are the same ones, in any order.
	unordered
	unknown
)

// latitude goes by first names and only grows, since state and waiting values outlast a deploy.
type latitude struct {
	levels map[string]level
	// late marks the components whose values may see a later time than in a case, and loose those whose values also enter later.
	late, loose map[string]bool
}

func newLatitude() latitude {
	return latitude{map[string]level{}, map[string]bool{}, map[string]bool{}}
}

// widen adds what one program leaves open. moved is set if the Body's time has been corrected.
func (l latitude) widen(components []shape.Component, instance func(int) *component.Instance, moved bool) {
	for before := map[string]level(nil); before == nil || !maps.Equal(before, l.levels); {
		before = maps.Clone(l.levels)
		judged, sources := shape.Judged(components), make([][]int, len(components))
		for c := range components {
			described, name := &components[c], FirstName(components[c].Name)
			_, timed := instance(c).Processor.(component.Waker)
			level, late, loose := l.levels[name], false, false
			for _, link := range described.From {
				from := FirstName(components[link.Component].Name)
				level, late, loose = max(level, l.levels[from]), late || l.late[from], loose || l.loose[from]
				sources[c] = union(sources[c], sources[link.Component])
			}
			if described.Kind == "mqtt_in" && l.levels[name+"_"] != exact { // Which of that one's messages is retained depends on their order.
				level = unknown
			}
			// Rule 3, for sources that enter when they would in a case.
			if len(sources[c]) > 1 && (!judged[c] || loose) || described.IfStuck == shape.Pass {
				level = max(level, unordered)
			}
			// Rule 7.
			if level == unordered && (described.State != "" || described.Timely) || (timed || described.Timely) && (late || moved) {
				level = unknown
			}
			enters := described.Inbox != "" && described.Edge != shape.Input
			if timed || described.Inbox != "" {
				sources[c] = []int{c}
			}
			l.levels[name], l.late[name], l.loose[name] = level, l.late[name] || late || timed || enters || instance(c).Live && described.Edge == shape.Inner, l.loose[name] || loose || enters
		}
	}
}
