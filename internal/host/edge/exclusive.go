package edge

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// The judge keeps a deposed source's readings out, but not what its command does to the world. So such a source runs under
// a lease, and a successor begins once the earlier tenures have reported their ends, or their leases have run out.
// See journal/sensor-commands.md.

const (
	// sourceLease runs from when a host asks whether its tenure stands, which it does every sourceRenewal.
	// Every release must wait as long as any other may run, so it can never change.
	sourceLease   = 6 * time.Second
	sourceRenewal = time.Second
	// leaseMargin covers clocks that run at different rates, and the time that it takes to kill.
	leaseMargin = 200 * time.Millisecond
	// A lease with only lapse left is not renewed, since the news might reach the command's warden too late.
	lapse = spawn.Notice + 2*spawn.LeaseCheck
)

// isExclusive reports whether a source must not run on two hosts at once.
func isExclusive(source component.Source) bool {
	s, ok := source.(interface{ Exclusive() bool })
	return ok && s.Exclusive()
}

// exclusion is what an exclusive source adds to its tenure. Moments are by the Env's clock.
type exclusion struct {
	// earlierEnd is when the leases of all earlier tenures have run out, or 0 until this one is known to be saved.
	earlierEnd time.Duration
	looking    backoff
	// until is the end of the present run's lease, and is nil between runs.
	until *atomic.Int64
}

// startExclusively is confirmAndStart for an exclusive source.
func (s *source) startExclusively() {
	asked := s.edges.Env.Now()
	s.starting.busy = true
	s.edges.Member.Ask(body.Question{Current: true, Losses: true}, func(answer body.Answer, err *body.Error) {
		now := s.edges.Env.Now()
		if err != nil || asked+sourceLease-now <= lapse {
			s.starting.failed(s.edges, requestRetry, s)
			return
		}
		s.starting.succeeded()
		if !s.stands() {
			return
		}
		if s.earlierEnd == 0 {
			s.earlierEnd = now + sourceLease + leaseMargin
		}
		if now < s.earlierEnd && mayStillRun(answer.Losses, s.shape.Name) {
			s.starting.pause(s.edges, min(s.looking.next(requestRetry), s.earlierEnd-now), s)
			return
		}
		until := new(atomic.Int64)
		until.Store(int64(asked + sourceLease))
		s.until = until
		s.start(func() time.Duration { return time.Duration(until.Load()) - s.edges.Env.Now() })
		s.edges.after(asked+sourceRenewal-now, func() { s.renew(until) })
	})
}

// mayStillRun reports whether an earlier tenure of a source has yet to report its end.
// One that has taken a reading had seen the end of all those before it.
func mayStillRun(losses []record.Loss, name string) bool {
	for _, loss := range slices.Backward(losses) {
		switch {
		case loss.Component != name || loss.Unseen != "" || loss.Refused:
		case !loss.Exact:
			return true
		case loss.Last > 0:
			return false
		}
	}
	return false
}

// renew extends the lease of one run, for as long as that lasts. It asks the leader, and writes nothing to the log.
func (s *source) renew(until *atomic.Int64) {
	if s.until != until || s.stopping {
		return
	}
	asked := s.edges.Env.Now()
	s.edges.Member.Ask(body.Question{Current: true}, func(_ body.Answer, err *body.Error) {
		wait := requestRetry.first
		if err == nil && s.until == until && !s.stopping && !s.lapsed() && s.stands() {
			until.Store(int64(asked + sourceLease))
			wait = asked + sourceRenewal - s.edges.Env.Now()
		}
		s.edges.after(max(wait, requestRetry.first), func() { s.renew(until) })
	})
}

// lapsed reports whether the command may have been told to stop for want of a renewal. Its end is then no failure.
func (s *source) lapsed() bool {
	return s.until != nil && time.Duration(s.until.Load())-s.edges.Env.Now() <= lapse
}
