package stall

import (
	"github.com/hearthnet/bodyline/internal/core/graph"
)

// A join that no path goes round chooses the order for all that is behind it. Once it has let a later value pass a stuck one,
// that belongs after all that the join has emitted, and so holds up nothing where paths meet further on. Until then a
// sibling that got through must wait for it there. See journal/bugs/other-sources-wait-at-a-meeting.md.

// standing says what such joins have made of something stuck.
type standing uint8

const (
	inPlace standing = iota
	mayBeOvertaken
	overtaken
)

// standingAfter returns that of something stuck, as it will come out of a component.
func (f *search) standingAfter(c int, s stuck) standing {
	switch {
	case f.Graph.Language < OthersSince || s.behind == graph.None || f.holdsAll(c, s):
		return inPlace
	case s.standing == overtaken || f.Has(c) || f.Graph.Bypass(c).Bypassed || len(f.Graph.Components[c].From) < 2 || isWithin(&f.sources[c], &f.sources[s.behind]):
		return s.standing
	}
	last := lastTurn(f.log, c)
	if last.IsPassing() && last.Time > s.origin.Time || last.Seq != 0 && last.Compare(&s.origin) > 0 && !last.SharesTurn(&s.origin) {
		return overtaken
	}
	return mayBeOvertaken
}

// mayEnd reports whether a component's wait for something stuck can end while the same components stand still.
func (f *search) mayEnd(c int, s stuck) bool {
	return s.mayGo || s.standing == mayBeOvertaken && !f.holdsAll(c, s) && !f.keepsOrder(c)
}
