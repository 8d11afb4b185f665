package edge

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

const (
	// batchBytes bounds a batch of readings, unless it has only one.
	batchBytes = 256 << 10
	// A source stops once its host has had no majority for isolation, which is longer than an
	// election and about when a successor starts. The host looks every isolationCheck.
	isolation      = 2 * time.Second
	isolationCheck = 500 * time.Millisecond
	// Readings that the Body has refused for refusalPatience are given up. They have no time of their own, and would enter as new.
	refusalPatience = 2 * time.Second
)

// source drives one tenure of a source. Its readings are numbered from 1.
//
// It has one batch in flight. With two, a refused batch followed by an accepted one would move
// the sender's cursor past readings that are still here, and lose them.
type source struct {
	tenure
	// unsaved holds the readings that follow the first decided ones.
	unsaved []Reading
	decided uint64
	// spared counts those that were not saved, and that the device will give again.
	spared  uint64
	sending lane
	// unanswered is set while an earlier attempt at the first unsaved reading may yet count.
	unanswered bool
	// giveUpAt is 0 until the first unsaved reading is refused. The source has asked to give up those up to givenUp.
	giveUpAt time.Duration
	givenUp  uint64
	// kept has those of them that the device would give again. They get new numbers once the rest are decided.
	kept []Reading
	// refusals counts the attempts that a limit has refused. The device reads it, off the loop.
	refusals atomic.Uint64

	starting lane
	exclusion
	// stopDevice is set from when the device starts until its feed ends.
	stopDevice func()
	started    time.Duration
	stopping   bool
	// exhausted is set once the device has said that it has nothing more to give.
	exhausted bool
	// failure is why the device ended after it had run for ran. To withdraw ends the tenure, so
	// that waits until its last readings are saved.
	failure error
	ran     time.Duration

	watching bool
	inTouch  time.Duration
	reported bool
}

func (s *source) advance() {
	if s.edges.stopped {
		return
	}
	if failure := s.failure; failure != nil && len(s.unsaved) == 0 {
		s.failure = nil
		s.edges.sourceFailed(s.shape.Name, failure, s.started, s.ran)
	}
	switch {
	case !s.wanted():
		s.abort()
	case s.stopDevice == nil && !s.exhausted && !s.starting.busy && len(s.unsaved) == 0:
		s.confirmAndStart()
	}
	if len(s.unsaved) > 0 && !s.sending.busy {
		s.send()
	}
	switch {
	case !s.ended || !s.idle() || s.reported:
	case !s.isAlone(): // Its report will speak for the earlier tenures too.
		if !s.starting.busy {
			s.startExclusively()
		}
	default:
		// A report of no loss matters too: it turns "any from here on" into "none".
		s.reported = true
		s.closeDevice(s.instance.Source)
		s.report(record.Command{Counted: &record.LossReport{Tenure: s.ID, Last: s.decided - s.spared}})
	}
	s.edges.checkDrained()
}

func (s *source) end()           { s.ended = true }
func (s *source) idle() bool     { return s.stopDevice == nil && len(s.unsaved) == 0 }
func (s *source) finished() bool { return s.reported && s.reports == 0 }

func (s *source) abort() {
	if s.stopDevice != nil && !s.stopping {
		s.stopping = true
		s.stopDevice()
	}
}

// confirmAndStart starts the device once a majority has shown that the tenure still stands. A
// host that wakes from a long pause believes that it does, and its device, an MQTT client say,
// would evict the successor's.
func (s *source) confirmAndStart() {
	if isExclusive(s.instance.Source) {
		s.startExclusively()
		return
	}
	s.starting.busy = true
	s.edges.Member.Submit(record.Command{Barrier: &struct{}{}}, func(_ record.Result, err *body.Error) {
		if err != nil {
			s.starting.failed(s.edges, requestRetry, s)
			return
		}
		s.starting.succeeded()
		s.noteSaved()
		if s.stands() {
			s.start(nil)
		} else if s.ended {
			s.advance()
		}
	})
}

// stands reports whether the device is to run, by the newest View.
func (s *source) stands() bool {
	return !s.edges.stopped && s.wanted() && s.edges.Member.View().Tenures[s.shape.Name].ID == s.ID
}

func (s *source) start(lease spawn.Lease) {
	s.started, s.inTouch = s.edges.Env.Now(), s.edges.Env.Now()
	s.stopDevice = s.edges.Devices.Read(&s.instance, tenancy{s.site, s.ID, s.decided, lease}, s)
	if !s.watching {
		s.watch()
	}
}

// tenancy implements component.Tenancy. It embeds the whole site, since kinds ask for more than a component.Site.
type tenancy struct {
	site
	id, offered uint64
	lease       spawn.Lease
}

// Lease is nil unless the source is exclusive.
func (t tenancy) Lease() spawn.Lease { return t.lease }

func (t tenancy) Tenure() (id, offered uint64) { return t.id, t.offered }

// watch stops the device when the host loses touch with the majority.
func (s *source) watch() {
	if s.watching = s.stopDevice != nil; !s.watching {
		return
	}
	now := s.edges.Env.Now()
	if s.edges.Member.Status().Majority {
		s.inTouch = now
	}
	if (now-s.inTouch >= isolation || s.lapsed()) && !s.stopping {
		s.log("stopped a source until this host reaches a majority again")
		s.abort()
	}
	s.edges.after(isolationCheck, s.watch)
}

// Offer implements Feed.
func (s *source) Offer(reading Reading) {
	s.unsaved = append(s.unsaved, reading)
	s.advance()
}

// End implements Feed.
func (s *source) End(err error) {
	asked := s.stopping || s.lapsed()
	s.stopDevice, s.stopping, s.until = nil, false, nil
	switch {
	case s.edges.stopped:
		s.closeDevice(s.instance.Source)
	case asked:
	case err == nil:
		s.exhausted = true
	default:
		s.log("a source failed", "reason", err)
		s.failure, s.ran = err, s.edges.Env.Now()-s.started
		if errors.Is(err, component.ErrFailed) {
			s.ran = 0 // it never worked, however long that took to find out
		}
	}
	s.advance()
}

func (s *source) send() {
	batch := record.Send{Sender: s.ID, TypeTag: graph.TypeTag(s.shape.Inbox), First: s.decided + 1}
	for _, reading := range s.unsaved {
		if batch.Count > 0 && (len(batch.Values)+len(reading.Value) > batchBytes || batch.Last() == s.givenUp) {
			break
		}
		batch.Values = wire.AppendBytes(batch.Values, reading.Value)
		batch.Count++
	}
	s.sending.busy = true
	s.edges.Member.Send(body.Wave{Retry: s.unanswered || s.giveUpAt != 0}.Add(batch), func(_, _ int, receipt body.Receipt) {
		s.received(batch.Count, receipt)
		s.advance()
	})
}

func (s *source) received(count int, receipt body.Receipt) {
	switch err := receipt.Err; {
	case err == nil:
		s.decide(count, receipt, s.decided+uint64(count))
	case receipt.Final != nil:
		s.ended, receipt.Forgotten = true, max(receipt.Forgotten, s.givenUp) // Final counts those too.
		s.decide(len(s.unsaved), receipt, *receipt.Final)
	case err.Code == body.Closed || s.ended && !passing(err):
		// The ledger no longer knows the tenure, so nothing more can be shown to be saved.
		s.ended = true
		s.decide(len(s.unsaved), receipt, s.decided)
	default:
		s.unanswered = s.unanswered || err.Unsure
		if err.Code != body.Busy || !s.outOfPatience() || !s.giveUp() {
			s.sending.failed(s.edges, requestRetry, s)
		}
	}
}

// outOfPatience follows a refusal. A host that is leaving cannot wait.
func (s *source) outOfPatience() bool {
	now := s.edges.Env.Now()
	if s.giveUpAt == 0 { // Slow disks refuse a first attempt too. Only a limit refuses a Retry.
		s.giveUpAt = now + refusalPatience
		return false
	}
	s.refusals.Add(1)
	return now >= s.giveUpAt || s.edges.draining.Load()
}

// giveUp has the unsaved readings reported as lost. They are then sent once more, which
// is never refused, and whose receipt says which of them an earlier attempt had saved.
// It reports false if the device would only give them all again.
func (s *source) giveUp() bool {
	var once, again []Reading
	for _, reading := range s.unsaved {
		if s.repeats(reading) {
			again = append(again, reading)
		} else {
			once = append(once, reading)
		}
	}
	switch {
	case len(once) == 0:
		return false
	case s.unanswered || s.givenUp > s.decided: // Their numbers may be in use, so the report counts too many.
		s.givenUp = s.decided + uint64(len(s.unsaved))
	default:
		s.givenUp, s.unsaved = s.decided+uint64(len(once)), slices.Concat(once, again)
	}
	s.edges.Member.Submit(record.Command{Counted: &record.LossReport{Tenure: s.ID, Last: s.givenUp, Refused: true}}, func(_ record.Result, err *body.Error) {
		if err != nil {
			s.sending.failed(s.edges, requestRetry, s)
			return
		}
		s.sending.succeeded()
		s.advance()
	})
	return true
}

// decide settles the first count unsaved readings. Those after final are lost.
func (s *source) decide(count int, receipt body.Receipt, final uint64) {
	for _, reading := range s.unsaved[:count] {
		s.decided++
		skipped := slices.ContainsFunc(receipt.Lost, func(r record.Range) bool { return r.First <= s.decided && s.decided <= r.Last })
		saved := s.decided <= final && s.decided > receipt.Forgotten && !skipped
		if !saved && s.decided <= s.givenUp && s.repeats(reading) {
			s.kept = append(s.kept, reading)
			continue
		}
		if reading.Settled != nil {
			reading.Settled(saved)
		}
		if s.decided > final && s.repeats(reading) {
			s.spared++
		}
	}
	clear(s.unsaved[:count])
	s.unsaved, s.unanswered, s.giveUpAt = s.unsaved[count:], false, 0
	if len(s.kept) > 0 && s.decided >= s.givenUp {
		s.unsaved, s.kept = append(s.kept, s.unsaved...), nil
	}
	s.sending.succeeded()
}

func (s *source) repeats(reading Reading) (repeats bool) {
	if repeater, ok := s.instance.Source.(component.Repeater); ok {
		if v, err := s.instance.Inbox.Decode(reading.Value); err == nil {
			_ = shield.Call(func() error { repeats = repeater.Repeats(v); return nil })
		}
	}
	return repeats
}
