package body

import (
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/query"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// What callers of a Member need from its parts.
type (
	Env          = local.Env
	Tuning       = local.Tuning
	Program      = local.Program
	Condition    = msg.Condition
	Caller       = service.Caller
	Code         = service.Code
	Error        = service.Error
	Wave         = service.Wave
	Receipt      = service.Receipt
	Follow       = service.Follow
	Subscription = service.Subscription
	Question     = query.Question
	Answer       = query.Answer
)

// The codes of an Error.
const (
	Rejected    = service.Rejected
	Busy        = service.Busy
	Overloaded  = service.Overloaded
	Early       = service.Early
	Closed      = service.Closed
	Unavailable = service.Unavailable
	Stale       = service.Stale
)

// Config is what a Member starts from.
type Config struct {
	Key ident.Key
	// Opener derives from the private half of Key.
	Opener seal.Opener
	// View is the newest that the host remembers, from Found, a join or an earlier Member.
	View *view.View
	// Storage is nil on a host that has no working disk, and NoStorage then says why.
	Storage   *disk.Storage
	NoStorage string
	// Needs is that of the version.TooNew which ended an earlier Member, if one did. This one then takes no part, and does not touch Storage.
	Needs version.Number
	// SetsAside says that the host itself disposes of a holder's copy that was removed in its absence.
	// The Member then leaves that whole and asks for a restart, after which it must get no Storage.
	SetsAside bool
	// Arrears, if set, is the host's memory for catching up on large values.
	Arrears blob.Lender
	// Load builds a program's components, one Instance each. It is called off the loop.
	Load   func(*shape.Program) []component.Instance
	Tuning Tuning
}

// Gateway is how clients, sources and effects reach the Body through a Member. It is used on the
// Member's loop, and its callbacks run there, never during the call that registered them.
//
// It carries work across elections and replans. When it has had no leader for a while, or the
// Member stops, it gives up with Unavailable, and another member may do better.
type Gateway interface {
	// Submit saves a command.
	Submit(command record.Command, done func(record.Result, *Error))
	// Send saves the batches of a wave, and gives each one receipt. A sender's batches are sent in order.
	// Nobody modifies the wave afterwards.
	Send(wave Wave, answered service.Answered)
	// Follow delivers a stream's saved values in order until it is closed or fails.
	Follow(request Follow, deliver func(record.Chunk), failed func(*Error)) Subscription
	// Ask answers from the leader's saved state or, failing that, this member's own.
	Ask(question Question, done func(Answer, *Error))
	// View and Program are the newest that this member knows, and may be read from any
	// goroutine. Program is nil until it has arrived; it may lag behind View.Program.
	View() *view.View
	Program() *Program
	// Time is the Body's time.
	Time() time.Time
}

// Submit implements Gateway.
func (m *Member) Submit(command record.Command, done func(record.Result, *Error)) {
	m.SubmitFor(nil, command, done)
}

// SubmitFor is Submit for a client.
func (m *Member) SubmitFor(by *Caller, command record.Command, done func(record.Result, *Error)) {
	m.gateway.Submit(by, command, done)
}

// Send implements Gateway.
func (m *Member) Send(wave Wave, answered service.Answered) { m.gateway.Send(wave, answered) }

// Acknowledge saves how far some readers have come, in no hurry. It gives the positions of those that had no effect.
func (m *Member) Acknowledge(by *Caller, acks record.Acks, done func(refused []int, err *Error)) {
	m.gateway.Acknowledge(by, acks, done)
}

// Follow implements Gateway.
func (m *Member) Follow(request Follow, deliver func(record.Chunk), failed func(*Error)) Subscription {
	return m.gateway.Follow(request, deliver, failed)
}

// Ask implements Gateway.
func (m *Member) Ask(question Question, done func(Answer, *Error)) { m.AskFor(nil, question, done) }

// AskFor is Ask for a client.
func (m *Member) AskFor(by *Caller, question Question, done func(Answer, *Error)) {
	m.gateway.Ask(by, question, done)
}

// View implements Gateway.
func (m *Member) View() *view.View { return m.local.View() }

// Program implements Gateway.
func (m *Member) Program() *Program { return m.local.Program() }

// Time is the earliest that the Body's time can be.
func (m *Member) Time() time.Time { return time.Unix(0, m.clock.At(m.local.Env.Now())) }

// Locate gives the sequence number of a stream's next value to be saved.
func (m *Member) Locate(stream Follow, done func(next uint64, err *Error)) {
	m.gateway.Locate(stream, done)
}

// Self names this member and this boot of it.
func (m *Member) Self() view.Host { return m.local.Self }

// SetCondition says what the host can do from now on.
func (m *Member) SetCondition(condition Condition) {
	if m.leader != nil && condition.Ceiling != m.local.Condition.Ceiling {
		m.leader.CeilingChanged()
	}
	m.local.Condition, m.conditionSet, m.streamClient.stale = condition, true, true
	if r := m.local.Replica; r != nil && condition.Full {
		r.SetRoom(1)
	} else if r != nil {
		r.SetRoom(condition.DiskRoom)
	}
	if r := m.local.Replica; r != nil {
		r.SetFree(condition.DiskFree)
		r.SetShare(condition.DiskShare)
		if room := r.SealedRoom(); m.blind() && room > 0 && !condition.Full {
			m.local.Condition.DiskRoom = room
		}
	}
}

// Mending reports whether the Body is waiting on this member for a leader, a plan or a holder, or for its first
// values after a loss. Its host should then serve it ahead of Bodies that only have work to do.
func (m *Member) Mending() bool {
	if behind := m.CatchingUp(); m.local.Now < m.mendingUntil && !behind || behind && (m.awaited() || m.View().Plan.Employs(m.Self())) {
		return true
	}
	if l := m.leader; l != nil {
		return l.Mending()
	}
	v := m.View()
	return m.local.Active() && (!m.streamClient.welcomed || len(v.Holders.Outgoing)+len(v.Parting) > 0)
}

// awaited reports whether nothing can be saved without this member's replica.
func (m *Member) awaited() bool {
	own, holders := m.local.Replica.ReplicaID(), m.View().Holders
	return holders.Votes(own) && !holders.Majority(func(replicaID uint64) bool { return replicaID != own && m.peers.Ready(replicaID) })
}

// CatchingUp reports whether the member is still fetching what the leader had when they met.
// Its host can then let Bodies go first whose values wait for it.
func (m *Member) CatchingUp() bool {
	r, leader := m.local.Replica, m.peers.Leading()
	return r != nil && m.leader == nil && leader != nil && r.Started() && (r.Installing() || r.Last().Index < leader.Greeting.Applied.Index)
}
