// Package broker holds the rules of the Body's MQTT broker: sessions, subscriptions, queues, retained
// messages and wills. It is a keyed component without I/O, which runs beside the leader and lasts for one term.
//
// It takes listeners' events, and answers with steps: the keys that have changed. What listeners are to send is among those
// keys, and reaches them only once the step is saved. So a client hears nothing that a majority does not have,
// and the next leader's broker carries on from exactly what was saved. See journal/broker.md.
//
// The caller puts every step in the log, in order, and says when each is saved.
package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Facts are what a step needs to know of the Body.
type Facts struct {
	// Now is the host's steady clock, and Time the Body's.
	Now  time.Duration
	Time int64
	// Moment is the same instant as the listeners can tell it.
	Moment brokerlink.Moment
	// Stamp is the Body's time of the log entry that the step will join.
	Stamp int64
	View  *view.View
	// Index is where the saved log ends.
	Index uint64
	// Proposed is no earlier than the end of the whole log, and DownFrom is when the Body last had a leader before this one.
	Proposed brokerlink.Place
	DownFrom view.Noted
	// Full is set while the Body stores all that its limit allows, or that its disks have room for.
	Full bool
	// ErrorsCrowded is set while the error stream has no room to spare for the broker.
	ErrorsCrowded bool
	// Credit, unless 0, is how many bytes of steps may be unsaved. One step stays near that.
	Credit int
}

// Broker is the broker of one term.
type Broker struct {
	store store
	facts Facts
	// firstIndex is where the saved log ended when this broker began.
	firstIndex uint64
	// level is what the broker stored when the Body last had room, or when the term began.
	level int64
	// hops has those that outputs have tried since then.
	hops []hop
	// savedBytes is what it stored at the last saved step, cutBytes at the last of all, and borrowed the sum of its sessions'.
	savedBytes, cutBytes, borrowed int64
	// moved counts the bytes that unsaved steps have taken from outboxes, and movedNow those of this step.
	moved, movedNow int64
	// If measured is set, others is what the rest of the Body stores in this step, and room what the whole may.
	others, room int64
	measured     bool
	// equalPart is for ownPart, and is 0 until a step has needed it. Long queues were last reviewed for lastEqualPart.
	equalPart, lastEqualPart int64
	sweep                    sweep
	// lastID is the last number given to a session or a message.
	lastID uint64
	// firstID is what that was when this broker began.
	firstID uint64

	listeners []*listener
	sessions  map[sessionName]*session
	departed  departures
	// formers has each client's former sessions, oldest first, and wills the sessions that have each will.
	formers map[sessionName][]*session
	wills   map[string][]*session
	// leavers has the sessions that are marked LeftGroup.
	leavers []*session
	routes  node
	// routeBytes is about the memory that routes takes.
	routeBytes int
	// users caches those that sessions belong to.
	users map[string]*record.BrokerUser

	program Program
	// ports has the sessions of the components that use the broker, as of the view followed.
	ports    []*session
	followed *view.View
	// families has the outputs among them, by kin, and lineups the inputs.
	outputs  []*session
	families [][]*session
	lineups  []*lineup
	intake   intake
	// admitted is for Admit.
	admitted int64
	rests    []rest
	// heard has the event in hand, which has waited for heardAfter.
	heard      *session
	heardAfter time.Duration
	// movingBacklog is set while the message in hand is one that has waited in the program.
	// backlogFits says whether readers may borrow room for it, which must not change between the decision to publish and the copies.
	movingBacklog, backlogFits bool

	// ready holds the sessions that have something to do, and changed those that the step must store.
	ready, changed  []*session
	reports, missed []string
	unsure, quoting []int
	// timersDue is when the first session's timer is, and stepDue when what has changed must go to the log.
	timersDue, stepDue time.Duration
	// pulseDue is when keepPulse next has work, and missedPulse when an earlier broker's was due.
	pulseDue    time.Duration
	missedPulse view.Noted
	// firstWaveAt is when a wave last came while no other waited.
	firstWaveAt time.Duration
	// unhurried counts the step's events that no client waits for.
	unhurried int
	// matched is where route gathers a message's receivers.
	matched []*session
}

// New reads the sessions and subscriptions from a ledger that has applied all earlier terms.
func New(saved Saved, program Program, facts Facts) *Broker {
	b := &Broker{
		store: store{saved: saved}, program: program, facts: facts, firstIndex: facts.Index, timersDue: timing.Never, stepDue: timing.Never,
		sessions: map[sessionName]*session{}, users: map[string]*record.BrokerUser{},
		formers: map[sessionName][]*session{}, wills: map[string][]*session{},
	}
	totals := wire.NewReader(b.store.get(totalsTable, ""))
	b.lastID, b.store.bytes = totals.Uint(), totals.Int()
	b.sweep.first = view.Noted{At: totals.Int(), Epoch: totals.Uint()}
	b.level, b.savedBytes, b.cutBytes = b.store.bytes, b.store.bytes, b.store.bytes
	b.firstID = b.lastID
	b.loadListeners()
	b.loadSessions()
	b.loadUnsure()
	b.loadDepartures()
	b.loadPulse()
	return b
}

// Err reports that something stored could not be read. No later step may enter the log.
func (b *Broker) Err() error { return b.store.failure() }

// LastWords returns the one record that may follow an Err. It changes nothing, and only makes a report.
func (b *Broker) LastWords(report string) []byte {
	return (&record.BrokerStep{Stored: b.cutBytes, Reports: []string{report}}).Record()
}

// Due is when Step should next be called, unless a wave comes sooner.
func (b *Broker) Due() time.Duration {
	due := min(b.timersDue, b.stepDue, b.pulseDue, b.sweepDue())
	for _, l := range b.listeners {
		due = min(due, l.due(), b.absenceDue(l), l.poolDue())
	}
	for _, s := range b.outputs {
		if len(s.Port.chunks) > 0 && !s.Port.waits {
			due = min(due, s.Port.retryAt)
		}
	}
	if len(b.ready) > 0 || b.portsHaveWork() {
		return 0
	}
	return due
}

// Proposal is a step that is ready for the log.
type Proposal struct {
	Record []byte
	// Saved must be called once the record is.
	Saved func()
	// AwaitsProgram is set if the step gives the program work, whose results may be worth the same commit.
	AwaitsProgram bool
	// Feeds counts those of the record. Each may become a chunk, which takes far more memory than a small message.
	Feeds int

	broker *Broker
	news   []news
}

// Foretell sends one stream its part of the step before that is saved. The stream must keep it from its listener until then.
func (p *Proposal) Foretell(to Stream) {
	for _, n := range p.news {
		if n.stream == to && n.batches <= n.listener.told+1 && !to.Full() { // all of it or none, since Resume sends only what is saved
			p.broker.tell(n)
		}
	}
}

// DeliversTo reports whether the step has a message for a client at the end of a stream.
func (p *Proposal) DeliversTo(to Stream) bool {
	return slices.ContainsFunc(p.news, func(n news) bool { return n.stream == to && n.delivers })
}

// Step does a bounded amount of work. It returns nil unless something must be saved now.
func (b *Broker) Step(facts Facts) *Proposal {
	if b.facts.View.Held && !facts.View.Held {
		b.wakeEach(func(s *session) bool { return s.Held })
	}
	if b.facts, b.measured, b.equalPart = facts, false, 0; !facts.Full {
		b.level, b.hops = b.store.bytes, nil
	}
	if !b.isShort() {
		b.lastEqualPart = 0
	}
	b.followProgram()
	b.keepPulse()
	b.reportMoves()
	b.forgetAbsentListeners()
	b.noteAbsences()
	b.fireTimers()
	b.endRests()
	b.sweepRetained()
	b.store.effort = 0
	b.takeEvents()
	b.tendPools()
	b.store.effort = 0
	b.tendPorts()
	b.store.effort = 0
	b.feedInputs()
	b.store.effort = 0
	for len(b.ready) > 0 && !b.tired() {
		s := b.ready[0]
		b.ready[0], b.ready, s.isReady = nil, b.ready[1:], false
		b.tend(s)
	}
	if facts.Now < b.stepDue || b.Err() != nil {
		return nil
	}
	return b.cut()
}

// tired reports whether this part of the step has done its share of work.
func (b *Broker) tired() bool { return b.store.effort >= b.mostEffort() }

func (b *Broker) mostEffort() int { return min(cmp.Or(b.facts.Credit, stepEffort), stepEffort) }

// hurry has the step go to the log at the end of this turn.
func (b *Broker) hurry() { b.stepDue = 0 }

// linger lets an event that nobody waits for share the commit of a later one.
func (b *Broker) linger() {
	b.stepDue = min(b.stepDue, b.facts.Now+lingerTime)
	if b.unhurried++; b.unhurried >= lingerEvents {
		b.hurry()
	}
}

func (b *Broker) cut() *Proposal {
	b.noteTurns()
	for _, s := range b.changed {
		b.storeSession(s)
		b.startPulse(s)
	}
	b.forgetDepartures()
	news := make([]news, len(b.listeners))
	for i, l := range b.listeners {
		news[i] = b.storeListener(l)
	}
	totals := wire.AppendInt(wire.AppendInt(wire.AppendUints(make([]byte, 0, 40), b.lastID), b.store.bytes), b.sweep.first.At)
	b.store.note(totalsTable, "", wire.AppendUints(totals, b.sweep.first.Epoch))
	stored, moved := b.store.bytes, b.movedNow
	b.cutBytes = stored
	writes, keys := b.store.cut()
	step := record.BrokerStep{Stored: b.store.bytes, Writes: writes, Reports: b.reports, Missed: b.missed, Unsure: b.unsure, Quoting: b.quoting}
	b.changed, b.reports, b.missed, b.unsure, b.quoting, b.stepDue, b.unhurried, b.movedNow = nil, nil, nil, nil, nil, timing.Never, 0, 0
	defer wire.GiveBack(writes)
	defer wire.GiveBack(b.cutPorts(&step))
	awaits := len(step.Feeds) > 0 && len(step.Takes) == 0
	return &Proposal{broker: b, news: news, Record: step.Record(), AwaitsProgram: awaits, Feeds: len(step.Feeds), Saved: func() {
		for _, n := range news {
			b.tell(n)
		}
		b.store.settle(keys)
		b.savedBytes, b.moved = stored, b.moved-moved
	}}
}

func (b *Broker) newID() uint64 {
	b.lastID++
	return b.lastID
}

// handle takes one event, which has taken so long from its host. Only a session's present connection speaks for it, which fences every earlier one.
func (b *Broker) handle(l *listener, e brokerlink.Event, onItsWay time.Duration) {
	b.store.effort += brokerlink.Weight(len(e.Body))
	if e.IsAwaited() {
		b.hurry()
	} else {
		b.linger()
	}
	s := l.sessions[e.Conn]
	plain, wait := e.Unaged()
	if e.Kind != brokerlink.Close { // Unlike a Quit, that does not say when its client last spoke.
		b.heard, b.heardAfter = s, wait+onItsWay.Truncate(time.Millisecond)
	}
	if plain.Kind == brokerlink.Close {
		e = plain
	}
	switch {
	case s == nil && e.Kind == brokerlink.Connect:
		b.connect(l, e)
	case s == nil:
	case s.Former != nil:
		b.hearFormer(s, e)
	case !b.admits(&s.Hello):
		b.expel(s, brokerlink.NotAuthorized)
	case !b.handleFor(s, e):
		b.expel(s, brokerlink.Malformed)
	}
	b.heard = nil
}

// handleFor reports whether the event made sense.
func (b *Broker) handleFor(s *session, e brokerlink.Event) bool {
	b.noteAlive(s, e.Kind)
	b.noteReply(s, e)
	switch e.Kind {
	case brokerlink.Close:
		return b.farewell(s, e)
	case brokerlink.Subscribe:
		defer b.rouseGroups(s)
		return b.eachFilter(s, e, brokerlink.SubAck, b.afresh(b.subscribe))
	case brokerlink.Unsubscribe:
		return b.eachFilter(s, e, brokerlink.UnsubAck, b.afresh(b.unsubscribe))
	case brokerlink.Publish, brokerlink.Late:
		return b.takePublish(s, e)
	case brokerlink.Belated:
		return b.dropsBelated(s, e) || b.takePublish(s, e)
	case brokerlink.Duplicate:
		s.duplicate = e.Packet
		b.touch(s) // An election may come before the message.
	case brokerlink.Seed:
		return b.seed(s, e)
	case brokerlink.Release:
		b.takeRelease(s, e.Packet)
	case brokerlink.Receive:
		b.takeReceipt(s, e.Packet)
	case brokerlink.Skip:
		b.skip(s, e.Packet)
	case brokerlink.Lapsed:
		return b.takeLapse(s, e)
	case brokerlink.Complete:
		b.complete(s, e.Packet)
	case brokerlink.Ping:
		b.catchUp(s) // Some clients take the answer for the end of what had waited.
		b.reply(s, brokerlink.PingResp, 0)
	case brokerlink.Written:
		r := wire.NewReader(e.Body)
		weight := r.Small()
		if b.repay(s, weight); weight > 0 { // Otherwise it is still in the middle of a large one.
			s.widen()
		}
		b.wakeIfOwed(s)
	default:
		return false
	}
	return true
}
