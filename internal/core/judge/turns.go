package judge

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
)

// The values of different inboxes are ordered only by their times, and all records of an entry have one time. So in front of a gate,
// each change of inbox takes a TurnStep, or two gates could each break the tie in their own way. See journal/bugs/gates-disagree.md.

// turnsSince is the first language whose programs have that.
const turnsSince = 5

// TurnStep leaves room between two turns, since a deploy can take a nanosecond off a waiting value's time (record.Origin.Refined).
// See journal/bugs/deploy-ties-two-sources.md.
const TurnStep = 8

// longestTie is far more than an entry's changes add up to. A Turn that is further ahead is from before a step of the time.
const longestTie = int64(10 * time.Millisecond)

// Turn is the latest time that a value in front of a gate has been given, and the flow that it entered.
type Turn struct {
	At   int64  `json:"at"`
	Flow uint64 `json:"flow"`
}

// After returns the first time, from at on, that is after the turn.
func (t Turn) After(at int64) int64 {
	if t.Flow != 0 && at <= t.At && t.At < at+longestTie {
		return t.At + TurnStep
	}
	return at
}

// Through returns the time up to which values have entered by now. A turn can be a little later than that.
func (t Turn) Through(now int64) int64 { return max(now, t.After(now)-TurnStep) }

// takeTurn returns the time of values that enter a stream now.
func (b *Metadata) takeTurn(stream int) int64 {
	if b.SentIn != b.View.Plan.Epoch && b.LastTurn.Flow != 0 && b.Graph.Language >= graph.ChoicesSince && b.Graph.IsInbox(stream) {
		// A short outage can move the last value before it to the very time of the first one after it.
		b.LastTurn.At = b.View.Clock.Corrected(b.LastTurn.At, b.SentIn)
	}
	at := b.LastTurn.After(b.Time)
	switch {
	case !b.takesTurns(stream):
		return b.Time
	case at != b.Time && b.LastTurn.Flow == b.Flows[stream].ID:
		return b.LastTurn.At
	}
	b.noteTurn(stream, at)
	return at
}

func (b *Metadata) takesTurns(stream int) bool {
	return b.Graph.IsInbox(stream) && b.Graph.Language >= turnsSince && b.Graph.IsCompared(b.Graph.Owner(stream))
}

// noteTurn follows values that have entered a stream with a time.
func (b *Metadata) noteTurn(stream int, at int64) {
	if b.takesTurns(stream) && at >= b.LastTurn.After(b.Time) {
		b.LastTurn = Turn{at, b.Flows[stream].ID}
	}
}
