package body

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Env is everything that a Member knows of the world. Whoever provides it calls the Member from
// one goroutine at a time, its loop, and calls Poll after each batch of other calls.
type Env interface {
	// Now reads a clock that never goes back and that counts time spent suspended.
	Now() time.Duration
	// Wall reads the calendar clock, which may be wrong.
	Wall() time.Time
	Random() uint64
	// Send passes a message to a peer without blocking; nobody modifies it afterwards. Between
	// PeerUp and PeerDown, the messages of each lane arrive in order.
	Send(to ident.Key, message []byte, lane wire.Lane)
	// Unsent returns the bytes in a lane that the link to a peer has yet to take.
	Unsent(to ident.Key, lane wire.Lane) int
	// Doubt says that another member has given up on a peer. If that peer is silent here too,
	// its session should end without the patience that a poor link is otherwise given.
	Doubt(peer ident.Key)
	// Go runs work off the loop, then runs then on it.
	Go(work, then func())
	runner.Spreader
	// Post runs f on the loop, in order of posting. It may be called from any goroutine.
	Post(f func())
	// Changed says that Member.View or Member.Program has changed.
	Changed()
	// Restart asks for this Member to be dropped and a new one made. If storage caused it, err
	// is the storage's error. The Member does nothing more.
	Restart(err error)
	// Log records an event for the operator, with alternating keys and values.
	Log(message string, attrs ...any)
}

// Config is what a Member starts from.
type Config struct {
	Key ident.Key
	// View is the newest that the host remembers, from Found, a join or an earlier Member.
	View *ledger.View
	// Storage is nil on a host that has no working disk, and NoStorage then says why.
	Storage   *disk.Storage
	NoStorage string
	// Load builds a program's components, one Instance each. It is called off the loop.
	Load   func(*shape.Program) []component.Instance
	Tuning Tuning
}

// Condition is what a host currently can and cannot do.
type Condition struct {
	// Addrs is where the host can be dialled. The Member keeps the log's record of it current.
	Addrs []string `json:"-"`
	// Extra holds capabilities that come with the binary, such as custom component kinds.
	Extra []string `json:"extra,omitempty"`
	// Withdrawn gives the reason for each offer that is not real at present.
	Withdrawn map[string]string `json:"withdrawn,omitempty"`
	// Unable gives the reason for each component, by name, that cannot run here at present.
	Unable map[string]string `json:"unable,omitempty"`
	// Capacity bounds the components placed here. Zero means no bound.
	Capacity int `json:"capacity,omitempty"`
	// Leaving says that the host is about to sleep or stop, and wants to hand everything over.
	Leaving bool `json:"leaving,omitempty"`
}

// Gateway is how clients, sources and effects reach the Body through a Member. It is used on the
// Member's loop, and its callbacks run there, never during the call that registered them.
//
// It carries work across elections and replans. When it has had no leader for a while, or the
// Member stops, it gives up with Unavailable, and another member may do better.
type Gateway interface {
	// Submit saves a command.
	Submit(command ledger.Command, done func(ledger.Result, *Error))
	// Send saves a batch of one sender's values. A sender's batches are sent in order. Nobody
	// modifies the values afterwards.
	Send(batch Batch, done func(Receipt))
	// Follow delivers a stream's saved values in order until it is closed or fails.
	Follow(request Follow, deliver func(ledger.Chunk), failed func(*Error)) Subscription
	// Ask answers from the leader's saved state or, failing that, this member's own.
	Ask(question Question, done func(Answer, *Error))
	// View and Program are the newest that this member knows, and may be read from any
	// goroutine. Program is nil until it has arrived; it may lag behind View.Program.
	View() *ledger.View
	Program() *Program
	// Time is the Body's time.
	Time() time.Time
}

// Program is a deployed program as one member has built it.
type Program struct {
	*ledger.Graph
	Instances []component.Instance
}

// Code classifies an Error.
type Code string

// The codes.
const (
	// Rejected means that the request is wrong, and had no effect.
	Rejected Code = "rejected"
	// Busy means that a limit was reached or the component is unplaced. It had no effect.
	Busy Code = "busy"
	// Closed means that the sender, reader, tenure or stream is superseded or gone.
	Closed Code = "closed"
	// Unavailable means that this member cannot reach a majority.
	Unavailable Code = "unavailable"
)

// Error says why a request failed.
type Error struct {
	Code   Code   `json:"code"`
	Reason string `json:"reason"`
	// Unsure is set if an attempt went unanswered, so the request may yet take effect.
	Unsure bool `json:"unsure,omitempty"`
}

func (e *Error) Error() string { return e.Reason }

// Batch is consecutive values of one sender. Numbers that a sender leaves out become lost once
// a later one is saved.
type Batch struct {
	Sender uint64
	// Type is the text of the inbox type in which the values are encoded.
	Type  string
	First uint64
	// Values holds Count values, each appended with wire.AppendBytes.
	Count  int
	Values []byte
	// Retry marks values whose earlier attempt went unanswered.
	Retry bool
}

// Receipt is the outcome of a Batch. Without Err, each value is saved unless it is in Lost or
// at most Forgotten. With Err, this attempt saved nothing, unless Err.Unsure.
type Receipt struct {
	Err       *Error
	Epoch     uint64
	Lost      []ledger.Range
	Forgotten uint64
	// Final is set with Closed for a source whose tenure has ended: its readings up to Final are
	// decided as above, and the rest are lost.
	Final *uint64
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
}

// Subscription is a running Follow. Only a bounded number of bytes are delivered ahead of Done.
type Subscription interface {
	// Done says that a delivered chunk has been passed on; size is len(chunk.Values).
	Done(size int)
	Close()
}

// Question selects the parts of an Answer.
type Question struct {
	History bool `json:"history,omitempty"`
	Losses  bool `json:"losses,omitempty"`
	Traffic bool `json:"traffic,omitempty"`
	// Preview asks what deploying this program would change.
	Preview *shape.Program `json:"preview,omitempty"`
}

// Answer is a report on saved state.
type Answer struct {
	// History holds the first record and the most recent ones; those between are folded away.
	History []ledger.Link  `json:"history,omitempty"`
	Losses  []ledger.Loss  `json:"losses,omitempty"`
	Doubts  []ledger.Doubt `json:"doubts,omitempty"`
	// Traffic is by component name. StoredBytes is state and backlog together.
	Traffic     map[string]ledger.Traffic `json:"traffic,omitempty"`
	StoredBytes int64                     `json:"stored_bytes,omitempty"`
	Changes     []ledger.Change           `json:"changes,omitempty"`
}

// Status is what one member knows at one moment.
type Status struct {
	View *ledger.View
	Self ledger.Host
	// Majority is set if this member is in touch with a leader that can save. Otherwise Reason says why not.
	Majority bool
	Reason   string
	// Paused gives the reason for each clock or loop, by name, that waits for the Body to have room.
	Paused map[string]string
	// Leader is 0 if none is in reach.
	Leader ledger.MemberID
	// Up lists this member and those that it hears from.
	Up []ledger.MemberID
	// Unfit lists those of Up whose seat could not stand in for another just now: the replica is
	// untrusted, stalled, or still without the state.
	Unfit []ledger.MemberID
	// Disk says why this member's replica is not in use, or is empty. If Vouchable, Vouch restores it.
	Disk      string
	Vouchable bool
	// Copied counts the bytes received so far of a copy of the state, whose size is about CopyTotal.
	Copied, CopyTotal int64
	// Idle is set if this member neither leads nor runs anything, so that it can stop unnoticed.
	Idle bool
	// Removed and Forked are final: the member was removed, or met another history of its Body.
	Removed, Forked bool
}
