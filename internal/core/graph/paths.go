package graph

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// SamePaths reports whether each kept component on the way to a meeting reads what it did, and unties and carries the same values.
// was has the former position of each, or None if it is new. See journal/bugs/other-sources-wait-at-a-meeting.md.
func (g *Graph) SamePaths(former *Graph, was []int) bool {
	led, leads := former.beforeMeetings(), g.beforeMeetings()
	isKept := func(old, link shape.Link) bool {
		return was[link.Component] == old.Component && g.Components[link.Component].Ports[link.Port].Name == former.Components[old.Component].Ports[old.Port].Name
	}
	for c, old := range was {
		switch {
		case old == None && g.Components[c].Twin: // It takes over its join's backlog.
			return false
		case old == None || !led[old] && !leads[c]:
			continue
		}
		a, b := former.Bypass(old), g.Bypass(c)
		sameMarks := a.Mixed == b.Mixed && (!a.Mixed || a.Carries == b.Carries && slices.Equal(a.Unties, b.Unties))
		if !sameMarks || !slices.EqualFunc(former.Components[old].From, g.Components[c].From, isKept) {
			return false
		}
	}
	return true
}

// beforeMeetings marks the Meetings, and all in front of one.
func (g *Graph) beforeMeetings() []bool {
	marked := g.Meetings()
	for c := range slices.Backward(marked) {
		for from := range g.Before(c) {
			marked[from] = marked[from] || marked[c]
		}
	}
	return marked
}
