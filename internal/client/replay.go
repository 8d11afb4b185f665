package client

import (
	"errors"
	"fmt"

	"github.com/hearthnet/bodyline/internal/ledger"
)

// maxHeld outcomes wait for the next comparison. More could fill a caller's own queue.
const maxHeld = linesAhead / 2

// replay answers for the values that earlier runs of a named sender have sent, and checks that this
// run gives the same ones. Everything here needs Client.mu.
//
// The log keeps a sum at only a few positions, so outcomes are held until the next of those, for as
// long as values keep coming.
type replay struct {
	// earlier is what the log held of the sender when it was opened.
	earlier ledger.Sender
	// digest is of this run's values. It is nil if the two cannot be compared.
	digest *ledger.Digest
	// held counts the newest values that have no verdict yet.
	held uint64
	// tended is the newest value's number at the last tick.
	tended uint64
	// differs is set if the values are not the same, or not known to be.
	differs *verdict
}

func (s *Sender) beginReplay(earlier ledger.Sender) {
	s.earlier = earlier
	if d := earlier.Digest; d != nil && d.TypeTag == ledger.TypeTag(s.typ.String()) && earlier.Forgotten == 0 && s.last == 0 {
		s.digest = new(ledger.Digest)
	} else {
		s.differs = &verdict{fate: Unknown, reason: fmt.Sprintf(
			"%q has sent a value with this number before, but the two cannot be compared, as when the input's type has changed", s.options.Name)}
	}
}

func (r *replay) logged() verdict {
	if r.differs != nil {
		return *r.differs
	}
	return verdict{lost: r.earlier.Skipped}
}

// replayed takes the newest value, which an earlier run has dealt with.
func (s *Sender) replayed(encoded []byte, flaw error) {
	n, logged := s.last, s.logged()
	saved := logged.on(n).Outcome == Saved
	if saved && s.digest != nil {
		s.digest.Add(encoded)
	}
	sum, marked := s.earlier.SumAt(n)
	if s.digest != nil && (saved && flaw != nil || marked && sum != s.digest.Sum) {
		reason := fmt.Sprintf("up to number %d, the values are not those that %q has sent before; new values need a new name", n, s.options.Name)
		s.digest, s.differs = nil, &verdict{fate: Unknown, reason: reason}
		s.end(verdict{fate: Refused, reason: reason})
	}
	if flaw != nil && !saved {
		s.release(n - 1)
		s.enqueueDecided(n, verdict{fate: Refused, reason: flaw.Error()})
	} else if s.held++; marked || s.digest == nil || s.ended != nil || s.held == maxHeld {
		s.release(n)
	} else {
		s.client.rouse() // for releaseIfStill
	}
}

// release gives the held values, of which last is the newest, their verdicts.
func (s *Sender) release(last uint64) {
	for ; s.held > 0; s.held-- {
		s.enqueueDecided(last-s.held+1, s.logged())
	}
}

// releaseIfStill ends the wait of a caller that wants outcomes before it sends more.
func (s *Sender) releaseIfStill() {
	if s.tended == s.last || s.ended != nil {
		s.release(s.last)
	}
	s.tended = s.last
}

// endReplay fails a run that ends before the earlier ones did, with values that no sum has covered.
func (s *Sender) endReplay() error {
	if _, marked := s.earlier.SumAt(s.last); s.digest == nil || marked || s.last == 0 || s.last > s.earlier.Cursor {
		return nil
	}
	reason := fmt.Sprintf("%q has sent %d values before, and the last of these %d cannot be compared with them; new values need a new name",
		s.options.Name, s.earlier.Cursor, s.last)
	s.digest, s.differs = nil, &verdict{fate: Unknown, reason: reason}
	return errors.New(reason)
}
