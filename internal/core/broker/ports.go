package broker

import (
	"iter"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Program is the deployed program as the leader has it, with the records that are not saved yet. A step follows those in
// the log, so it may rest on them. That is how one commit covers a device's message, the program's work and the reply.
type Program interface {
	Metadata() *judge.Metadata
	// Takes reports whether a component's inbox may have more values now.
	Takes(c int) bool
	// Fills reports whether an input feeds a component that holds much of a full Body.
	Fills(c int) bool
	// Behind reports whether the components that an input feeds have more work than they can soon do.
	Behind(c int) bool
	// Lagging reports whether a holder is falling behind the log.
	Lagging() bool
	// Storage returns what the whole Body has saved, and what its limit and its disks allow.
	Storage() (stored, room int64)
	// ShareForValues is what the hosts allow of that. The room lies below it by a margin.
	ShareForValues() int64
	// Readable reports whether Read can be used on an outbox, which it cannot while a deploy is being saved.
	Readable(outbox int) bool
	Read(outbox int, seq uint64, maxBytes int) []record.Chunk
	// Underway is that of stall.Stops.
	Underway(c int) iter.Seq2[int, record.Origin]
	// NewQueue returns one that fetches large values.
	NewQueue(unpack.Reader) *unpack.Queue
}

// port joins a session to an mqtt_in or an mqtt_out, in place of a connection. The component so gets the
// subscriptions, retained messages, queue, limits and reports that any client has.
type port struct {
	// Flow is the id of the inbox or outbox, which outlasts edits and renames.
	Flow uint64 `json:"flow"`
	// Heard says which retained messages an input has had its chance of.
	Heard []heard `json:"heard,omitempty"`

	component, stream int
	// lineup is an input's, and fedAt the time of its last message. fed counts those of this step, whose last is in the intake's feed.
	lineup *lineup
	fedAt  view.Noted
	fed    uint64
	feed   int
	// recital is set while an input gets its retained messages.
	recital *recital
	// topics, for an output that has kin, has those of the values that it last read.
	topics map[string]bool
	// An output has read its values up to read. They wait in fetching while they are large, and then in chunks.
	// This step has published those up to took, unless that is 0.
	read, took uint64
	fetching   *unpack.Queue
	chunks     []record.Chunk
	// expiry is an output's, or 0, and deadline is when that ends for the value in hand.
	expiry   time.Duration
	deadline view.Noted
	// retryAt, unless it is 0, is when an output that has found no room tries again.
	retryAt time.Duration
	// beside is shape.Kin.Beside for an output's family.
	beside []int
	// waits is set if its next value waits for an older one at the component awaits. With follows, that is ready, but waits itself.
	waits, follows bool
	awaits         int
	// atCeiling is set if it waits only because the Body has grown too far. draining is for isDraining, and an input's relays for relayBacklog.
	atCeiling, draining, relays bool
	// Before relayedUntil, its new values may be a backlog that has passed the broker.
	relayedUntil time.Duration
	// reported is set once the wait of the value in hand has been, and reportedCeiling once the ceiling was named as its cause.
	reported, reportedCeiling bool
	// forks is set for an input whose messages each need a time of their own, since outputs are ordered by that.
	forks bool
	// overdraft is what an input has been given since a full Body stopped it.
	overdraft int
}

// followProgram gives each component that uses the broker a session, and ends the sessions of those that are gone.
func (b *Broker) followProgram() {
	meta := b.program.Metadata()
	if meta.View == b.followed {
		return
	}
	before := b.ports
	b.followed, b.ports, b.hops = meta.View, nil, nil
	for _, s := range before {
		s.Port.component = graph.None
	}
	for c := range meta.Graph.Components {
		spec, node := &meta.Graph.Components[c], &meta.Graph.Nodes[c]
		if spec.Broker == nil {
			continue
		}
		stream := max(node.Inbox, node.Outbox) // It has only one of them.
		s := b.portSession(meta.Flows[stream].ID)
		if s.Port.component, s.Port.stream, s.Port.expiry = c, stream, spec.Broker.Expiry; s.Client != spec.Name {
			s.Client = spec.Name
			b.touchTerms(s)
		}
		b.listen(s, spec.Broker.Filters, spec.Broker.Retained, meta.Flows[stream].FromOutside && len(s.Port.Heard) == 0)
		b.ports = append(b.ports, s)
	}
	for _, s := range before {
		if s.Port.component == graph.None {
			s.Port.close()
			b.end(s)
		}
	}
	b.findKin()
	b.findLineups()
}

func (b *Broker) portSession(flow uint64) *session {
	s := b.sessions[sessionName{flow: flow}]
	if s == nil {
		s = newSession(&b.store, b.newID())
		s.Port, s.Inherited = &port{Flow: flow}, b.facts.View.Inherited
		b.sessions[s.name()] = s
	}
	return s
}

// QueuedForInputs counts the messages that wait for each input that has any, by the id of its inbox.
func (b *Broker) QueuedForInputs() map[uint64]int {
	queued := map[uint64]int{}
	for _, s := range b.ports {
		if s.waiting.count > 0 {
			queued[s.Port.Flow] = s.waiting.count
		}
	}
	return queued
}

// portsHaveWork reports whether the program has changed, has published something, or has room for what waits.
func (b *Broker) portsHaveWork() bool {
	meta := b.program.Metadata()
	return meta.View != b.followed ||
		slices.ContainsFunc(b.outputs, func(s *session) bool { return s.Port.hasMore(meta) && b.hasUnread(s.Port) }) ||
		slices.ContainsFunc(b.lineups, func(l *lineup) bool { return l.waits && slices.ContainsFunc(l.inputs, b.mayAdvance) }) ||
		slices.ContainsFunc(b.rests, b.isOver) || slices.ContainsFunc(b.families, b.mayStopWaiting)
}

// cutPorts moves what the step has done to inboxes and outboxes into its record, whose feeds lie in a borrowed buffer.
func (b *Broker) cutPorts(step *record.BrokerStep) (borrowed []byte) {
	step.Feeds, borrowed = b.intake.cut()
	for _, s := range b.ports {
		p := s.Port
		if p.fed = 0; p.took > 0 {
			step.Takes, p.took = append(step.Takes, record.BrokerTake{Outbox: p.stream, Through: p.took}), 0
		}
	}
	return borrowed
}

func (p *port) close() {
	if p.fetching != nil {
		p.fetching.Close()
	}
}

// Close ends the broker's fetches of large values, at the end of its term.
func (b *Broker) Close() {
	for _, s := range b.ports {
		s.Port.close()
	}
}
