package depot

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// Entries reach the holder ahead of their blobs, so the end of its log may never be whole. The Supply therefore picks one position
// as its goal, and sends the program and state of that however they change meanwhile. The holder keeps every earlier form of those until then.

// goal is a position whose files are sought.
type goal struct {
	index uint64
	// awaited has those that are not whole. They stay on the leader's disk until release.
	awaited []*file
	release func()
	// base is set if the position is that of a base, which replaces all earlier ones.
	base *replica.NextBase
}

// positions is what a Supply knows of them.
type positions struct {
	goal *goal
	// wholeAt is the last goal that the holder has reached, or 0.
	wholeAt uint64
	// moved is set if the saved state may have other blobs than the last goal.
	moved bool
	// program has been deployed since deployedAt at the latest.
	program    blob.ID
	deployedAt uint64
}

// pursueGoal is told how far the holder's log is the leader's.
func (s *Supply) pursueGoal(saved *ledger.Ledger, matched uint64) {
	m := s.home.member
	if program := saved.ProgramBlob(); program != s.program || s.deployedAt == 0 {
		s.program, s.deployedAt = program, saved.Index
	}
	switch base := m.Replica.NextBase(); {
	case base != nil && base.Index <= s.wholeAt:
		base.Send()
		m.WakeAt(m.Now)
	case base != nil && (s.goal == nil || s.goal.base != base):
		s.aim(base.Index, base.Blobs)
		s.goal.base, s.moved = base, true
	case s.goal == nil && s.moved:
		s.moved = false
		s.aim(saved.Index, saved.StateBlobs())
	}
	g := s.goal
	if g == nil || !s.shipGoal(saved) {
		return
	}
	if g.base != nil {
		g.base.Send()
		g.base = nil
		m.WakeAt(m.Now)
	}
	if matched >= g.index {
		s.wholeAt = g.index
		s.endGoal()
	}
}

func (s *Supply) aim(index uint64, blobs []blob.ID) {
	s.endGoal()
	g := &goal{index: index}
	var awaited []blob.ID
	for _, id := range blobs {
		f := s.fileOf(id)
		if f.state = true; !f.whole && !f.sought {
			f.sought, awaited = true, append(awaited, id)
		}
	}
	slices.SortFunc(awaited, blob.Compare)
	for _, id := range awaited {
		g.awaited = append(g.awaited, s.known[id])
	}
	s.goal, g.release = g, s.home.member.Blobs.Pin(awaited)
}

// shipGoal reports whether the holder has all of the goal's files that are to be had.
func (s *Supply) shipGoal(saved *ledger.Ledger) bool {
	g, m := s.goal, s.home.member
	begun, bytes, looked, kept, gone := 0, 0, 0, 0, false
	for ; looked < len(g.awaited) && begun < repairs && bytes < m.Tuning.FlightBytes; looked++ {
		switch f := g.awaited[looked]; {
		case f.whole:
			f.sought = false
		case m.Blobs.Starved(f.id): // One that is still needed is lost to the home too.
			f.sought, gone = false, gone || !saved.NeedsBlob(f.id)
		default:
			s.ship(f)
			g.awaited[kept], kept, begun, bytes = f, kept+1, begun+1, bytes+f.id.Size
		}
	}
	if g.awaited = slices.Delete(g.awaited, kept, looked); gone {
		s.giveUpGoal()
	}
	return !gone && len(g.awaited) == 0
}

// reviewGoal gives up one that takes more than the present state would, and all of that, since the holder may have no room for the rest.
func (s *Supply) reviewGoal(saved *ledger.Ledger) {
	s.moved = true
	s.home.member.WakeAt(s.home.member.Now)
	outlived := func(f *file) bool { return !f.whole && !saved.NeedsBlob(f.id) }
	further := func(id blob.ID) bool { f := s.known[id]; return f == nil || !f.whole && !f.sought }
	if s.goal != nil && slices.ContainsFunc(s.goal.awaited, outlived) && !slices.ContainsFunc(saved.StateBlobs(), further) {
		s.giveUpGoal()
	}
}

func (s *Supply) giveUpGoal() {
	if base := s.goal.base; base != nil {
		base.GiveUp()
	}
	s.moved = true
	s.endGoal()
}

func (s *Supply) endGoal() {
	if s.goal == nil {
		return
	}
	for _, f := range s.goal.awaited {
		f.sought = false
	}
	s.goal.release()
	if s.goal = nil; s.moved {
		s.home.member.WakeAt(s.home.member.Now)
	}
}

// hasProgram reports whether the holder can restore the last deploy. If not, its copy ends before that, and needs the blobs from then.
func (s *Supply) hasProgram(matched uint64) bool {
	f := s.known[s.program]
	return matched >= s.deployedAt && (s.program.Size == 0 || f != nil && f.whole)
}
