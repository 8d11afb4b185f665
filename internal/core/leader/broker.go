package leader

import (
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/limits"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// runningBroker starts the MQTT broker at its first use, so that a Body without one pays nothing for it.
func (l *Leader) runningBroker() *broker.Broker {
	if l.broker == nil {
		l.brokerCredit.window.Narrow() // The term's first plan goes behind its first steps.
		l.broker = broker.New(l.saved, brokerProgram{l}, l.brokerFacts())
		l.storage.Broker = limits.Broker{Loops: l.broker.Loops, CeilingTimes: broker.CeilingTimes}
	}
	return l.broker
}

func (l *Leader) brokerFacts() broker.Facts {
	now := l.clock.BodyTime(l.speculative)
	stamp := now
	if l.entry.size > 0 {
		stamp = l.speculative.Time
	}
	proposed := max(l.saved.Index, l.member.Replica.Last().Index) + uint64(len(l.waiters)) // Each unsaved entry has a waiter.
	return broker.Facts{
		Now: l.member.Now, Time: now, Stamp: l.speculative.LastTurn.After(stamp), View: l.speculative.View,
		Index: l.saved.Index, Full: l.storage.Full(), ErrorsCrowded: l.storage.ErrorsCrowded(), Credit: l.brokerCredit.window.Size(),
		Proposed: brokerlink.Place{Term: l.term, Index: proposed}, DownFrom: l.speculative.DownFrom(), Moment: l.moment(),
	}
}

func (l *Leader) takeBrokerWave(from *streamServer, listener uint64, wave []byte) bool {
	return l.runningBroker().Take(from, listener, wave, l.member.Now, l.moment())
}

func (l *Leader) moment() brokerlink.Moment {
	return brokerlink.Moment{Term: l.clock.Term(), At: l.clock.Steady(l.member.Now)}
}

// pollBroker lets the broker take one step, unless the holders' disks are behind, or an outage has yet to be recorded.
func (l *Leader) pollBroker() {
	if l.broker == nil && !l.saved.HasBrokerState() && !l.speculative.Graph.UsesBroker || l.brokerFailed {
		return
	}
	m, b := l.member, l.runningBroker()
	if err := b.Err(); err != nil {
		l.stopBroker(err)
		return
	}
	if l.clock.Unrecorded(l.speculative) || !m.Due(b.Due()) || !l.brokerHasCredit() {
		return
	}
	if l.unsavedBytes >= m.Condition.Memory.Of(m.Tuning.UnsavedBytes) || m.Replica.Congested() {
		m.WakeAt(m.Now + timing.RideTime) // The room may come later in this round, when nothing else would ask for another.
		return
	}
	if !l.brokerGathers() && !l.brokerAnswersFirst() {
		l.stepBroker()
	}
}

// quickCommit is the longest that commits may take at best, for a wait on the leader's write to cost no time that anyone could notice.
const quickCommit = 1500 * time.Microsecond

// brokerGathers reports whether a small step should wait for another listener's wave, or for the write that is under way.
// Its entry could not reach the disks before that ends, and what comes meanwhile then shares its cost. See journal/commit-cost.md.
func (l *Leader) brokerGathers() bool {
	if l.entry.size > 0 || !l.broker.HasFewEvents() {
		return false
	}
	until := l.broker.AwaitsWaveUntil()
	if began, writing := l.member.Replica.WritingSince(); writing && l.quickest != 0 && l.quickest <= quickCommit {
		until = max(until, began+timing.RideTime)
	}
	return !l.member.Due(until)
}

// brokerAnswersFirst reports whether a step should be left to the next round, because this one has batches for listeners.
// They leave only when the round ends, and their clients would wait for the whole step and for the program. See journal/wake-ups.md.
func (l *Leader) brokerAnswersFirst() bool {
	if l.entry.size > 0 {
		return false
	}
	if l.foretell(); l.answering {
		l.member.WakeAt(l.member.Now)
	}
	return l.answering
}

// forgetSessions saves the end of some sessions ahead of the command that asks for it, so that its answer covers that too.
func (l *Leader) forgetSessions(command *record.Command) {
	if command.BrokerAccess == nil || len(command.BrokerAccess.Forget) == 0 || l.brokerFailed {
		return
	}
	for _, s := range command.BrokerAccess.Forget {
		l.runningBroker().Forget(s.User, s.Client)
	}
	l.stepBroker()
}

func (l *Leader) queuedForInputs() preview.Queued {
	if !l.speculative.Graph.UsesBroker {
		return nil
	}
	return l.runningBroker().QueuedForInputs()
}

// enteredThrough is the time up to which all values have entered the program, apart from the broker's queues.
func (l *Leader) enteredThrough() int64 {
	return l.speculative.LastTurn.Through(l.clock.BodyTime(l.speculative))
}

// awaitMessages returns a time up to which those queues have nothing for a component.
func (l *Leader) awaitMessages(c int) int64 {
	if l.speculative.View.Held {
		return l.awaitHeldMessages(c)
	}
	return min(l.enteredThrough(), l.runningBroker().FedThrough(c))
}

// awaitHeldMessages has the broker of a held Body let in the messages that must go before a component's next value or timer.
func (l *Leader) awaitHeldMessages(c int) (through int64) {
	log, b, now := l.speculative, l.runningBroker(), l.clock.BodyTime(l.speculative)
	if through = b.HeldThrough(c); through >= now {
		return now
	}
	next, node := int64(0), log.Graph.Nodes[c]
	for edge := node.In; edge < node.In+node.Ins; edge++ {
		if origin, waits := log.Waiting(edge); waits {
			next = max(next, origin.Time)
		}
	}
	if due, has := log.FirstDue(c); has && due <= now {
		next = now
	} else if next == 0 { // The log does not show what it waits with, such as a deploy's present value. It must still get its turn.
		next = now - int64(stall.StaleAfter)
	}
	b.Admit(min(next, now))
	l.member.WakeAt(b.Due())
	return through
}

func (l *Leader) stepBroker() {
	m, b := l.member, l.broker
	l.keepStampFresh(nil)
	step := b.Step(l.brokerFacts())
	if err := b.Err(); err != nil {
		l.stopBroker(err)
		return
	}
	if m.WakeAt(b.Due()); step == nil {
		return
	}
	if _, rejection := l.append(step.Record, waiter{then: l.brokerStepSaved}); rejection != nil {
		l.fail(rejection.Reason)
		return
	}
	l.noteBrokerStep(step)
	if step.AwaitsProgram { // The entry stays open for the runners' steps, as it does after a send.
		l.flowing, l.flowedAt = true, m.Now
	} else {
		l.awaited = true
	}
}

// stopBroker follows a failure to read the broker's state. The replica deals with a failing disk. Anything else may be the same on every
// holder, so it must neither stop the program nor cost a copy. See journal/bugs/broker-fails-unnoticed.md.
func (l *Leader) stopBroker(err error) {
	l.member.Env.Log("the MQTT broker has stopped", "reason", err.Error())
	l.brokerFailed, l.awaited = true, true
	report := fmt.Sprintf("%s (%v); if another holder can, remove this one and join it again from an empty folder", l.brokerFault(), err)
	if _, rejection := l.append(l.broker.LastWords(report), waiter{then: func(record.Result) { l.brokerReported = true }}); rejection != nil {
		l.fail(rejection.Reason)
	}
}

func (l *Leader) brokerFault() string {
	name := "the leader"
	if self := l.saved.View.Member(l.member.Self.Member); self != nil {
		name = self.Name
	}
	return name + " cannot read the broker's state"
}

// End lets go of what the leader holds of its member's.
func (l *Leader) End() {
	if l.broker != nil {
		l.broker.Close()
	}
}

// brokerProgram implements broker.Program.
type brokerProgram struct{ *Leader }

func (l brokerProgram) Metadata() *judge.Metadata { return &l.speculative.Metadata }

func (l brokerProgram) Takes(c int) bool {
	return !l.speculative.View.Held && l.storage.Blocked[l.speculative.Graph.Components[c].Name] == ""
}

func (l brokerProgram) Fills(c int) bool {
	return l.storage.Blamed[l.speculative.Graph.Components[c].Name]
}

func (l brokerProgram) Behind(c int) bool {
	return l.paths.Slowed(&l.speculative.Metadata, c, math.MaxInt32) != ""
}

func (l brokerProgram) Lagging() bool { return l.pace.Lagging() }

func (l brokerProgram) Storage() (stored, room int64) {
	return l.saved.StoredBytes() - l.saved.Backlog(graph.ErrorStream), l.storage.LimitNow(l.saved.View)
}

func (l brokerProgram) Readable(outbox int) bool {
	return l.speculative.Graph.Hash == l.saved.Graph.Hash && l.speculative.Flows[outbox].ID == l.saved.Flows[outbox].ID
}

func (l brokerProgram) Read(outbox int, seq uint64, maxBytes int) []record.Chunk {
	return l.speculative.Read(outbox, seq, maxBytes, nil)
}

func (l brokerProgram) Underway(c int) iter.Seq2[int, record.Origin] {
	return l.stops().Underway(l.speculative, c)
}

func (l brokerProgram) NewQueue(r unpack.Reader) *unpack.Queue { return l.member.Unpack.NewQueue(r) }

// noteBrokerUser follows a command that is saved.
func (l *Leader) noteBrokerUser(command *record.Command) {
	access := command.BrokerAccess
	if l.broker != nil && (access != nil && len(access.Put)+len(access.Remove) > 0 || command.Settings != nil || command.End != nil || command.Retire != nil) {
		l.broker.UsersChanged()
		l.member.WakeAt(l.broker.Due())
	}
}

// PutBatch implements broker.Stream.
func (link *streamServer) PutBatch(listener uint64, batch []byte) {
	if link.foretelling != 0 {
		link.PutUints(msg.DownForetold, link.foretelling, link.Peer.ReplicaID)
		link.foretold = link.foretelling
	}
	link.PutBroker(listener, batch)
	link.leader.answering = true
}

// Full implements broker.Stream.
func (link *streamServer) Full() bool { return link.BrokerRoom() <= 0 }

// Member implements broker.Stream.
func (link *streamServer) Member() view.MemberID { return link.host.Member }
