package record

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// OpenSender asks for a sender id. Opening a Name again gives a new id that carries on from the
// same cursor, and shuts out the old id.
type OpenSender struct {
	Input string `json:"input"`
	Name  string `json:"name,omitempty"`
	// Nonce is random, and the same when the command is repeated.
	Nonce uint64 `json:"nonce"`
	// Shelved has the sender looked for among the stored keys too, and no other evicted. The leader always sets it.
	Shelved bool `json:"shelved,omitempty"`
	// By names the caller, for traces. The leader sets it, whatever the client has said.
	By string `json:"by,omitempty" since:"6"`
	// Keyed has the sender keep its UsedAt and its Setbacks. OnlyKnown refuses a new one. The leader sets both, and only for a brief name.
	Keyed     bool `json:"keyed,omitempty" since:"7"`
	OnlyKnown bool `json:"only_known,omitempty" since:"7"`
}

// KeyedSince is the first version that has Keyed senders.
const KeyedSince version.Number = 7

// NoRoomForKeys is part of the reason when OnlyKnown refuses a sender, which then has certainly saved nothing.
const NoRoomForKeys = "the Body has no room for another key or name with ~"

// KeySender names the sender of the requests that have one key, at the input with this first name. A call's key is its id.
func KeySender(firstName, key string) string {
	return fmt.Sprintf("~hook-%.32s", ident.Sum([]byte(firstName+" "+key)))
}

// Setback is a failure of a value that has a call's id. Its Cause is clipped.
type Setback struct {
	Component string `json:"component" since:"7"`
	Cause     string `json:"cause" since:"7"`
	// Account is the id of the component's, which outlasts its renames.
	Account uint64 `json:"account,omitempty" since:"7"`
}

// Sender is the log's record of one sender. Its values are numbered from 1.
type Sender struct {
	ID    uint64 `json:"id"`
	Input string `json:"input"`
	Name  string `json:"name,omitempty"`
	Nonce uint64 `json:"nonce,omitempty"`
	// Every value up to Cursor is decided: lost if it is in Skipped, otherwise saved.
	Cursor  uint64  `json:"cursor"`
	Skipped []Range `json:"skipped,omitempty"`
	// Forgotten is the last value for which the log no longer knows which.
	Forgotten uint64 `json:"forgotten,omitempty"`
	// Digest is kept for a named sender, until its values change their type.
	Digest *Digest `json:"digest,omitempty"`
	// Used orders senders for eviction.
	Used uint64 `json:"used,omitempty"`
	// By is that of its last OpenSender.
	By string `json:"by,omitempty" since:"6"`
	// Source marks the sender of a source's tenure.
	Source bool `json:"source,omitempty"`
	// Outcome is what the call that this sender carried has been told. It is never modified.
	Outcome *CallOutcome `json:"outcome,omitempty" since:"6"`
	// UsedAt is the time of Used, and is set only if the sender is Keyed.
	UsedAt view.Noted `json:"used_at,omitzero" since:"7"`
	// Setbacks has the first failures of its call, until that has an Outcome. It is replaced, never modified.
	Setbacks []Setback `json:"setbacks,omitempty" since:"7"`
}

// Conclude gives a call its outcome, unless it has one. With the zero Outcome it only asks.
// The call is known by its input's first name and its sender's name.
type Conclude struct {
	FirstName string      `json:"first_name" since:"6"`
	Sender    string      `json:"sender" since:"6"`
	Outcome   CallOutcome `json:"outcome" since:"6"`
}

// CallOutcome has the stream of a call's answer and its number there, or the clipped cause of its failure.
type CallOutcome struct {
	Stream  string `json:"stream,omitempty" since:"6"`
	Seq     uint64 `json:"seq,omitempty" since:"6"`
	Failure string `json:"failure,omitempty" since:"6"`
}

// Range is the sequence numbers from First to Last.
type Range struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// LostAmong returns the values from first to last that were skipped.
func (s *Sender) LostAmong(first, last uint64) []Range {
	var lost []Range
	for _, r := range slices.Backward(s.Skipped) {
		if r.Last < first {
			break
		}
		if r.First <= last {
			lost = append(lost, Range{First: max(r.First, first), Last: min(r.Last, last)})
		}
	}
	slices.Reverse(lost)
	return lost
}

func (s *Sender) Clone() *Sender {
	c := *s
	c.Skipped, c.Digest = slices.Clone(s.Skipped), s.Digest.clone()
	return &c
}

// ClientBit is set in the id of every sender that a client opened, and in no tenure's.
const ClientBit = 1 << 62

// OpenedByClient reports whether a sender's id is of the kind that OpenSender gives out.
func OpenedByClient(id uint64) bool { return id&ClientBit != 0 }
