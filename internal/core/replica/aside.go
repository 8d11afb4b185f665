package replica

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// A disk that may be a copy or an image must not vote, since it may have forgotten something. But what it has of the
// committed log is true. So a replica that is out of Raft reads that into a ledger of its own, only to exchange segments.
// That ledger makes no checkpoint, and its failure is not the replica's.

// aside is that ledger, and the checkpoint that it began from.
type aside struct {
	*ledger.Ledger
	from Position
	// looked is set once a replica without a ledger has asked its disk whether that lacks segments.
	looked bool
}

func (a aside) sound() *ledger.Ledger {
	if a.Ledger == nil || a.Err() != nil || a.Dissent.Index != 0 {
		return nil
	}
	return a.Ledger
}

func (r *Replica) mayReadAside() bool {
	return r.Standing() <= Behind && r.meta.hasState && r.Dissent().Index == 0 && !r.checkpointing
}

// lookAside opens the ledger of a disk that may not be used, if that has yet to fetch something.
func (r *Replica) lookAside() {
	if r.aside.looked || r.Standing() == Sound || !r.mayReadAside() {
		return
	}
	if r.aside.looked = true; ledger.ListsSegments(r.Storage.State, r.meta.area) {
		r.readAside(ledger.Terms{})
	}
}

// readAside takes it one batch further along the part of the log that it knows to be committed, or that is in another's history. It returns nil if there is none.
func (r *Replica) readAside(history ledger.Terms) *ledger.Ledger {
	if !r.mayReadAside() {
		return nil
	}
	if r.aside.Ledger == nil || r.aside.from != r.checkpoint {
		opened, err := ledger.OpenUpTo(cmp.Or(r.Newest, version.Newest), r.Storage.State, r.meta.area)
		if err != nil {
			return nil
		}
		r.aside.Ledger, r.aside.from = opened, r.checkpoint
	}
	l, end := r.aside.Ledger, r.Salvageable().Index
	if l.Err() == nil && l.Index < end && l.Held() < salvageBytes {
		entries, err := r.Storage.Log.Entries(l.Index+1, end+1, offlineBatchBytes)
		committed := l.Index
		for _, entry := range entries {
			if entry.Index <= max(r.meta.commit, history.Ends[entry.Term]) {
				committed = entry.Index
			}
		}
		if err != nil || committed > l.Index && replay(r.Storage.Log, l, committed) != nil {
			return nil
		}
		l.Tidy()
	}
	return r.aside.sound()
}
