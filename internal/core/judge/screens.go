package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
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

// AwaitsScreen reports whether an outbox keeps values beyond its count, until the leader expires those that a screen is too slow for.
// A count below the default asks for the newest values only, as of a camera.
func (b *Metadata) AwaitsScreen(stream int) bool {
	if !b.Flows[stream].Screened {
		return false
	}
	owner := &b.Graph.Components[b.Graph.Owner(stream)]
	return owner.IsDisplay() && owner.KeepCount >= shape.DisplayKeep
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
		if gone := b.Gone(stream); move.Awaited && gone > flow.Acked { // What is gone stays so.
			flow.Dropped = gone
		}
		flow.Screened = move.Awaited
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
	if shown.Missed > 0 && shown.Seq > max(showing.Shown, flow.Acked) { // A reader may have taken some of those.
		b.noteUnshown(stream, shown.Missed-min(shown.Missed, flow.Acked-min(flow.Acked, showing.Shown)))
	}
	showing.Shown, flow.Acked = max(showing.Shown, shown.Seq), max(flow.Acked, shown.Seq)
	b.extendShowing(&showing, stream)
	b.Showings = slices.Clone(b.Showings)
	b.Showings[i] = showing
	return record.Result{Showing: &showing}, nil
}

// noteUnshown lists what a display has dropped, together with any earlier count that has not been dismissed.
func (b *Metadata) noteUnshown(stream int, count uint64) {
	if count == 0 {
		return
	}
	loss := record.Loss{Component: b.Graph.Components[b.Graph.Owner(stream)].Name, Time: b.Time, Unseen: "unshown", Unshown: count}
	if i := slices.IndexFunc(b.Losses, func(l record.Loss) bool { return l.Component == loss.Component && l.Unshown > 0 && !l.Dismissed }); i >= 0 {
		loss.Unshown += b.Losses[i].Unshown
		b.Losses = slices.Delete(b.Losses, i, i+1)
	}
	b.AddLoss(loss)
}

// extendShowing lets a screen show what waits now, or else the next value as soon as that comes.
func (b *Metadata) extendShowing(s *record.Showing, stream int) {
	flow, gone := &b.Flows[stream], b.Gone(stream)
	if s.Dropped = flow.Dropped; gone > flow.Acked {
		s.Dropped = gone
	}
	s.Through = max(s.Through, gone+min(max(flow.Head-gone, 1), record.MostShown))
}
