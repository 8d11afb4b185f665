package replica

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A replica that has applied the record of a countersign takes from a blind one only what is sealed with its proof. So every entry
// after that record must be, though a leader sends entries before it has applied those ahead of them. See journal/countersigns.md.

// unapplied is what the records in a leader's log, or on their way there, will do to the audience.
type unapplied struct {
	// read is set once it has those of earlier terms.
	read         bool
	countersigns []ident.Hash
	removed      []view.MemberID
}

// audience is that of an applied view, with the countersigns that it is about to gain, and without those who must not pass for knowing them.
func (u *unapplied) audience(applied *view.View) seal.Audience {
	if at := slices.Index(u.countersigns, applied.Countersign()); at >= 0 {
		u.countersigns = u.countersigns[at+1:]
	}
	if len(u.countersigns) == 0 {
		return seal.AudienceOf(applied)
	}
	next := *applied
	next.Countersigns = slices.Concat(applied.Countersigns, u.countersigns)
	next.Members = slices.DeleteFunc(slices.Clone(applied.Members), func(m view.Member) bool { return slices.Contains(u.removed, m.ID) })
	return seal.AudienceOf(&next)
}

// SealAfter tells a leader's replica of a removal or a countersign that it is about to propose.
func (r *Replica) SealAfter(c record.Command) {
	r.readUnapplied()
	switch s := &r.sealing; {
	case c.Remove != nil:
		s.ahead.removed = append(s.ahead.removed, *c.Remove)
	case c.Update != nil && !c.Update.Countersign.IsZero():
		s.ahead.countersigns, s.view = append(s.ahead.countersigns, c.Update.Countersign), nil
	}
}

// readUnapplied notes those of earlier terms, and reports whether it could. It cannot while some are on their way to the disk.
func (r *Replica) readUnapplied() bool {
	ahead := &r.sealing.ahead
	earlier := func(w write) bool { return len(w.entries) > 0 && w.entries[0].GetTerm() < r.leading }
	if ahead.read || r.ledger.Term != r.leading && slices.ContainsFunc(r.writes, earlier) {
		return ahead.read
	}
	ahead.read = true
	for next := r.ledger.Index + 1; next <= r.log.last() && r.ledger.Term != r.leading; {
		entries, err := r.log.Entries(next, r.log.last()+1, offlineBatchBytes)
		if err != nil || len(entries) == 0 {
			ahead.read = false
			r.fail(fmt.Errorf("%w: the log lacks entry %d", disk.ErrDamaged, next))
			return false
		}
		for _, entry := range entries {
			commands, _ := chainRecords(entry.GetType(), entry.Data) // What cannot be read is not applied either.
			for _, command := range commands {
				r.SealAfter(command)
			}
		}
		next += uint64(len(entries))
	}
	return true
}

// requireCountersign prepares a ring for what follows the settled log.
func (r *Replica) requireCountersign(ring *seal.Ring) {
	if r.ledger != nil {
		ring.Require(r.ledger.View.Countersign())
	}
}

// settled is the last entry that is known to be committed. The log must be at rest.
func (r *Replica) settled() Position {
	index := r.meta.commit
	if r.ledger != nil {
		index = max(index, r.ledger.Index)
	}
	term, _ := r.log.Term(index)
	return Position{index, term}
}
