package limits

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A step that would take the Body past a host's `allow disk` is left out of the log, and its epoch ends. In the next, the
// components that made it grow are paused until they fit, while all others go on. See journal/bugs/history-drops-for-room.md.

// Growth is what a step adds to the Body, for each component that takes part.
type Growth map[int]demand

type demand struct {
	// bytes leaves out what it replaces, or is the last to read, so that a full Body can still work its values off.
	bytes int64
	// derived is set if it took values that were not saved. Their size is then unknown, and may be all of its bytes.
	derived bool
}

// GrowthOf weighs a step that follows the cursors. It passes over anything that the judge will reject.
func GrowthOf(step *record.Step, saved *ledger.Ledger, cursors []uint64) Growth {
	g, growth := saved.Graph, Growth{}
	add := func(c int, bytes int64, derived bool) {
		if c >= 0 && c < len(g.Nodes) {
			growth[c] = demand{growth[c].bytes + bytes, growth[c].derived || derived}
		}
	}
	for _, part := range step.Parts {
		add(part.Component, part.Bytes, false)
	}
	for _, e := range step.Emissions {
		if e.Stream < len(g.Streams) {
			add(g.Owner(e.Stream), sizeOf(e.Values)+int64(len(e.Origins)), false)
		}
	}
	for _, pass := range step.Passes {
		if pass.Stream < len(g.Streams) {
			for _, edge := range g.Streams[pass.Stream].Readers {
				add(g.Edges[edge].Reader, 0, true)
			}
		}
	}
	cursors = slices.Clone(cursors)
	for _, take := range step.Takes {
		if take.Edge >= len(cursors) {
			continue
		}
		edge := g.Edges[take.Edge]
		unread := func() int64 {
			last := slices.MinFunc(g.Streams[edge.Stream].Readers, func(a, b int) int { return cmp.Compare(cursors[a], cursors[b]) })
			return saved.BytesAfter(edge.Stream, cursors[last])
		}
		before := unread()
		cursors[take.Edge] += uint64(take.Count)
		add(edge.Reader, unread()-before, cursors[take.Edge] > saved.Flows[edge.Stream].Head)
	}
	for name, size := range record.FailureSizes(step.Failures) {
		if c, found := g.Index(name); found {
			add(c, int64(size), false)
		}
	}
	return growth
}

// sizeOf is what packed values take, with the blobs that they name.
func sizeOf(values []byte) int64 {
	size := int64(len(values))
	for _, id := range blob.AppendIDs(nil, values) {
		size += int64(id.Size)
	}
	return size
}

// Total is the sum for all components.
func (g Growth) Total() (bytes int64) {
	for _, d := range g {
		bytes += d.bytes
	}
	return bytes
}

// shortage is what a Storage knows of the steps that have not fitted.
type shortage struct {
	// short has what each of their components needs, until it takes another step.
	short Growth
	// share is the least `allow disk`. If the Body was past that as it was set, lowered is the least that it has stored since.
	share, lowered int64
}

func (s *Storage) noteShare(saved *view.View) {
	var share int64
	if member := saved.LeastShare(); member != nil {
		share = member.DiskShare
	}
	if share == s.share {
		s.lowered = min(s.lowered, s.stored)
	} else if s.share, s.lowered = share, 0; s.stored > s.ShareForValues(saved) {
		s.lowered = s.stored
	}
}

// RoomForSteps is how much they may add to what has been saved. A Body whose allowance was lowered below what it
// stores keeps the eighth that is meant for a value under way, since it may have to grow before it can shrink.
func (s *Storage) RoomForSteps(saved *view.View) int64 {
	most := s.ShareForValues(saved)
	if s.lowered > 0 {
		most = max(most, s.lowered+s.share/8)
	}
	return most - s.stored - s.appliedBytes
}

// IsShort reports whether any component has yet to follow up on a step that did not fit.
func (s *Storage) IsShort() bool { return len(s.short) > 0 }

// Admit notes a step that fits.
func (s *Storage) Admit(growth Growth) {
	for c := range growth {
		delete(s.short, c)
	}
}

// Refuse notes one that does not. Decide must follow.
func (s *Storage) Refuse(growth Growth) {
	if s.short == nil {
		s.short = Growth{}
	}
	for c, d := range growth {
		if d.bytes > 0 {
			s.short[c] = d
		}
	}
}

// shortReasons gives the reason for each component that must wait for room. The least needs get it first.
func (r review) shortReasons() map[int]string {
	member := r.saved.View.LeastShare()
	if member == nil {
		r.short = nil
	}
	reasons, left := map[int]string{}, r.RoomForSteps(r.saved.View)
	byNeed := func(a, b int) int { return cmp.Or(cmp.Compare(r.short[a].bytes, r.short[b].bytes), a-b) }
	for _, c := range slices.SortedFunc(maps.Keys(r.short), byNeed) {
		switch d := r.short[c]; {
		case d.bytes <= left:
			left -= d.bytes
		case !d.derived || !r.mayTryAlone(c):
			reasons[c] = fmt.Sprintf("its next values need %d KiB, with %d KiB left of `bodyline allow disk` on %s; make room, or raise that",
				(d.bytes+1023)>>10, max(left, 0)>>10, member.Name)
		}
	}
	return reasons
}

// mayTryAlone reports whether a component whose need was derived can now show its own, since its values
// have been saved, or whether the need has proved to be that of one before it.
func (r review) mayTryAlone(c int) (may bool) {
	g := r.saved.Graph
	for edge := g.Nodes[c].In; edge < g.Nodes[c].In+g.Nodes[c].Ins; edge++ {
		may = may || r.saved.Cursors[edge] < r.saved.Flows[g.Edges[edge].Stream].Head
	}
	seen := map[int]bool{}
	g.Upstream(c, func(up int) bool {
		_, short := r.short[up]
		first := !seen[up]
		may, seen[up] = may || short && up != c, true
		return first
	})
	return may
}
