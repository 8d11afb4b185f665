package client

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// pipeline holds a sender's values from Send to their outcomes. Everything here needs Client.mu.
//
// A batch is refused only while it is not in doubt, that is, while every attempt at it has been
// answered "no effect"; once in doubt, only a receipt decides it. Each batch names the undecided
// value that it follows, so none overtakes another, and those that were turned away go again in order.
type pipeline struct {
	queue []*batch
	// lastBytes is the size of the newest batch, and so a guess at that of the next.
	lastBytes int
	// sent counts the batches at the head of the queue that transmit has dealt with.
	sent int
	// flying counts the batches that await a receipt.
	flying int
	// rewind is set when a batch before sent must go again. That waits until none is flying.
	rewind bool
	credit allowance
	// notBefore delays the next attempt, and asking is set while a call is out.
	notBefore time.Time
	asking    bool
}

// batch is consecutive values that are sent and decided together.
type batch struct {
	sender *Sender
	first  uint64
	count  int
	typ    *value.Type
	values []byte
	weight int
	// cost is the credit that it takes.
	cost     int
	deadline time.Time
	// sealed batches take no more values.
	sealed bool
	// attempt is the id of the frame that awaits a receipt, or 0; under is the sender id last used.
	attempt, under uint64
	doubt          bool
	// obstacle is why the last attempt failed.
	obstacle string

	done    bool
	verdict verdict
}

// verdict decides a batch: all alike if fate is set, and otherwise as the log says.
type verdict struct {
	fate   Fate
	reason string

	epoch     uint64
	lost      []ledger.Range
	forgotten uint64
}

func (v *verdict) on(n uint64) Outcome {
	switch {
	case v.fate != "":
		return Outcome{N: n, Outcome: v.fate, Reason: v.reason}
	case slices.ContainsFunc(v.lost, func(r ledger.Range) bool { return r.First <= n && n <= r.Last }):
		return Outcome{N: n, Outcome: Lost, Epoch: v.epoch, Reason: "a later value of this sender was saved first"}
	case n <= v.forgotten:
		return Outcome{N: n, Outcome: Unknown, Reason: "the Body no longer remembers whether it was saved or lost"}
	}
	return Outcome{N: n, Outcome: Saved, Epoch: v.epoch}
}

func (s *Sender) tail() *batch {
	if len(s.queue) == 0 {
		return nil
	}
	return s.queue[len(s.queue)-1]
}

func (s *Sender) push(b *batch) *batch {
	b.sender, b.weight = s, batchWeight
	s.weight += batchWeight
	s.queue = append(s.queue, b)
	return b
}

func (s *Sender) enqueue(n uint64, typ *value.Type, encoded []byte) {
	b := s.tail()
	if b == nil || b.sealed || b.typ != typ || len(b.values)+binary.MaxVarintLen32+len(encoded) > protocol.MaxBatchBytes || s.credit.fills(b.cost) {
		b = s.push(&batch{first: n, typ: typ, deadline: time.Now().Add(s.options.Timeout)})
		b.values = make([]byte, 0, min(s.lastBytes+s.lastBytes/4, protocol.MaxBatchBytes))
	}
	before := len(b.values)
	b.values = wire.AppendBytes(b.values, encoded)
	b.count, s.lastBytes = b.count+1, len(b.values)
	b.weight += len(b.values) - before
	s.weight += len(b.values) - before
	cost := credit.Weight(b.count, len(b.values))
	b.cost, s.credit.undecided = cost, s.credit.undecided+cost-b.cost
	s.client.schedule(s)
}

func (s *Sender) enqueueDecided(first, count uint64, v verdict) {
	if count == 0 {
		return
	}
	b := s.tail()
	if b == nil || !b.done || b.typ != nil || b.verdict.fate != v.fate || b.verdict.reason != v.reason {
		b = s.push(&batch{first: first, sealed: true, done: true, verdict: v})
	}
	b.count += int(count)
	if b == s.queue[0] {
		s.client.chores.raise()
	}
}

// takeDecided moves the decided batches at the head of the queue to taken.
func (s *Sender) takeDecided(taken []*batch) []*batch {
	n := 0
	for n < len(s.queue) && s.queue[n].done {
		n++
	}
	taken = append(taken, s.queue[:n]...)
	clear(s.queue[:n])
	if n == len(s.queue) {
		s.queue = s.queue[:0]
	} else {
		s.queue = s.queue[n:]
	}
	s.sent = max(s.sent-n, 0)
	return taken
}

func (s *Sender) transmit(l *link) {
	if s.ended != nil || s.asking || !s.notBefore.IsZero() || s.rewind && s.flying > 0 {
		return
	}
	if s.rewind {
		s.rewind, s.sent = false, 0
	}
	if s.id == 0 {
		s.reopen(l)
		return
	}
	for ; s.sent < len(s.queue); s.sent++ {
		switch b := s.queue[s.sent]; {
		case b.done:
		case b.doubt && b.under != s.id:
			// Under another id it could be saved twice.
			s.giveUp(b, "the Body no longer knows this sender")
		case b.typ != s.typ:
			s.giveUp(b, "a deploy changed the type of "+s.input)
		case s.credit.spent():
			return
		case !b.doubt && time.Until(b.deadline) < s.options.Timeout/4:
			// It would be left in doubt, where now it can be refused.
			s.giveUp(b, s.overdue(b))
		default:
			s.launch(l, b)
		}
	}
}

func (s *Sender) launch(l *link, b *batch) {
	b.sealed, b.attempt, b.under = true, l.nextID(), s.id
	s.flying++
	s.credit.flying += b.cost
	l.batches[b.attempt] = b
	l.out.Batch(b.attempt, body.Batch{
		Sender: s.id, Type: b.typ.String(), After: s.lastUndecided(), First: b.first, Count: b.count, Values: b.values, Retry: b.doubt,
	})
}

// lastUndecided is the last value that has been sent and may yet be saved, or 0.
func (s *Sender) lastUndecided() uint64 {
	for _, b := range slices.Backward(s.queue[:s.sent]) {
		if !b.done {
			return b.first + uint64(b.count) - 1
		}
	}
	return 0
}

// reopen holds back the values while it gets a new id, and with it the input's present type.
func (s *Sender) reopen(l *link) {
	s.asking = true
	l.call(s.opening(), func(reply protocol.Reply) {
		s.asking = false
		switch {
		case reply.Err == nil:
			if err := s.opened(reply); err != nil {
				s.end(verdict{fate: Refused, reason: err.Error()})
			}
		case reply.Err.Code == body.Busy:
			s.pause(reply.Err)
		case reply.Err.Code != body.Unavailable:
			s.end(verdict{fate: Refused, reason: reply.Err.Reason})
		}
		s.client.schedule(s)
	})
}

func (s *Sender) pause(refusal *protocol.Error) {
	s.notBefore = time.Now().Add(cmp.Or(refusal.RetryAfter, tick/2))
}

// answer takes the receipt for an attempt.
func (s *Sender) answer(b *batch, receipt body.Receipt) {
	s.land(b)
	if err := receipt.Err; err == nil {
		s.decide(b, verdict{epoch: receipt.Epoch, lost: receipt.Lost, forgotten: receipt.Forgotten})
	} else {
		s.failed(b, err)
	}
	if s.credit.grant(receipt.Credit, time.Now()); s.rewind || s.sent < len(s.queue) {
		s.client.schedule(s)
	}
}

func (s *Sender) failed(b *batch, err *protocol.Error) {
	if err.Code != body.Early || b.obstacle == "" {
		b.obstacle = err.Reason
	}
	b.doubt = b.doubt || err.Unsure
	switch {
	case err.Code == body.Unavailable || err.Code == body.Early:
		s.rewind = true
	case b.doubt && (err.Code == body.Busy || err.Code == body.Overloaded), err.Code == body.Overloaded && !s.options.RefuseWhenFull:
		s.rewind = true
		s.pause(err)
	case err.Code == body.Closed && s.options.Name != "":
		// Whoever has the name now may be sending these same values.
		s.end(verdict{fate: Unknown, reason: err.Reason})
	case err.Code == body.Closed:
		s.id, s.rewind = 0, true
	default:
		s.giveUp(b, err.Reason)
	}
}

// land notes that a batch's attempt is over.
func (s *Sender) land(b *batch) {
	b.attempt = 0
	s.flying--
	s.credit.flying -= b.cost
}

// abandon stops waiting for the receipt of a batch that is flying.
func (s *Sender) abandon(b *batch) {
	if b.attempt == 0 {
		return
	}
	if l := s.client.link; l != nil {
		delete(l.batches, b.attempt)
	}
	s.land(b)
	b.doubt = true
}

func (s *Sender) decide(b *batch, v verdict) {
	if b.done {
		return
	}
	b.done, b.sealed, b.verdict, b.values = true, true, v, nil
	s.credit.undecided -= b.cost
}

// giveUp decides a batch without a receipt.
func (s *Sender) giveUp(b *batch, reason string) {
	s.abandon(b)
	if b.doubt {
		s.decide(b, verdict{fate: Unknown, reason: reason})
	} else {
		s.decide(b, verdict{fate: Refused, reason: reason})
	}
}

// end gives up on every value, and gives later ones the verdict v.
func (s *Sender) end(v verdict) {
	if s.ended != nil {
		return
	}
	s.ended = &v
	s.releaseUnchecked()
	for _, b := range s.queue {
		if v.fate == Unknown && !b.done {
			b.doubt = true
		}
		s.giveUp(b, v.reason)
	}
	s.client.chores.raise()
}

func (s *Sender) detach() {
	for _, b := range s.queue {
		s.abandon(b)
	}
	s.rewind = true
}

func (s *Sender) tend(now time.Time) bool {
	refusal := s.client.refusal
	if refusal == ErrClosed {
		s.end(verdict{fate: Refused, reason: refusal.Reason})
	}
	s.releaseIfStill(now)
	for _, b := range s.queue {
		b.sealed = true
		switch {
		case b.done:
		case refusal != nil && refusal.Code != body.Unavailable:
			s.giveUp(b, refusal.Reason)
		case refusal != nil && !b.doubt && b.attempt == 0:
			s.giveUp(b, refusal.Reason)
		case now.After(b.deadline):
			s.giveUp(b, s.overdue(b))
		}
	}
	if now.After(s.notBefore) {
		s.notBefore = time.Time{}
	}
	if s.sent < len(s.queue) || s.rewind && len(s.queue) > 0 {
		s.client.schedule(s)
	}
	return len(s.queue) > 0 || s.held > 0 || !s.notBefore.IsZero()
}

func (s *Sender) overdue(b *batch) string {
	reason := fmt.Sprintf("no answer within %v", s.options.Timeout)
	if refusal := s.client.refusal; refusal != nil {
		return reason + ": " + refusal.Reason
	}
	if b.obstacle != "" {
		return reason + ": " + b.obstacle
	}
	return reason
}
