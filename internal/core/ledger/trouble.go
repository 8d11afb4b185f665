package ledger

import (
	"cmp"
	"slices"
	"strings"
)

// TroubleKind says what sort of attention a Trouble needs.
type TroubleKind string

// The kinds that follow from saved state.
const (
	Stuck   TroubleKind = "stuck"   // an effect keeps failing on one value, and later ones wait
	InDoubt TroubleKind = "doubt"   // actions may or may not have happened
	Lost    TroubleKind = "lost"    // readings are known not to have been saved
	Failed  TroubleKind = "failed"  // values went to the error stream
	Dropped TroubleKind = "dropped" // the error stream let failed values go unread
)

// The kinds that only the leader knows.
const (
	AtLimit    TroubleKind = "full"       // inputs refuse values, for want of room
	Paused     TroubleKind = "paused"     // a component waits for room
	Overloaded TroubleKind = "overloaded" // senders are slowed, for want of time
	Missing    TroubleKind = "missing"    // no member in touch has a sound copy of some large values
)

const (
	// maxTroubles of a kind are listed by component. One more entry sums up the rest.
	maxTroubles = 32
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
}

// Troubles is a list with at most one entry for each kind and component.
type Troubles []Trouble

// Add counts one more occurrence, and keeps the list short.
func (list Troubles) Add(t Trouble) Troubles {
	listed, rest := 0, None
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
	case listed < maxTroubles:
		return append(list, t)
	case rest == None:
		return append(list, Trouble{Kind: t.Kind, Count: t.Count, Cause: t.Cause, Since: t.Since})
	}
	list[rest].Count, list[rest].Cause = list[rest].Count+t.Count, t.Cause
	return list
}

func clip(cause string) string {
	return strings.ToValidUTF8(cause[:min(len(cause), causeBytes)], "")
}

// Troubles works out what the saved state has for the owner. It lists an effect from its first failure.
func (l *Ledger) Troubles() (list Troubles) {
	for _, stall := range l.Stalls {
		list = list.Add(stall)
	}
	for _, doubt := range l.Doubts {
		list = list.Add(Trouble{Kind: InDoubt, Component: doubt.Component, Count: 1, Seq: doubt.Seq})
	}
	for i := range l.Losses {
		if loss := &l.Losses[i]; loss.Certain() && !loss.Dismissed {
			list = list.Add(loss.trouble())
		}
	}
	list = append(list, l.Failing...)
	if dropped := l.DroppedFailures(); dropped > 0 {
		list = append(list, Trouble{Kind: Dropped, Count: dropped})
	}
	return list
}

// TroubleVersion changes whenever Troubles may have. It is not saved.
func (b *Metadata) TroubleVersion() uint64 {
	errors := b.Flows[ErrorStream]
	return b.troubleEdits + b.View.Height + errors.Head + errors.Acked
}

// Dismiss says that the owner has seen the failed values and the losses of one component or, with
// no Component, all of them. What needs a decision, or is still going on, cannot be dismissed.
type Dismiss struct {
	Component string `json:"component,omitempty"`
}

// dismiss returns what it cleared, so that nothing which came after the owner's last look goes unseen.
func (b *Metadata) dismiss(dismiss *Dismiss) (cleared Troubles) {
	meant := func(component string) bool { return cmp.Or(dismiss.Component, component) == component }
	for i := range b.Losses {
		if loss := &b.Losses[i]; meant(loss.Component) && !loss.Dismissed {
			if loss.Dismissed, loss.Held = true, false; loss.Certain() {
				cleared = cleared.Add(loss.trouble())
			}
		}
	}
	b.Failing = slices.DeleteFunc(b.Failing, func(t Trouble) bool {
		if meant(t.Component) {
			cleared = append(cleared, t)
		}
		return meant(t.Component)
	})
	if dismiss.Component == "" {
		if dropped := b.DroppedFailures(); dropped > 0 {
			cleared = append(cleared, Trouble{Kind: Dropped, Count: dropped})
		}
		b.DismissedErrors = b.Flows[ErrorStream].Head
	}
	return cleared
}
