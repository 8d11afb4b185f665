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
// a lease, and a successor begins once the last tenure has reported its end, or its lease has run out.
// The tenure of any source reports only after those before it have ended, so that its word covers them too.
// An edit may have taken a command away that the next brings back.
// See journal/sensor-commands.md.

const (
	// sourceLease runs from when a host asks whether its tenure stands, which it does every sourceRenewal.
	// Every release must wait as long as any other may run, so it can never change.
	sourceLease   = 6 * time.Second
	sourceRenewal = time.Second
	// leaseMargin covers clocks that run at different rates, and the time that it takes to kill.
	leaseMargin = 200 * time.Millisecond
	// A lease with only lapse left is not renewed. The host stops the command instead, while that still has time to exit.
	lapse = spawn.Notice + 2*spawn.LeaseCheck
)

// isExclusive reports whether a source must not run on two hosts at once.
func isExclusive(source component.Source) bool {
	s, ok := source.(interface{ Exclusive() bool })
	return ok && s.Exclusive()
}

// exclusion keeps a tenure apart from the others of its source. Moments are by the Env's clock.
type exclusion struct {
	// earlierEnd is when the leases of all earlier tenures have run out, or 0 until this one is known to be saved.
	earlierEnd time.Duration
	looking    backoff
	// alone is set once all earlier tenures are known to have ended.
	alone bool
	// until is the end of the present run's lease, and is nil between runs.
	until *atomic.Int64
}

// startExclusively is confirmAndStart for an exclusive source. For an ended tenure of any source, it only waits for the earlier ones.
func (s *source) startExclusively() {
	asked := s.edges.Env.Now()
	s.starting.busy = true
	s.edges.Member.Ask(body.Question{Current: true, Losses: true}, func(answer body.Answer, err *body.Error) {
		now := s.edges.Env.Now()
		if err != nil || !s.ended && asked+sourceLease-now <= lapse {
			s.starting.failed(s.edges, requestRetry, s)
			return
		}
		s.starting.succeeded()
		if !s.ended && !s.stands() || !s.awaitEarlier(answer.Losses) {
			return
		}
		if s.ended {
			s.advance()
			return
		}
		until := new(atomic.Int64)
		until.Store(int64(asked + sourceLease))
		s.until = until
		s.start(func() time.Duration { return time.Duration(until.Load()) - s.edges.Env.Now() })
		s.edges.after(asked+sourceRenewal-now, func() { s.renew(until) })
	})
}

// noteSaved follows any proof that the tenure is saved. No earlier one can renew its lease from then on.
func (s *source) noteSaved() {
	if s.earlierEnd == 0 {
		s.earlierEnd = s.edges.Env.Now() + sourceLease + leaseMargin
	}
}

func (s *source) isAlone() bool {
	return s.alone || s.earlierEnd != 0 && s.edges.Env.Now() >= s.earlierEnd
}

// awaitEarlier reports whether the commands of all earlier tenures have ended. If not, it has the driver look again later.
func (s *source) awaitEarlier(losses []record.Loss) bool {
	now := s.edges.Env.Now()
	s.noteSaved()
	last := predecessor(losses, s.shape.Name, s.ID)
	s.alone = s.isAlone() || last == nil || last.Exact
	if !s.alone {
		s.starting.pause(s.edges, min(s.looking.next(requestRetry), s.earlierEnd-now), s)
	}
	return s.alone
}

// predecessor returns the report on the tenure of a source that came before the given one, or nil.
func predecessor(losses []record.Loss, name string, tenure uint64) *record.Loss {
	for _, loss := range slices.Backward(losses) {
		switch {
		case loss.Unseen != "" || loss.Refused:
		case loss.Tenure == tenure: // It has ended, perhaps by a rename.
			name = loss.Component
		case loss.Component == name && loss.Tenure < tenure:
			return &loss
		}
	}
	return nil
}

// OwesReport reports whether a source has stopped, and the Body can soon learn so.
// A host that is leaving waits for that, or the next tenure would have to wait out the lease.
func (e *Edges) OwesReport() bool {
	return slices.ContainsFunc(e.all(), func(d driver) bool {
		s, is := d.(*source)
		return is && s.idle() && !s.finished() && (s.isAlone() || s.ended && s.looking == backoff{})
	})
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

// lapsed reports whether the command may have been stopped for want of a renewal. Its end is then no failure.
func (s *source) lapsed() bool {
	return s.until != nil && time.Duration(s.until.Load())-s.edges.Env.Now() <= lapse
}
