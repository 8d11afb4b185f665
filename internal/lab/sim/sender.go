package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// senderWindow bounds a sender's undecided batches. Further values gather in the last.
const senderWindow = 4

// sender is a client that sends to one input, and tries again through other hosts.
type sender struct {
	client
	input  string
	inbox  *component.Type
	record *history.Sender
	id     uint64
	// last is the number of its newest value.
	last int64
	open []*batch
	// moved is when the sender last made progress or changed hosts.
	moved time.Duration
}

type batch struct {
	body.Batch
	attempts int
	// via is where the latest attempt went, while it is unanswered.
	via *process
}

func (w *world) startSender(input string, pinned *machine) {
	via := ""
	if pinned != nil {
		via = pinned.name
	}
	s := &sender{client: client{world: w, pinned: pinned}, input: input, inbox: w.instance(input).Inbox, record: w.checker.Sender(input, via)}
	w.senders = append(w.senders, s)
	w.command(ledger.Command{OpenSender: &ledger.OpenSender{Input: input, Nonce: w.random.Uint64()}}, func(result ledger.Result) {
		s.id = result.Sender.ID
		w.every(w.pace, s.tick)
	})
}

func (s *sender) tick() {
	if len(s.open) > 0 && s.now-s.moved > s.patience() || s.lost() {
		s.moveOn()
		s.moved = s.now
	}
	s.produce()
}

// produce adds a few values, unless the run is draining, and sends whatever is not on its way.
func (s *sender) produce() {
	if s.id == 0 {
		return
	}
	for range pick(&s.timeline, 1, 1, 1, 2, 5) {
		if !s.draining {
			s.add()
		}
	}
	s.flush()
}

func (s *sender) add() {
	if len(s.open) == 0 {
		s.moved = s.now
	}
	v := s.record.Next(s.now)
	data, err := s.inbox.FromJSON(nil, v.AppendJSON(nil))
	s.must(err)
	if s.last = v.N; !s.fitsLastBatch(data) {
		s.open = append(s.open, &batch{Batch: body.Batch{Sender: s.id, Type: s.inbox.String(), First: uint64(v.N)}})
	}
	last := s.open[len(s.open)-1]
	last.Count, last.Values = last.Count+1, wire.AppendBytes(last.Values, data)
}

func (s *sender) fitsLastBatch(data []byte) bool {
	if len(s.open) == 0 {
		return false
	}
	last := s.open[len(s.open)-1]
	return last.attempts == 0 && (s.batchBytes == 0 || len(last.Values)+len(data) <= s.batchBytes)
}

func (s *sender) flush() {
	for _, b := range s.open[:min(len(s.open), senderWindow)] {
		if s.via != nil && b.via != s.via {
			s.attempt(b, s.via)
			if other := s.anyHost(); s.pinned == nil && other != nil && s.oneIn(s.doubleSends) {
				s.attempt(b, other)
				b.via = s.via
			}
		}
	}
}

func (s *sender) attempt(b *batch, via *process) {
	attempt := b.Batch
	attempt.Retry = b.attempts > 0
	if i := slices.Index(s.open, b); i > 0 {
		attempt.After = s.open[i-1].First + uint64(s.open[i-1].Count) - 1
	}
	b.attempts, b.via = b.attempts+1, via
	via.do(func() {
		via.member.Send(attempt, func(receipt body.Receipt) { s.received(b, via, receipt) })
	})
}

// undecided is the credit that its open batches take.
func (s *sender) undecided() (weight int) {
	for _, b := range s.open {
		weight += credit.Weight(b.Count, len(b.Values))
	}
	return weight
}

func (s *sender) received(b *batch, via *process, receipt body.Receipt) {
	first, last := int64(b.First), int64(b.First)+int64(b.Count)-1
	s.trace(via.name, "answers", s.record, first, last, receipt.Err, receipt.Lost)
	if receipt.Err != nil && (receipt.Err.Code == body.Busy || receipt.Err.Code == body.Overloaded) {
		s.refusals, s.refusal = s.refusals+1, receipt.Err.Reason
	}
	if receipt.Credit > 0 && receipt.Credit < s.undecided() {
		s.shed++
	}
	switch err := receipt.Err; {
	case len(receipt.Lost) > 0:
		s.fail("%v of %v were overtaken, though they were never given up", receipt.Lost, s.record)
	case err == nil:
		s.record.Told(first, last, history.Saved)
		s.moved = s.now
	case err.Code == body.Rejected || err.Code == body.Closed:
		s.fail("%s turned %v away: %v", via.name, s.record, err)
	case b.attempts == 1 && !err.Unsure && s.oneIn(2):
		s.record.Told(first, last, history.Refused)
	default:
		if b.via == via {
			b.via = nil
		}
		return
	}
	s.open = slices.DeleteFunc(s.open, func(other *batch) bool { return other == b })
	if receipt.Err == nil && len(s.open) > 0 {
		s.after(0, s.flush)
	}
}
