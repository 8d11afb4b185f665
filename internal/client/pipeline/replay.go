package pipeline

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// maxFlaws values that were never saved are refused with their reasons. Further ones are just lost.
// Where the log has forgotten which those were, there is room for maxInferred, and a longer stretch is unknown.
const maxFlaws, maxInferred = 4096, 1 << 16

// ErrHalfPair is the flaw of a value that earlier releases saved, with U+FFFD in its place.
var ErrHalfPair = errors.New("the text has half of a surrogate pair, which is no character")

// OtherValues is part of the reason when a named sender's values certainly differ from those of its earlier run.
const OtherValues = "the values are not those that"

// replay answers for the values that earlier runs of a named sender have sent, and checks that this
// run gives the same ones.
//
// The log keeps a sum at only a few positions, and only a matching sum makes a value saved. So
// outcomes are held until the next of those. One that cannot wait so long is unknown.
type replay struct {
	// earlier is what the log held of the sender when it was opened.
	earlier record.Sender
	// digest is of this run's values. It is nil if the two cannot be compared, and differs says why.
	digest  *record.Digest
	differs string
	// eras are the types that the input had for the values still to come, if not its present one.
	eras []era
	// signed is digest with the sign of each zero kept. It is nil while that makes no difference.
	signed     *record.Digest
	nextSigned []byte
	// signs counts the values that it makes a difference for, since the last sum that matched.
	signs int
	// inferred is set while no sum has covered all the numbers of which the log has forgotten whether they were skipped.
	// Among those, a good value counts as saved and a bad one as skipped, which a matching sum proves.
	inferred bool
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

type era struct {
	through uint64
	typ     *value.Type
}

type heldFlaw struct {
	n      uint64
	reason string
}

func (p *Pipeline) beginReplay(earlier record.Sender) {
	p.earlier, p.inferred = earlier, earlier.Forgotten > 0
	if earlier.Digest == nil || earlier.Digest.TypeTag != p.tag || p.last != 0 {
		p.stopComparing()
		return
	}
	p.digest = new(record.Digest)
	for _, former := range earlier.Digest.Eras {
		typ, err := value.ParseType(former.Type)
		if err != nil {
			p.stopComparing()
			return
		}
		p.eras = append(p.eras, era{former.Through, typ})
	}
}

// stopComparing leaves the earlier values unknown, and lets new ones follow them.
func (p *Pipeline) stopComparing() {
	p.digest, p.eras = nil, nil
	p.differs = fmt.Sprintf(
		"%q has sent a value with this number before, but the two cannot be compared, as when the input's type has changed", p.options.Name)
}

// MayBeSigned reports whether the next value may have been summed with a negative zero, as the first release wrote it.
// If so, give that form to Signed before Add.
func (p *Pipeline) MayBeSigned(encoded []byte) bool {
	return p.last < p.replays && p.digest != nil && p.earlier.Digest.MayBeSigned(p.last+1) && bytes.Contains(encoded, make([]byte, 8))
}

// Signed takes the next value with the signs of its zeros.
func (p *Pipeline) Signed(encoded []byte) { p.nextSigned = encoded }

// sum adds a saved value to this run's digest.
func (p *Pipeline) sum(n uint64, encoded, signed []byte) {
	if signed == nil {
		signed = encoded
	} else if !bytes.Equal(signed, encoded) {
		if p.signs++; p.signed == nil {
			p.signed = &record.Digest{Sum: p.digest.Sum}
		}
	}
	if p.digest.Add(p.earlier.Digest.Summed(n, encoded)); p.signed != nil {
		p.signed.Add(p.earlier.Digest.Summed(n, signed))
	}
}

// matches reports whether this run's values have a sum, in either form, and goes on from it if so.
func (p *Pipeline) matches(sum uint64) bool {
	if p.signed != nil && p.signed.Sum == sum {
		p.digest.Sum = sum
	}
	p.signed = nil
	return p.digest.Sum == sum
}

// replayed takes the newest value, which an earlier run has dealt with.
func (p *Pipeline) replayed(encoded []byte, flaw error) {
	n, signed, retyped := p.last, p.nextSigned, p.Type() != p.typ && !p.Type().Equal(p.typ)
	if p.nextSigned = nil; len(p.eras) > 0 && p.eras[0].through == n {
		p.eras = p.eras[1:]
	}
	forgotten := n <= p.earlier.Forgotten
	saved := p.earlier.LostAmong(n, n) == nil && (!forgotten || flaw == nil)
	switch p.held++; {
	case saved && p.digest != nil:
		p.sum(n, encoded, signed)
	case saved || flaw == nil:
	case forgotten && p.digest == nil: // It may have been saved as another type.
	case len(p.flaws) < maxFlaws:
		p.flaws = append(p.flaws, heldFlaw{n, flaw.Error()})
	case forgotten && len(p.flaws) < maxInferred:
		p.flaws = append(p.flaws, heldFlaw{n, "it is not a value of this input"})
	case forgotten:
		p.ReleaseUnchecked()
	}
	if saved {
		p.unvouched = 0
	} else if flaw == nil || p.unvouched > 0 {
		p.unvouched++
	}
	sum, marked := p.earlier.SumAt(n)
	differs := p.digest != nil && (saved && flaw != nil || marked && !p.matches(sum))
	switch {
	case p.digest == nil:
		p.ReleaseUnchecked()
	case differs && (p.inferred || p.signs > 1 || retyped && flaw != nil || saved && errors.Is(flaw, ErrHalfPair)):
		// The same lines would differ so if a good one had been lost or an upgrade came between two negative zeros,
		// and the same Go values if their struct has grown with the input.
		p.stopComparing()
		p.ReleaseUnchecked()
	case differs:
		p.digest, p.eras = nil, nil
		p.differs = fmt.Sprintf("up to number %d, "+OtherValues+" %q has sent before; new values need a new name", n, p.options.Name)
		p.end(refused(p.differs))
	case marked:
		p.inferred, p.signs = n < p.earlier.Forgotten, 0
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
