package pipeline

import (
	"errors"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// maxFlaws values that were never saved are refused with their reasons. Further ones are just lost.
const maxFlaws = 4096

// replay answers for the values that earlier runs of a named sender have sent, and checks that this
// run gives the same ones.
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
	// unvouched counts the newest of them from a good one on whose number was skipped, with no saved value since.
	// A skipped number adds nothing to the sum, so that value may be a saved one that has moved up.
	unvouched uint64
	// tended is the newest value's number at the last tick, which it has been since stillSince.
	tended     uint64
	stillSince time.Duration
	// lockstep is set once the caller has proved to wait for outcomes before it sends more.
	lockstep bool
}

type heldFlaw struct {
	n      uint64
	reason string
}

func (p *Pipeline) beginReplay(earlier ledger.Sender) {
	p.earlier = earlier
	if d := earlier.Digest; d != nil && d.TypeTag == p.tag && earlier.Forgotten == 0 && p.last == 0 {
		p.digest = new(ledger.Digest)
	} else {
		p.differs = fmt.Sprintf(
			"%q has sent a value with this number before, but the two cannot be compared, as when the input's type has changed", p.options.Name)
	}
}

// replayed takes the newest value, which an earlier run has dealt with.
func (p *Pipeline) replayed(encoded []byte, flaw error) {
	n := p.last
	saved := p.earlier.LostAmong(n, n) == nil
	if p.held++; saved && p.digest != nil {
		p.digest.Add(p.earlier.Digest.Summed(n, encoded))
	} else if !saved && flaw != nil && len(p.flaws) < maxFlaws {
		p.flaws = append(p.flaws, heldFlaw{n, flaw.Error()})
	}
	if saved {
		p.unvouched = 0
	} else if flaw == nil || p.unvouched > 0 {
		p.unvouched++
	}
	sum, marked := p.earlier.SumAt(n)
	switch {
	case p.digest == nil:
		p.ReleaseUnchecked()
	case saved && flaw != nil || marked && sum != p.digest.Sum:
		p.digest = nil
		p.differs = fmt.Sprintf("up to number %d, the values are not those that %q has sent before; new values need a new name", n, p.options.Name)
		p.end(refused(p.differs))
	case marked:
		p.release(p.last-p.unvouched, verdict{lost: p.earlier.Skipped})
	case p.ended != nil:
		p.ReleaseUnchecked()
	}
}

// release gives the held values up to last the verdict v, but for those that are bad.
func (p *Pipeline) release(last uint64, v verdict) {
	next := p.last - p.held + 1
	for ; len(p.flaws) > 0 && p.flaws[0].n <= last; p.flaws = p.flaws[1:] {
		flaw := p.flaws[0]
		p.addDecided(next, flaw.n-next, v)
		p.addDecided(flaw.n, 1, refused(flaw.reason))
		next = flaw.n + 1
	}
	p.addDecided(next, last+1-next, v)
	p.held, p.unvouched = p.last-last, p.last-last
}

// ReleaseUnchecked stops waiting for a sum to vouch for the held values.
func (p *Pipeline) ReleaseUnchecked() {
	if p.held == 0 {
		return
	}
	reason := p.differs
	if p.digest != nil {
		reason = fmt.Sprintf("%q has sent a value with this number before, and to compare the two takes the values that follow; "+
			"send all %d without waiting for outcomes", p.options.Name, p.earlier.Cursor)
	}
	p.release(p.last, verdict{fate: Unknown, reason: reason})
}

// releaseIfStill ends the wait of a caller that wants outcomes before it sends more. A slow one
// looks the same, so the first such wait lasts the whole timeout.
func (p *Pipeline) releaseIfStill(now time.Duration) {
	if p.tended != p.last {
		p.tended, p.stillSince = p.last, now
	} else if still := now - p.stillSince; p.held > 0 && (still >= p.options.Timeout || p.lockstep && still >= Tick) {
		p.lockstep = true
		p.ReleaseUnchecked()
	}
}

// EndReplay fails a run that ends before the earlier ones did, with values that no sum has covered.
func (p *Pipeline) EndReplay() error {
	if _, marked := p.earlier.SumAt(p.last); p.digest == nil || marked && p.held == 0 || p.last == 0 || p.last > p.earlier.Cursor {
		return nil
	}
	p.digest = nil
	p.differs = fmt.Sprintf("%q has sent %d values before, and the last of these %d cannot be compared with them; new values need a new name",
		p.options.Name, p.earlier.Cursor, p.last)
	return errors.New(p.differs)
}
