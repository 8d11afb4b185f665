package service

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Code classifies an Error.
type Code string

// The codes.
const (
	// Rejected means that the request is wrong, and had no effect.
	Rejected Code = "rejected"
	// Busy means that a limit was reached or the component is unplaced. It had no effect.
	Busy Code = "busy"
	// Overloaded means that there is no time or room for a send just now. It had no effect.
	Overloaded Code = "overloaded"
	// Early means that the value which a send follows is not in the log. It had no effect.
	Early Code = "early"
	// Closed means that the sender, reader, tenure or stream is superseded or gone.
	Closed Code = "closed"
	// Unavailable means that this member cannot reach a majority.
	Unavailable Code = "unavailable"
	// Denied means that the credential is missing, unknown or revoked.
	Denied Code = "denied"
	// Stale means that the command would replace something newer than its Caller knows of. It had no effect.
	Stale Code = "stale"
)

// Error says why a request failed.
type Error struct {
	Code   Code   `json:"code"`
	Reason string `json:"reason"`
	// Case, if set, singles out a refusal on which a client acts in another way than on the rest of its Code.
	Case Case `json:"case,omitempty"`
	// Unsure is set if an attempt went unanswered, so the request may yet take effect.
	Unsure bool `json:"unsure,omitempty"`
	// RetryAfter comes with a refusal of values, and says when another attempt may do better.
	RetryAfter time.Duration `json:"retry_after,omitempty"`
}

// Case narrows a Code, which stays as older clients know it. It passes only from a host to a client.
type Case string

const (
	// Abandoned comes with Unavailable. The host could not tell that the client still waited, and may be asked again.
	Abandoned Case = "abandoned"
	// RemoteHolder comes with Denied. A member says it to its remote holder's key, and only after a majority has saved a record.
	RemoteHolder Case = "remote-holder"
)

// Overload refuses a send for now.
func Overload(reason string, retryAfter time.Duration) *Error {
	return &Error{Code: Overloaded, Reason: "overloaded: " + reason, RetryAfter: retryAfter}
}

func (e *Error) Error() string { return e.Reason }

// Wave is batches that travel together, of any of one connection's senders. They cost one
// operation and one receipt for as long as they fare alike, but each is judged by itself.
type Wave struct {
	// Sends holds the record of each batch, a record.Send, as a field: that is how an entry holds them too.
	Sends []byte
	// Retry marks batches whose earlier attempt went unanswered.
	Retry bool
	// From tells the connections of one member apart. It matters only for a wave of several batches.
	From uint32
	// By is nil for a source's readings.
	By *Caller
}

// Add appends a batch.
func (w Wave) Add(send record.Send) Wave {
	w.Sends = append(send.AppendHead(w.Sends), send.Values...)
	return w
}

// Answered takes the receipt of count batches of a Wave, from position first on.
type Answered func(first, count int, receipt Receipt)

// Receipt is the outcome of some batches. Without Err, each value is saved unless it is in Lost or
// at most Forgotten. With Err, this attempt saved nothing, unless Err.Unsure.
type Receipt struct {
	Err       *Error
	Epoch     uint64
	Lost      []record.Range
	Forgotten uint64
	// Final is set with Closed for a source whose tenure has ended: its readings up to Final are
	// decided as above, and the rest are lost.
	Final *uint64
	// Credit, unless zero, is what each of their senders may have unanswered from now on.
	Credit credit.Grant
	// Rest, unless zero, is how long the client should send nothing, since the Body has had its share of crowded hosts.
	// Only the gateway sets it.
	Rest time.Duration `json:"-"`
}

// Follow names a stream and a place in it.
type Follow struct {
	// Component's outbox is followed if Outbox is set, and otherwise the port named Port.
	Component string
	Port      string
	Outbox    bool
	// Reader is the outbox's reader or tenure, and the subscription fails with Closed once
	// another takes over. With 0 it only watches.
	Reader uint64
	// Next is the first sequence number wanted, or 0 for the next value to be saved. Values
	// that are no longer kept are passed over, which shows as a gap in the numbers.
	Next uint64
	// Type is the text of the type that the follower decodes. If a deploy changes it, the
	// subscription fails with Closed. It is empty for the error stream.
	Type string
	// Stream, unless 0, is the identity of the stream in which Next counts. To, unless empty, names a component
	// that reads it. The subscription fails with Closed once a deploy makes either untrue.
	Stream uint64 `json:",omitempty"`
	To     string `json:",omitempty"`
	// Glance has a large value delivered as its blob.Ref, and not fetched. Only the host itself can ask that.
	Glance bool `json:"-"`
}

// Name is what the Follow calls its stream.
func (f Follow) Name() graph.StreamName {
	return graph.StreamName{Component: f.Component, Port: f.Port, Outbox: f.Outbox}
}

// Subscription is a running Follow. Only a bounded number of bytes are delivered ahead of Done.
type Subscription interface {
	// Done says that a delivered chunk has been passed on; size is len(chunk.Values).
	Done(size int)
	Close()
}
