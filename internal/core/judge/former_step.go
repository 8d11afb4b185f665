package judge

import (
	"github.com/hearthnet/bodyline/internal/core/former"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// applyLongStep judges a step of format 1.
func (b *Metadata) applyLongStep(term uint64, empty *record.Step, r *wire.Reader) *record.Rejection {
	s := former.LongStep{Step: empty}
	if s.ReadFields(r); r.Err() != nil {
		return record.ErrMalformed
	}
	if rejection := b.fence(term, s.Step); rejection != nil {
		return rejection
	}
	if rejection := b.judgeParts(&s); rejection != nil {
		return rejection
	}
	if !s.FitParts(b.Graph) || !s.IsWellFormed() {
		return record.ErrMalformed
	}
	return b.settleStep(s.Step)
}

func (b *Metadata) judgeParts(s *former.LongStep) *record.Rejection {
	previous := graph.None
	for i, part := range s.Parts {
		if part.Component <= previous || part.Component >= len(b.Accounts) {
			return record.ErrMalformed
		}
		previous = part.Component
		if host, placed := b.View.Plan.HostOf(part.Component); !placed || host != s.Host {
			return record.Reject(record.Invalid, "%s is not placed on the step's host", b.Graph.Components[part.Component].Name)
		}
		if s.Versions[i] != b.Accounts[part.Component].Version {
			return record.Reject(record.Invalid, "the step builds on another version of %s", b.Graph.Components[part.Component].Name)
		}
	}
	return nil
}
