package sim

import (
	"cmp"
	"reflect"
	"time"

	"github.com/hearthnet/bodyline/internal/client/pipeline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// sender runs the client's own pipeline for one input, through one host after another.
type sender struct {
	client
	input  string
	record *history.Sender
	// pipeline is nil until the log has opened the sender.
	pipeline *pipeline.Pipeline
	// last is the number of its newest value, and told that of the newest with an outcome.
	last, told int64
	// link counts connections, so that what an abandoned one answers is ignored.
	link int
	// gaveUp is set from when its host answers Unavailable until it has one with a majority.
	gaveUp  *body.Error
	tending bool
	// pacing is heeded by every other sender. The rest ignore what their hosts ask.
	pacing credit.Pacing
	heeds  bool
	// rests counts the receipts that asked for one.
	rests int
	// moved is when the sender last made progress or changed hosts.
	moved time.Duration
	// producedAt is when it last made a value of the ordinary load.
	producedAt time.Duration
}

func (w *world) startSender(input string, pinned *machine) {
	via := ""
	if pinned != nil {
		via = pinned.name
	}
	s := &sender{client: client{world: w, pinned: pinned}, input: input, heeds: len(w.senders)%2 == 0, record: w.checker.Sender(input, via)}
	w.senders = append(w.senders, s)
	w.command(record.Command{OpenSender: &record.OpenSender{Input: input, Nonce: w.random.Uint64()}}, func(result record.Result) {
		s.pipeline = pipeline.New(pipeline.Options{
			Input: input, Timeout: pick(&w.timeline, 10*time.Second, time.Hour, time.Hour), Window: 1 << 30,
			BatchBytes: cmp.Or(w.batchBytes, protocol.MaxBatchBytes), RefuseWhenFull: w.oneIn(2), Now: func() time.Duration { return w.now },
		}, *result.Sender, w.instance(input).Inbox, 0)
		w.every(w.pace, s.tick)
	})
}

func (s *sender) tick() {
	if s.stranded() {
		s.relink()
	}
	if s.via != nil && s.via.member.Status().Majority {
		s.gaveUp = nil
	}
	s.produce()
}

// stranded reports whether the client would look for another host. It stays with one that is only slow.
func (s *sender) stranded() bool {
	if s.lost() || s.gaveUp != nil {
		return true
	}
	return s.told < s.last && s.now-s.moved > s.patience() && (s.via.paused || !s.via.member.Status().Majority)
}

func (s *sender) relink() {
	s.moveOn()
	s.detach()
	s.moved = s.now
}

func (s *sender) detach() {
	s.link++
	s.pipeline.Detach()
}

// produce adds a few values, unless the run is draining, and sends whatever is due.
func (s *sender) produce() {
	if s.pipeline == nil {
		return
	}
	s.requireRelief()
	for range pick(&s.timeline, 1, 1, 1, 2, 5) {
		if !s.draining && !s.outruns() {
			s.add()
			s.producedAt = s.now
		}
	}
	s.flush()
}

// add offers a value, unless the window is full.
func (s *sender) add() {
	if s.pipeline.Empty() {
		s.moved = s.now
	} else if s.pipeline.Full() {
		return
	}
	v := s.record.Next(s.now)
	data, err := s.pipeline.Type().FromGo(nil, reflect.ValueOf(v))
	s.must(err)
	s.secrets.plant("a value", []byte(v.Pad[:min(len(v.Pad), 8)]))
	s.last = v.N
	s.pipeline.Add(data, nil, nil)
}

func (s *sender) flush() {
	if s.via != nil && s.gaveUp == nil && s.pipeline.Due() && s.now >= s.pacing.NextWave(false) {
		s.pipeline.Fresh = s.pacing.Fresh()
		// A client that leaves a host just after writing has two attempts under way at once.
		if other := s.anyHost(); s.pinned == nil && other != nil && !s.pipeline.Flying() && s.last-s.told < 16 && s.oneIn(s.doubleSends) {
			s.pipeline.Transmit(senderLink{s, other})
			s.detach()
		}
		s.pipeline.Transmit(senderLink{s, s.via})
	}
	s.takeOutcomes()
	if !s.tending && !s.pipeline.Empty() {
		s.tending = true
		s.after(pipeline.Tick, func() {
			s.tending = false
			s.pipeline.Tend(s.gaveUp)
			s.flush()
		})
	}
}

func (s *sender) takeOutcomes() {
	for _, run := range s.pipeline.Take(nil) {
		if int64(run.First) != s.told+1 || run.Outcome == pipeline.Lost {
			s.fail("%v was told %+v after value %d, though it sends in order", s.record, run, s.told)
		}
		s.told = int64(run.Last)
		s.record.Told(int64(run.First), s.told, history.Outcome(run.Outcome))
	}
}

// senderLink is a sender's connection to one host.
type senderLink struct {
	*sender
	host *process
}

func (l senderLink) Launch(attempt uint64, batch record.Send, retry bool) {
	link := l.link
	l.pacing.Left(l.now)
	l.host.send(batch, retry, func(receipt body.Receipt) {
		if l.judge(batch, receipt); l.link == link {
			l.cross(func() {
				if l.link == link {
					l.received(attempt, receipt)
				}
			})
		}
	})
}

// cross charges the whole of the client's own round trip to a receipt, which keeps their order.
func (l senderLink) cross(arrive func()) {
	if l.clientTrip == 0 {
		arrive()
	} else {
		l.after(l.clientTrip, arrive)
	}
}

func (l senderLink) Reopen() { l.fail("%v was evicted", l.record) }

// judge checks any receipt, even one that the client no longer waits for.
func (l senderLink) judge(batch record.Send, receipt body.Receipt) {
	first, last := int64(batch.First), int64(batch.First)+int64(batch.Count)-1
	l.trace(l.host.name, "answers", l.record, first, last, receipt.Err, receipt.Lost)
	if waiting := int(l.last - l.told); receipt.Credit.Most > 0 && l.pipeline.Credit() < credit.Weight(waiting, waiting*len(batch.Values)/batch.Count) {
		l.shed++
	}
	switch err := receipt.Err; {
	case err == nil && len(receipt.Lost) == 0:
		l.record.Told(first, last, history.Saved)
	case err == nil:
	case err.Code == body.Busy || err.Code == body.Overloaded:
		l.refusals, l.refusal = l.refusals+1, err.Reason
	case err.Code == body.Rejected || err.Code == body.Closed:
		l.fail("%s turned %v away: %v", l.host.name, l.record, err)
	}
}

func (s *sender) received(attempt uint64, receipt body.Receipt) {
	if receipt.Rest > 0 {
		s.rests++
	}
	if s.heeds {
		if s.via != nil && s.via.condition.Crowded {
			receipt.Rest = max(receipt.Rest, s.pacing.OwnRest(s.clientTrip+time.Duration(receipt.Credit.Quickest)*ms, s.now))
		}
		s.pacing.Answered(receipt.Err == nil, receipt.Rest, s.now)
	}
	if s.pipeline.Answer(attempt, &receipt); receipt.Err == nil {
		s.moved = s.now
	} else if receipt.Err.Code == body.Unavailable {
		s.gaveUp = receipt.Err
	}
	if s.takeOutcomes(); s.pipeline.Due() {
		s.after(0, s.flush)
	}
}
