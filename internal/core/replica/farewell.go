package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// Farewell takes the replica out of Raft, and has every later start count as Rebooted until Clear.
// Once that is on disk, then gets a mark that covers all that the replica has ever promised.
func (r *Replica) Farewell(keeper uint64, then func(Mark)) {
	r.halt()
	r.meta.keeper = keeper
	r.write(disk.Batch{}, func() { then(Mark{Boot: r.Boot, Count: r.synced}) })
}

// Keeper is the replica that was given this one's Farewell, or 0.
func (r *Replica) Keeper() uint64 { return r.meta.keeper }

// LastChange is an index after which the log has no change of holders. It rises whenever another may have entered.
// The change is settled if the replica has applied it, and is not one half of a joint state.
func (r *Replica) LastChange() (index uint64, settled bool) {
	index = max(r.lastChange, r.loaded)
	saved := r.Ledger()
	return index, saved != nil && saved.Index >= index && len(saved.View.Needed().Outgoing) == 0
}

// noteChanges follows a write that Raft asks for.
func (r *Replica) noteChanges(request *pb.Message) {
	if request.Snapshot != nil {
		r.lastChange = max(r.lastChange, request.Snapshot.GetMetadata().GetIndex())
	}
	for _, entry := range request.Entries {
		if entry.GetType() == pb.EntryConfChangeV2 {
			r.lastChange = max(r.lastChange, entry.GetIndex())
		}
	}
}

// Lists reports whether the chain shows that a boot reached a mark. Unlike Covers, it gives a forgotten boot no credit.
func (c Chain) Lists(mark Mark) bool {
	return slices.ContainsFunc(c.Boots, func(boot Mark) bool { return boot.Boot == mark.Boot && boot.Count >= mark.Count })
}

// Only reports whether a boot is the one that is remembered of a replica.
func (w *Witnesses) Only(replicaID, boot uint64) (only bool) {
	for _, seen := range w.Seen {
		if seen.ReplicaID == replicaID {
			if only = seen.Boot == boot; !only {
				break
			}
		}
	}
	return only
}
