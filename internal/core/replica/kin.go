package replica

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// A copy of a state has whatever was wrong with it, so the two are one witness until all holders have compared every stretch.

// Kin is a set of replica ids. Ids that are 64 apart share a place, which can only make two witnesses count as one.
type Kin uint64

// With adds a replica.
func (k Kin) With(replicaID uint64) Kin { return k | 1<<(replicaID%64) }

// Sources has the replicas that this one's state was copied from, unless all of it has been compared since.
func (r *Replica) Sources() Kin { return r.meta.sources }

// sourcesOfCopy is what a snapshot's receiver must remember.
func (r *Replica) sourcesOfCopy() Kin { return r.meta.sources.With(r.meta.replicaID) }

// doubtSources gives a state from before InspectVersion every other as a source, since copies were not noted then.
func (r *Replica) doubtSources(state *ledger.Ledger) {
	if state.View.Version < record.InspectVersion {
		r.meta.sources = ^Kin(0)
	}
}

// AllAgree says that every holder has this replica's latest finding.
func (r *Replica) AllAgree() {
	from, next := r.inspected.From, r.inspected.Next
	if from.Kind != 0 && (from.Kind != r.agreedTo.Kind || from.Folder != r.agreedTo.Folder || !bytes.Equal(from.Key, r.agreedTo.Key)) {
		return
	}
	if r.agreedTo = next; next.Kind == 0 && !r.installing {
		r.meta.sources = 0 // which the next write saves
	}
}
