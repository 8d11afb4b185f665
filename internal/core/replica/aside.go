package replica

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// A disk that may be a copy or an image must not vote, since it may have forgotten something. But what it has of the
// committed log is true. So a replica that is out of Raft reads that into a ledger of its own, only to supply segments.
// Nothing of that is written, and its failure is not the replica's.

// aside is that ledger, and the checkpoint that it began from.
type aside struct {
	*ledger.Ledger
	from Position
}

// readAside takes it one batch further along the part of the log that is in another's history. It returns nil if there is none.
func (r *Replica) readAside(history ledger.Terms) *ledger.Ledger {
	if r.Standing() > Behind || !r.meta.hasState || r.Dissent().Index != 0 || r.checkpointing {
		return nil
	}
	if r.aside.Ledger == nil || r.aside.from != r.checkpoint {
		opened, err := ledger.OpenUpTo(cmp.Or(r.Newest, version.Newest), r.Storage.State, r.meta.area)
		if err != nil {
			return nil
		}
		r.aside = aside{opened, r.checkpoint}
	}
	l, end := r.aside.Ledger, r.Salvageable().Index
	if l.Err() == nil && l.Index < end && l.Held() < salvageBytes {
		entries, err := r.Storage.Log.Entries(l.Index+1, end+1, offlineBatchBytes)
		committed := l.Index
		for _, entry := range entries {
			if entry.Index <= history.Ends[entry.Term] {
				committed = entry.Index
			}
		}
		if err != nil || committed > l.Index && replay(r.Storage.Log, l, committed) != nil {
			return nil
		}
		l.Tidy()
	}
	if l.Dissent.Index != 0 {
		return nil
	}
	return l
}
