package judge

import (
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// checkVersion rejects a record that sets a field which the Body's version does not have yet. The leader proposes
// only what it has accepted, so no mistake of a writer can put something in the log that a member cannot read.
func (b *Metadata) checkVersion(decoded any) *record.Rejection {
	if b.View.Version >= version.Newest {
		return nil
	}
	return b.requireVersion(version.Needed(decoded))
}

func (b *Metadata) requireVersion(needed version.Number) *record.Rejection {
	if needed <= b.View.Version {
		return nil
	}
	return record.Reject(record.Invalid, "this needs version %d, and the Body is still at version %d; `bodyline status` says which members it waits for", needed, b.View.Version)
}

// checkRaise lets the rules and the version only go up. When they may is for the leader to decide.
func checkRaise(v *view.View, c *record.Command) *record.Rejection {
	if c.Rules != 0 && c.Rules != view.MendedRules || c.Raise != 0 && c.Raise < v.Version {
		return record.Reject(record.Invalid, "the Body cannot go to those rules or that version")
	}
	return nil
}
