package body

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// Without a leader, the gateway holds work for electionPatience if a majority is in touch.
	// Otherwise it gives up after minorityPatience, or startPatience while links are coming up.
	electionPatience = 4 * time.Second
	minorityPatience = 250 * time.Millisecond
	startPatience    = 1500 * time.Millisecond

	// maxOperationBytes keeps an operation within one message or one parcel.
	maxOperationBytes = 32 << 20
	// Sends are refused while the gateway holds heldRooms times the leader's room for unsaved records.
	heldRooms = 8
)

// gateway is the one layer that retries: it repeats unanswered operations, in order, on each new line.
type gateway struct {
	member *Member
	lastID uint64
	queued []*operation
	sent   map[uint64]*operation
	// sentBytes is the size of the sent operations without their bulk, and heldBytes the weight of all.
	sentBytes, heldBytes int
	// large holds the senders that have large sends unanswered.
	large map[uint64]*largeSends

	subscriptions map[uint64]*subscription
	// stirred holds the subscriptions with something to tell the leader.
	stirred []*subscription

	// adrift is when the member last had a leader.
	adrift time.Duration
}

type operation struct {
	id, kind uint64
	payload  []byte
	// A large send's values are in bulk, not payload.
	sender uint64
	bulk   []byte
	parcel uint64
	// unsure is set once an attempt has gone unanswered.
	unsure bool
	done   func(reply)
}

// Submit implements Gateway.
func (m *Member) Submit(command ledger.Command, done func(ledger.Result, *Error)) {
	if command.Continues() {
		command.Nonce = m.draw()
	}
	m.gateway.enqueue(&operation{kind: upSubmit, payload: wire.MustJSON(command)}, func(r reply) { done(r.Result, r.Err) })
}

// Send implements Gateway.
func (m *Member) Send(batch Batch, done func(Receipt)) {
	send := ledger.Send{Sender: batch.Sender, TypeTag: ledger.TypeTag(batch.Type), First: batch.First, Count: batch.Count, Values: batch.Values}
	op := &operation{kind: upSend, sender: batch.Sender}
	if batch.Retry {
		op.kind = upResend
	}
	// Many senders of values of a few pieces each would fill the line as well as one of a larger.
	if len(send.Values) > min(send.Count, largePieces)*m.config.Tuning.PieceBytes {
		op.bulk, send.Values = send.Values, nil
	}
	op.payload = send.Append(make([]byte, 0, 32+len(send.Values)))
	m.gateway.enqueue(op, func(r reply) {
		receipt := *cmp.Or(r.Receipt, &Receipt{})
		receipt.Err = r.Err
		done(receipt)
	})
}

// Ask implements Gateway.
func (m *Member) Ask(question Question, done func(Answer, *Error)) {
	m.gateway.enqueue(&operation{kind: upAsk, payload: wire.MustJSON(question)}, func(r reply) {
		if saved := m.saved(); r.Err != nil && r.Err.Code == Unavailable && saved != nil && !m.stopped {
			r = m.answer(question)
		}
		done(*cmp.Or(r.Answer, &Answer{}), r.Err)
	})
}

func (g *gateway) enqueue(op *operation, done func(reply)) {
	m := g.member
	switch {
	case m.stopped:
		m.env.Post(func() { done(reply{Err: &Error{Code: Unavailable, Reason: "the host stopped"}}) })
	case len(op.payload)+len(op.bulk) > maxOperationBytes:
		reason := fmt.Sprintf("a request has at most %d MiB", maxOperationBytes>>20)
		m.env.Post(func() { done(reply{Err: &Error{Code: Rejected, Reason: reason}}) })
	case op.isSend() && g.heldBytes >= heldRooms*m.config.Tuning.UnsavedBytes:
		m.env.Post(func() {
			done(reply{Err: &Error{Code: Busy, Reason: "overloaded: too much waits on this host for the leader"}})
		})
	default:
		g.lastID, g.heldBytes = g.lastID+1, g.heldBytes+g.weight(op)
		op.id, op.done, g.queued = g.lastID, done, append(g.queued, op)
	}
}

// weight leaves out most of a very large value, which has waited for its turn to come in.
func (g *gateway) weight(op *operation) int {
	return len(op.payload) + min(len(op.bulk), g.member.config.Tuning.largeBytes())
}

func (g *gateway) hasWork() bool {
	return g.member.uplink.line != nil && (len(g.queued) > 0 && g.hasRoom() || len(g.stirred) > 0)
}

// hasRoom keeps many clients together from flooding the link, which would end the epoch.
func (g *gateway) hasRoom() bool { return g.sentBytes < 2*g.member.config.Tuning.UnsavedBytes }

// poll puts queued operations on the line. Without one, it fails them once patience runs out.
func (g *gateway) poll() {
	m := g.member
	line := m.uplink.line
	if line == nil {
		if len(g.queued)+len(g.subscriptions) > 0 && m.due(g.deadline()) {
			g.giveUp(m.whyNoLeader())
		}
		return
	}
	n := 0
	for ; n < len(g.queued) && g.hasRoom(); n++ {
		g.launch(g.queued[n])
	}
	g.queued = slices.Delete(g.queued, 0, n)
	for _, s := range g.stirred {
		s.tell(line)
	}
	clear(g.stirred)
	g.stirred = g.stirred[:0]
}

func (g *gateway) launch(op *operation) {
	if g.mustWait(op) {
		return
	}
	g.sent[op.id], g.sentBytes = op, g.sentBytes+len(op.payload)
	if op.bulk != nil {
		g.offer(op)
	} else {
		g.member.uplink.line.put(op.kind, op.id, op.payload)
	}
}

func (op *operation) isSend() bool { return op.kind == upSend || op.kind == upResend }

func (g *gateway) deadline() time.Duration {
	m := g.member
	switch {
	case m.removed || m.forked:
		return 0
	case m.seated(m.View().Holders):
		return max(g.adrift, m.rollCall.majoritySince, m.lastGreeted()) + electionPatience
	}
	return max(g.adrift+minorityPatience, m.started+startPatience)
}

// lastGreeted is when the newest of the present peers came.
func (m *Member) lastGreeted() (latest time.Duration) {
	for _, p := range m.peers {
		if p.greeted {
			latest = max(latest, p.greetedAt)
		}
	}
	return latest
}

func (g *gateway) answer(id uint64, r reply) bool {
	op := g.sent[id]
	if op != nil {
		delete(g.sent, id)
		g.sentBytes -= len(op.payload)
		g.release(op)
		g.finish(op, r)
	}
	return op != nil
}

func (g *gateway) finish(op *operation, r reply) {
	g.heldBytes -= g.weight(op)
	if r.Err != nil {
		r.Err.Unsure = op.unsure
	}
	op.done(r)
}

// lineLost puts everything unanswered back in the queue.
func (g *gateway) lineLost(welcomed bool) {
	if welcomed {
		g.adrift = g.member.env.Now()
	}
	unanswered := slices.SortedFunc(maps.Values(g.sent), func(a, b *operation) int { return cmp.Compare(a.id, b.id) })
	clear(g.sent)
	g.sentBytes = 0
	for _, op := range unanswered {
		g.release(op)
		op.unsure = op.kind != upAsk
		if op.kind == upSend {
			op.kind = upResend
		}
	}
	g.queued = append(unanswered, g.queued...)
	for _, id := range slices.Sorted(maps.Keys(g.subscriptions)) {
		g.subscriptions[id].open = false
		g.subscriptions[id].stir()
	}
}

func (g *gateway) giveUp(reason string) {
	queued, ids := g.queued, slices.Sorted(maps.Keys(g.subscriptions))
	g.queued, g.stirred = nil, nil
	for _, op := range queued {
		g.finish(op, reply{Err: &Error{Code: Unavailable, Reason: reason}})
	}
	for _, id := range ids {
		g.end(id, &Error{Code: Unavailable, Reason: reason})
	}
	if len(g.queued)+len(g.subscriptions) > 0 {
		g.member.wakeAt(g.member.now + minorityPatience) // the callbacks have asked again
	}
}
