package broker

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
)

// The broker is where the paths to kindred outputs meet. One publishes a value only when no older one of the same source
// can still come to another. Those that the others have read already are sorted in lanes. See shape.Kin.

// underway is a value or timer that is at a component, and stems from the sources of the component behind.
type underway struct {
	origin     record.Origin
	at, behind int
	timer      bool
}

// underwayTo returns, oldest first, what the outputs of a family may have to wait for.
func (b *Broker) underwayTo(family []*session) (all []underway) {
	for _, c := range family[0].Port.beside {
		for behind, origin := range b.program.Underway(c) {
			all = append(all, underway{origin, c, behind, behind == c})
		}
	}
	for _, s := range family {
		p := s.Port
		origin, has := b.firstUnread(p)
		if !has {
			continue
		}
		// A value that is marked as passing still follows those before it. To wait for it with an older one could be to wait for good.
		if len(p.chunks) > 0 && origin.Compare(new(b.originOf(&p.chunks[0]))) < 0 {
			origin = b.originOf(&p.chunks[0])
		}
		all = append(all, underway{origin, p.component, p.component, false})
	}
	slices.SortStableFunc(all, func(x, y underway) int { return x.origin.Compare(&y.origin) })
	return all
}

// firstUnread returns the origin of a kindred output's first value that is not ready, if it has one.
func (b *Broker) firstUnread(p *port) (origin record.Origin, has bool) {
	meta := b.program.Metadata()
	flow := &meta.Flows[p.stream]
	ready := max(flow.Acked, p.took)
	if len(p.chunks) > 0 {
		ready = p.chunks[len(p.chunks)-1].Last()
	}
	if ready >= flow.Head || !meta.Graph.Kin.Has(p.component) {
		return origin, false
	}
	if b.program.Readable(p.stream) {
		if chunks := b.program.Read(p.stream, ready+1, 1); len(chunks) > 0 {
			return b.originOf(&chunks[0]), true
		}
	}
	return record.FirstOrigin, true
}

func (b *Broker) originOf(chunk *record.Chunk) record.Origin {
	return firstOrigin(chunk).Corrected(&b.program.Metadata().View.Clock, chunk.Epoch)
}

// olderThanNext returns where the first of those is that an output's next value must let go first.
func (b *Broker) olderThanNext(p *port, all []underway) (at int, waits bool) {
	if len(all) == 0 {
		return 0, false
	}
	kin, next := b.program.Metadata().Graph.Kin, b.originOf(&p.chunks[0])
	if stall.InFuture(next.Time, b.facts.Time) { // To wait for the timers before that could take years.
		return 0, false
	}
	due := next.Due() // A timer that was due earlier may go ahead of the same turn.
	for _, u := range all {
		if u.origin.Compare(&due) >= 0 {
			break
		}
		if (u.timer || u.origin.Compare(&next) < 0) && kin.Awaits(p.component, u.at, u.behind, u.origin.SharesTurn(&next)) {
			return u.at, true
		}
	}
	return 0, false
}

// mayStopWaiting reports whether what an output of a family has waited for is through.
func (b *Broker) mayStopWaiting(family []*session) bool {
	if !slices.ContainsFunc(family, func(s *session) bool { return s.Port.waits }) {
		return false
	}
	all := b.underwayTo(family)
	return slices.ContainsFunc(family, func(s *session) bool {
		if !s.Port.waits || s.Port.follows {
			return false
		}
		_, waits := b.olderThanNext(s.Port, all)
		return !waits
	})
}

// Awaited gives, for each output that waits, the component which has the older value or timer.
func (b *Broker) Awaited() map[int]int {
	awaited := map[int]int{}
	for _, s := range b.ports {
		if s.Port.waits && b.followed == b.program.Metadata().View {
			awaited[s.Port.component] = s.Port.awaits
		}
	}
	return awaited
}
