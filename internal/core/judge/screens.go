package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// A screen takes a display's values from its outbox, beside any reader. So a move between screens needs no plan, and stops no
// runner. The log knows how far each screen may have gone, and so which values the next may show again. See journal/screens.md.

// DisplayOutbox returns the stream with an ID if that is a display's outbox, and otherwise graph.None.
func (b *Metadata) DisplayOutbox(flow uint64) int {
	for stream := range b.Flows {
		if b.Flows[stream].ID == flow && stream != graph.ErrorStream && b.Graph.IsOutbox(stream) && b.Graph.Components[b.Graph.Owner(stream)].IsDisplay() {
			return stream
		}
	}
	return graph.None
}

// moveDisplays also forgets those that deploys have removed.
func (b *Metadata) moveDisplays(moves []record.ScreenMove) *record.Rejection {
	if slices.ContainsFunc(moves, func(move record.ScreenMove) bool {
		return move.Session != 0 && b.DisplayOutbox(move.Flow) == graph.None
	}) {
		return record.Reject(record.Invalid, "only a display can move to a screen")
	}
	showings := slices.Clone(b.Showings)
	for _, move := range moves {
		i := slices.IndexFunc(showings, func(s record.Showing) bool { return s.Flow == move.Flow })
		if i < 0 {
			i, showings = len(showings), append(showings, record.Showing{})
		}
		stream := b.DisplayOutbox(move.Flow)
		if stream == graph.None {
			showings = slices.Delete(showings, i, i+1)
			continue
		}
		flow, last := &b.Flows[stream], showings[i]
		showings[i] = record.Showing{Flow: move.Flow, Session: move.Session, Again: max(last.Again, min(last.Through, flow.Head))}
		if move.Session != 0 {
			showings[i].Tenure, showings[i].Shown = b.newID(), flow.Acked
			b.extendShowing(&showings[i], stream)
		}
	}
	b.Showings = showings
	return nil
}

func (b *Metadata) noteShown(shown *record.Shown) (record.Result, *record.Rejection) {
	stream, i := graph.None, slices.IndexFunc(b.Showings, func(s record.Showing) bool { return s.Tenure == shown.Tenure && s.Session != 0 })
	if i >= 0 {
		stream = b.DisplayOutbox(b.Showings[i].Flow)
	}
	if stream == graph.None {
		return record.Result{}, record.Reject(record.Superseded, "the display has left this screen")
	}
	showing, flow := b.Showings[i], &b.Flows[stream]
	if shown.Seq > min(showing.Through, flow.Head) {
		return record.Result{}, record.Reject(record.Invalid, "the screen cannot have shown number %d", shown.Seq)
	}
	showing.Shown, flow.Acked = max(showing.Shown, shown.Seq), max(flow.Acked, shown.Seq)
	b.extendShowing(&showing, stream)
	b.Showings = slices.Clone(b.Showings)
	b.Showings[i] = showing
	return record.Result{Showing: &showing}, nil
}

// extendShowing lets a screen show what waits now, or else the next value as soon as that comes.
func (b *Metadata) extendShowing(s *record.Showing, stream int) {
	flow, gone := &b.Flows[stream], b.Gone(stream)
	if s.Dropped = flow.Dropped; gone > flow.Acked {
		s.Dropped = gone
	}
	s.Through = max(s.Through, gone+min(max(flow.Head-gone, 1), record.MostShown))
}
