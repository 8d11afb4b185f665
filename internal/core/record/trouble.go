package record

import (
	"math/big"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/graph"
)

// TroubleKind says what sort of attention a Trouble needs.
type TroubleKind string

// The kinds that follow from saved state.
const (
	Stuck     TroubleKind = "stuck"     // an effect keeps failing on one value, and later ones wait
	InDoubt   TroubleKind = "doubt"     // actions may or may not have happened
	Overtaken TroubleKind = "overtaken" // an action may have taken effect after later ones
	Lost      TroubleKind = "lost"      // readings are known not to have been saved
	Failed    TroubleKind = "failed"    // values went to the error stream
	Dropped   TroubleKind = "dropped"   // the error stream let failed values go unread
)

// PossiblyLost counts reports of possible losses that are no longer listed one by one. It needs no attention.
const PossiblyLost TroubleKind = "possibly-lost"

// The kinds that only the leader knows.
const (
	AtLimit    TroubleKind = "full"       // inputs refuse values, for want of room
	Paused     TroubleKind = "paused"     // a component waits for room
	Capped     TroubleKind = "capped"     // a history keeps its size, since a holder is short of room
	Waiting    TroubleKind = "waiting"    // a component waits for one that does not run, which the cause names
	Overloaded TroubleKind = "overloaded" // senders are slowed, for want of time
	Behind     TroubleKind = "behind"     // the remote holder is in touch, but does not keep up
	Missing    TroubleKind = "missing"    // no member in touch has a sound copy of some large values
)

const (
	// maxTroubles of a kind are listed by component. One more entry sums up the rest.
	MaxTroubles = 32
	// causeBytes keeps the Metadata small. The error stream has more of each cause.
	causeBytes = 512
)

// Trouble is one thing that the Body's owner should see.
type Trouble struct {
	Kind TroubleKind `json:"kind"`
	// Component is empty if the Trouble is not of one, or sums up those that are not listed.
	Component string `json:"component,omitempty"`
	// Count is how many values, readings or components it concerns.
	Count uint64 `json:"count"`
	// Seq is the value that is stuck, or the first in doubt.
	Seq uint64 `json:"seq,omitempty"`
	// Cause is the latest.
	Cause string `json:"cause,omitempty"`
	// Since is when it began, in Unix nanoseconds of the Body's time, or 0 if that is not known.
	Since int64 `json:"since,omitempty"`
	// Inputs is set on the first of the kind AtLimit, for all of that kind. Ask Troubles.RefusedInputs.
	Inputs string `json:"inputs,omitempty" since:"6"`
}

// Troubles is a list with at most one entry for each kind and component.
type Troubles []Trouble

// Add counts one more occurrence, and keeps the list short.
func (list Troubles) Add(t Trouble) Troubles {
	listed, rest := 0, graph.None
	for i := range list {
		switch other := &list[i]; {
		case other.Kind != t.Kind:
		case other.Component == t.Component:
			other.Count, other.Cause = other.Count+t.Count, t.Cause
			return list
		case other.Component == "":
			rest = i
		default:
			listed++
		}
	}
	switch {
	case listed < MaxTroubles:
		return append(list, t)
	case rest == graph.None:
		return append(list, Trouble{Kind: t.Kind, Count: t.Count, Cause: t.Cause, Since: t.Since})
	}
	list[rest].Count, list[rest].Cause = list[rest].Count+t.Count, t.Cause
	return list
}

// NoteRefusedInputs keeps, as a bit for each position in the program, the inputs and sources that are refused for room.
func (list Troubles) NoteRefusedInputs(bits *big.Int) {
	if i := slices.IndexFunc(list, func(t Trouble) bool { return t.Kind == AtLimit }); i >= 0 {
		list[i].Inputs = bits.Text(16)
	}
}

// RefusedInputs returns those bits.
func (list Troubles) RefusedInputs() *big.Int {
	for _, t := range list {
		if bits, ok := new(big.Int).SetString(t.Inputs, 16); ok {
			return bits
		}
	}
	return new(big.Int)
}

func Clip(cause string) string {
	return strings.ToValidUTF8(cause[:min(len(cause), causeBytes)], "")
}

// Dismiss says that the owner has seen the failed values and the losses of one component or, with
// no Component, all of them. What needs a decision, or is still going on, cannot be dismissed.
type Dismiss struct {
	Component string `json:"component,omitempty"`
}
