package broker

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// sessionName includes the user, so that nobody can read or erase another user's session by taking its client id.
// That of a component has only its port's flow.
type sessionName struct {
	user, client string
	flow         uint64
}

// terms is the part of a session that seldom changes.
type terms struct {
	// Hello is that of the latest connection. Its Will is cleared once that is published or withdrawn.
	brokerlink.Hello
	// Fence numbers the one connection that speaks for the session, and is zero while there is none.
	Fence fence `json:"fence,omitzero"`
	// SavedFrom is the least log index at which the latest connection can have been saved.
	SavedFrom uint64 `json:"saved_from,omitempty"`
	// Member has or last had the connection, which began or ended at Since.
	Member view.MemberID `json:"member"`
	Since  view.Noted    `json:"since"`
	// Came is the arrival of the latest connection.
	Came arrival `json:"came,omitzero"`
	// Port is set if the session is a component's. Client is then its name.
	Port *port `json:"port,omitempty"`
	heritage
	renewal
	// Successor waits for the connection to end, and Former is set if that is all that is left of the session.
	Successor *successor `json:"successor,omitempty"`
	Former    *former    `json:"former,omitempty"`
	// Newcomer is set if the latest connection found no session with its client id, for as long as it may be another's twin.
	Newcomer bool `json:"newcomer,omitempty"`
	// LastListener had the connection that ended at Since.
	LastListener uint64 `json:"last_listener,omitempty"`
	// Stranded is set if the last connection was lost with its host.
	Stranded bool `json:"stranded,omitempty"`
	// HeardAt is when that connection's host was last heard. An input's is its fedAt, for as long as its lineup has a queue.
	HeardAt view.Noted `json:"heard_at,omitzero"`
	formerDoubts
	// Unserved counts the seconds since then in which no broker ran.
	Unserved uint32 `json:"unserved,omitempty"`
	// Grace is the least delay of its will, in seconds.
	Grace uint32 `json:"grace,omitempty"`
	// Overdue is set once its client is no longer expected back soon.
	Overdue bool `json:"overdue,omitempty"`
	// Overflowed is set once a message has been dropped for want of room. Nothing may be added to its queue after that.
	Overflowed bool `json:"overflowed,omitempty"`
	// EncoreFrom is the first message that it has missed in this absence in place of a retained one, or 0.
	EncoreFrom uint64 `json:"encore_from,omitempty"`
	// LeftGroup is set once it has given up a shared subscription with a queue, which may have that group's messages.
	LeftGroup bool `json:"left_group,omitempty"`
	// Ended marks a session that no client can resume, and whose queues are being deleted.
	Ended bool `json:"ended,omitempty"`
}

// fence is the number of a connection, which no other in the Body ever has.
type fence struct {
	Listener uint64 `json:"listener"`
	Conn     uint64 `json:"conn"`
}

// progress is the part of a session that changes with its messages.
type progress struct {
	waiting, flight queue
	// replayFrom is the topic at which the first item that waits goes on, if it stands for retained messages.
	replayFrom string
	// stages has one for each item in flight. landed counts the items before those, and so gives their packet identifiers.
	// An input's counts the messages that it had had when HeardAt was last right.
	stages []stage
	landed uint64
	// stragglers are in order of place, and unreleased in order of packet identifier.
	stragglers []straggler
	unreleased []receipt
	// dropped counts messages. The last unreported of them, the latest for this cause, are in no report yet.
	dropped, unreported uint64
	cause               string
	backstop            backstop
	// duplicate is the identifier of the message that comes next, if the client has marked that as a repeat.
	duplicate uint16
	// trail is kept only at version 6. After that it goes when the session next changes.
	trail trail
	// storedDebt is what its connection has of its listener's pool, while that is being stored or loaded. Version 6 has none.
	storedDebt []byte
}

type session struct {
	id uint64
	terms
	progress
	twinning
	subscriptions map[string]*subscription
	routeBytes    int
	// hasGroups is set once it has had a shared subscription.
	hasGroups bool
	// lastReplay is at least the id of the last item in its queue that stands for retained messages.
	lastReplay uint64

	// listener has the connection. It is nil if there is none, or if the broker has forgotten that listener.
	listener *listener
	// unwritten weighs the deliveries that the socket has not taken.
	unwritten int
	debt      debt
	// unsure counts the fleeting deliveries in the batches that its listener has not settled.
	unsure int
	probe  probe
	// latest is the last new message above QoS 0 that this leader has had from its connection.
	latest sending
	// pastRepeats is set if no repeat has followed that.
	pastRepeats bool
	// opening is its backstop as the connection began, unless that was under an earlier leader.
	opening *view.Noted
	// oldReceipts are those of the Body that this one was recovered from.
	oldReceipts []receipt
	// outstanding counts the items in flight that this connection has been sent, and owed those that it has not.
	outstanding, owed int

	gathering gathering
	// due is when the session's first timer is, and quietUntil when its next report may be made.
	due, quietUntil time.Duration
	// yieldBy is when a Successor stops waiting, and resubscribeBy when Dormant subscriptions end.
	yieldBy, resubscribeBy time.Duration
	// movedAt is when the client last took something from its queue, or that was empty.
	movedAt time.Duration
	// borrowed is the weight of its queue beyond its own part. hasBacklog is set if that may be a program's backlog.
	borrowed   int64
	hasBacklog bool
	// owesGroups is set if the session is absent, and other members may now take what it has from its groups.
	owesGroups bool
	flood      flood
	// match is what route has found for this session, if its id is that of the message in hand.
	match item

	isReady, isChanged, termsChanged, deleted bool
}

func (s *session) name() sessionName {
	if s.Port != nil {
		return sessionName{flow: s.Port.Flow}
	}
	return nameOf(&s.Hello)
}

func nameOf(hello *brokerlink.Hello) sessionName {
	return sessionName{user: hello.User, client: hello.Client}
}

func (s *session) connected() bool { return s.Port != nil || s.Fence != fence{} }

// inReach reports whether the session is a component's, or is connected to a listener that the broker hears and that still serves.
func (s *session) inReach() bool {
	return s.Port != nil || s.listener != nil && s.listener.stream != nil && !s.listener.left
}

func newSession(st *store, id uint64) *session {
	s := &session{id: id, due: timing.Never, subscriptions: map[string]*subscription{}}
	s.waiting, s.flight = queue{store: st, table: waitingTable, owner: id}, queue{store: st, table: flightTable, owner: id}
	return s
}

// readSessions returns the saved sessions in order of id, without their subscriptions.
func readSessions(st *store) []*session {
	allTerms, allProgress := st.allSaved(sessionTable), st.allSaved(progressTable)
	if len(allTerms) != len(allProgress) {
		st.check(wire.ErrMalformed)
		return nil
	}
	sessions := make([]*session, len(allTerms))
	for i, pair := range allTerms {
		sessions[i] = newSession(st, binary.BigEndian.Uint64(pair.Key))
		st.decodeJSON(pair.Value, &sessions[i].terms)
		st.check(sessions[i].decode(allProgress[i].Value))
	}
	return sessions
}

func (b *Broker) loadSessions() {
	byID, parcels := map[uint64]*session{}, map[parcelName]*parcel{}
	for _, s := range readSessions(&b.store) {
		switch byID[s.id] = s; {
		case s.Ended:
		case s.Former != nil:
			b.formers[s.name()] = append(b.formers[s.name()], s)
		default:
			b.sessions[s.name()] = s
		}
		if s.Port != nil && !s.Ended {
			s.Port.fedAt, b.ports = s.HeardAt, append(b.ports, s)
		}
		if s.listener = b.listener(s.Fence.Listener); s.listener != nil {
			s.listener.sessions[s.Fence.Conn] = s
			b.loadDebt(s, parcels)
		}
		s.movedAt, s.resubscribeBy, s.hasBacklog = b.facts.Now, b.facts.Now+resubscribePatience, true
		s.lastReplay = b.lastID
		if s.countStages(); s.Port == nil && !s.Ended {
			b.reviewBorrowed(s)
		}
		if s.LeftGroup {
			b.leavers = append(b.leavers, s)
		}
		s.backstop.settled = s.backstop.settled && s.listener != nil
		b.inherit(s)
		b.noteWill(s)
		b.greetNewcomer(s)
		b.wake(s)
	}
	for _, pair := range b.store.allSaved(subscriptionTable) {
		sub := &subscription{session: byID[binary.BigEndian.Uint64(pair.Key)]}
		b.store.decodeJSON(pair.Value, sub)
		if sub.session != nil {
			b.addRoute(sub)
		}
	}
}

// wake has a session tended in this step or, if that runs out of effort, in one soon after.
func (b *Broker) wake(s *session) {
	if !s.isReady {
		s.isReady, b.ready = true, append(b.ready, s)
	}
}

// touch has the step store a session's progress.
func (b *Broker) touch(s *session) {
	if !s.isChanged {
		s.isChanged, b.changed = true, append(b.changed, s)
		b.stepDue = min(b.stepDue, b.facts.Now+lingerTime)
	}
}

// touchTerms has the step store the whole session.
func (b *Broker) touchTerms(s *session) {
	s.termsChanged = true
	b.touch(s)
	b.hurry()
}

func (b *Broker) storeSession(s *session) {
	var terms, progress []byte
	if s.deleted || !b.writesTrails() {
		b.dropTrail(s)
	}
	if !s.deleted {
		s.storedDebt = s.encodeDebt()
		progress, s.storedDebt = s.encode(make([]byte, 0, 256), b.facts.View.Version >= backstopSince), nil
	}
	b.store.note(progressTable, numberKey(s.id), progress)
	if s.termsChanged {
		if !s.deleted {
			stored := s.terms
			stored.formerDoubts = b.doubtsOf(s)
			terms = wire.MustJSON(&stored)
		}
		b.store.replace(sessionTable, numberKey(s.id), terms)
	}
	s.isChanged, s.termsChanged = false, false
}

func (p *progress) encode(data []byte, dated bool) []byte {
	data = p.flight.appendPlace(p.waiting.appendPlace(data))
	data = wire.AppendBytes(wire.AppendUints(data, p.landed, p.dropped, p.unreported), p.replayFrom)
	data = wire.AppendUints(wire.AppendBytes(wire.AppendBytes(data, p.cause), p.stages), uint64(len(p.unreleased)))
	for _, r := range p.unreleased {
		data = wire.AppendUints(data, uint64(r.packet), uint64(r.digest))
	}
	data = wire.AppendUints(data, uint64(len(p.stragglers)))
	for _, g := range p.stragglers {
		data = wire.AppendUints(data, uint64(g.packet), g.place)
	}
	if dated {
		return p.appendRepeats(data)
	}
	return p.trail.append(data)
}

func (p *progress) decode(data []byte) error {
	r := wire.NewReader(data)
	p.waiting.readPlace(&r)
	p.flight.readPlace(&r)
	p.landed, p.dropped, p.unreported, p.replayFrom = r.Uint(), r.Uint(), r.Uint(), string(r.Bytes())
	p.cause, p.stages = string(r.Bytes()), slices.Clone(r.Bytes())
	for range r.Count() {
		p.unreleased = append(p.unreleased, receipt{uint16(r.Uint()), uint32(r.Uint())})
	}
	for range r.Count() {
		p.stragglers = append(p.stragglers, straggler{uint16(r.Uint()), r.Uint()})
	}
	p.readRepeats(&r)
	if len(p.stages) != p.flight.count {
		r.Fail()
	}
	return r.Err()
}
