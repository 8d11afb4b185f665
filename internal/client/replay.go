package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// maxFlaws values that were never saved are refused with their reasons. Further ones are just lost.
const maxFlaws = 4096

// replay answers for the values that earlier runs of a named sender have sent, and checks that this
// run gives the same ones. Everything here needs Client.mu.
//
// The log keeps a sum at only a few positions, and only a matching sum makes a value saved. So
// outcomes are held until the next of those. One that cannot wait so long is unknown.
type replay struct {
	// earlier is what the log held of the sender when it was opened.
	earlier ledger.Sender
	// digest is of this run's values. It is nil if the two cannot be compared, and differs says why.
	digest  *ledger.Digest
	differs string
	// held counts the newest values that have no verdict yet, and flaws are those of them that are bad.
	held  uint64
	flaws []heldFlaw
	// tended is the newest value's number at the last tick, which it has been since stillSince.
	tended     uint64
	stillSince time.Time
	// lockstep is set once the caller has proved to wait for outcomes before it sends more.
	lockstep bool
}

type heldFlaw struct {
	n      uint64
	reason string
}

func (s *Sender) beginReplay(earlier ledger.Sender) {
	s.earlier = earlier
	if d := earlier.Digest; d != nil && d.TypeTag == ledger.TypeTag(s.typ.String()) && earlier.Forgotten == 0 && s.last == 0 {
		s.digest = new(ledger.Digest)
	} else {
		s.differs = fmt.Sprintf(
			"%q has sent a value with this number before, but the two cannot be compared, as when the input's type has changed", s.options.Name)
	}
}

// replayed takes the newest value, which an earlier run has dealt with.
func (s *Sender) replayed(encoded []byte, flaw error) {
	n := s.last
	saved := s.earlier.LostAmong(n, n) == nil
	if s.held++; saved && s.digest != nil {
		s.digest.Add(encoded)
	} else if !saved && flaw != nil && len(s.flaws) < maxFlaws {
		s.flaws = append(s.flaws, heldFlaw{n, flaw.Error()})
	}
	sum, marked := s.earlier.SumAt(n)
	switch {
	case s.digest == nil:
		s.releaseUnchecked()
	case saved && flaw != nil || marked && sum != s.digest.Sum:
		s.digest = nil
		s.differs = fmt.Sprintf("up to number %d, the values are not those that %q has sent before; new values need a new name", n, s.options.Name)
		s.end(verdict{fate: Refused, reason: s.differs})
	case marked:
		s.release(verdict{lost: s.earlier.Skipped})
	case s.ended != nil:
		s.releaseUnchecked()
	default:
		s.client.rouse() // for releaseIfStill
	}
}

// release gives the held values the verdict v, but for those that are bad.
func (s *Sender) release(v verdict) {
	next := s.last - s.held + 1
	for _, flaw := range s.flaws {
		s.enqueueDecided(next, flaw.n-next, v)
		s.enqueueDecided(flaw.n, 1, verdict{fate: Refused, reason: flaw.reason})
		next = flaw.n + 1
	}
	s.enqueueDecided(next, s.last+1-next, v)
	s.held, s.flaws = 0, nil
}

// releaseUnchecked stops waiting for a sum to vouch for the held values.
func (s *Sender) releaseUnchecked() {
	if s.held == 0 {
		return
	}
	reason := s.differs
	if s.digest != nil {
		reason = fmt.Sprintf("%q has sent a value with this number before, and to compare the two takes the values that follow; "+
			"send all %d without waiting for outcomes", s.options.Name, s.earlier.Cursor)
	}
	s.release(verdict{fate: Unknown, reason: reason})
}

// releaseIfStill ends the wait of a caller that wants outcomes before it sends more. A slow one
// looks the same, so the first such wait lasts the whole timeout.
func (s *Sender) releaseIfStill(now time.Time) {
	if s.tended != s.last {
		s.tended, s.stillSince = s.last, now
	} else if still := now.Sub(s.stillSince); s.held > 0 && (still >= s.options.Timeout || s.lockstep && still >= tick) {
		s.lockstep = true
		s.releaseUnchecked()
	}
}

// endReplay fails a run that ends before the earlier ones did, with values that no sum has covered.
func (s *Sender) endReplay() error {
	if _, marked := s.earlier.SumAt(s.last); s.digest == nil || marked || s.last == 0 || s.last > s.earlier.Cursor {
		return nil
	}
	s.digest = nil
	s.differs = fmt.Sprintf("%q has sent %d values before, and the last of these %d cannot be compared with them; new values need a new name",
		s.options.Name, s.earlier.Cursor, s.last)
	return errors.New(s.differs)
}
