package briefing

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A timer can find that the components behind it are past its place. It then takes a later one for all its paths,
// since each of them would otherwise move it by itself. See journal/bugs/rare-swaps-in-the-one-test.md.

// Reached is the latest turn that any component behind another has taken. Corrections of the time have since Moved it by so much.
// For an input that stall.Reenters, only the joins count that must keep the order.
type Reached struct {
	record.Turn
	Moved int64
}

// reachedBehind returns that of each component, or nil for a program whose runners are not told.
func reachedBehind(saved *ledger.Ledger) []Reached {
	if saved.Graph.Language < graph.ChoicesSince {
		return nil
	}
	reached, ordered := make([]Reached, len(saved.Graph.Nodes)), make([]Reached, len(saved.Graph.Nodes))
	later := func(a, b Reached) Reached {
		if b.Seq != 0 && (a.Seq == 0 || new(b.Origin()).Compare(new(a.Origin())) > 0) {
			return b
		}
		return a
	}
	for c := range slices.Backward(reached) {
		account := &saved.Accounts[c]
		last := account.Last.Origin()
		now := last.Corrected(&saved.View.Clock, account.ClockEpoch)
		own := Reached{now.Turn(), now.Time - last.Noted(account.ClockEpoch).At}
		if stall.KeepsOrder(saved.Graph, c) {
			ordered[c] = later(ordered[c], own)
		}
		for from := range saved.Graph.Before(c) {
			if reached[from] = later(reached[from], later(reached[c], own)); saved.Graph.Components[c].Edge != shape.Effect {
				ordered[from] = later(ordered[from], ordered[c])
			}
		}
		if stall.Reenters(saved.Graph, c) {
			reached[c] = ordered[c]
		}
	}
	return reached
}

func (r Reached) append(dst []byte) []byte { return wire.AppendInt(r.Append(dst), r.Moved) }

// ReadReached reads that of a component's start.
func ReadReached(in *wire.Reader) Reached { return Reached{record.ReadTurn(in), in.Int()} }

// passedBy returns when the latest timer was due that has gone ahead of a turn, at a component or behind it. It is 0 if there is none.
func passedBy(log *ledger.Speculative, c int, turn record.Turn) (due int64) {
	behind := make([]bool, len(log.Graph.Nodes))
	behind[c] = true
	for at := c; at < len(behind); at++ {
		for from := range log.Graph.Before(at) {
			behind[at] = behind[at] || behind[from]
		}
		if account := &log.Accounts[at]; behind[at] && account.Last.Led > 0 {
			if last := account.Last.Origin().Corrected(&log.View.Clock, account.ClockEpoch); last.SharesTurn(new(turn.Origin())) {
				due = max(due, last.Time+account.Last.Led)
			}
		}
	}
	return due
}
