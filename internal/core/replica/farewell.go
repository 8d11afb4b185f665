package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// Farewell takes the replica out of Raft, and has every later start count as Rebooted until Clear.
// Once that is on disk, then gets a chain whose last mark covers all that the replica has ever promised.
func (r *Replica) Farewell(keeper uint64, then func(Chain)) {
	r.halt()
	r.meta.keeper = keeper
	r.write(disk.Batch{}, func() { then(r.Chain()) })
}

// Keeper is the replica that was given this one's Farewell, or 0.
func (r *Replica) Keeper() uint64 { return r.meta.keeper }

// Current reports whether the machine has kept running since the replica was last shown to lack nothing.
func (r *Replica) Current() bool { return r.meta.reboot == r.Storage.Reboot }

// LastChange is an index after which the log has no change of holders. It rises whenever another may have entered.
// The change is settled if the replica has applied it, and is not one half of a joint state.
func (r *Replica) LastChange() (index uint64, settled bool) {
	defer r.guard()
	if v := &r.vault; v.outline != nil {
		return r.lastChange, v.outlineAt >= r.lastChange && len(v.outline.Needed().Outgoing) == 0
	}
	saved := r.Ledger()
	if saved == nil {
		return r.lastChange, false
	}
	// What an earlier boot logged, and this one has yet to apply, is read only now. A long tail is taken for a change.
	if from, to := saved.Index+1, min(r.loaded, r.log.last()); from <= to {
		tail, err := r.log.Entries(from, to+1, tailBytes)
		if r.noteChanges(&pb.Message{Entries: tail}); err != nil || uint64(len(tail)) <= to-from {
			r.lastChange = max(r.lastChange, to)
		}
	}
	return r.lastChange, saved.Index >= r.lastChange && len(saved.View.Needed().Outgoing) == 0
}

const tailBytes = 8 << 20

// noteChanges follows a write that Raft asks for.
func (r *Replica) noteChanges(request *pb.Message) {
	if request.Snapshot != nil {
		r.lastChange = max(r.lastChange, request.Snapshot.GetMetadata().GetIndex())
	}
	for _, entry := range request.Entries {
		if entry.GetType() == pb.EntryConfChangeV2 && changesVoters(entry) || r.Blind() && entry.Data[0] != 0 {
			r.lastChange = max(r.lastChange, entry.GetIndex())
		}
	}
	r.meta.lastChange = r.lastChange
}

// changesVoters reports whether a change enters or leaves a joint state. Any other only adds or drops a standby.
func changesVoters(entry *pb.Entry) bool {
	var change pb.ConfChangeV2
	return proto.Unmarshal(entry.Data, &change) != nil || len(change.Changes) == 0 || change.GetTransition() == pb.ConfChangeTransitionJointExplicit
}

// Lists reports whether the chain shows that a boot reached a mark. Unlike Covers, it gives a forgotten boot no credit.
func (c Chain) Lists(mark Mark) bool {
	return slices.ContainsFunc(c.Boots, func(boot Mark) bool { return boot.Boot == mark.Boot && boot.Count >= mark.Count })
}

// Current reports whether a chain's last boot is remembered of a replica, and nothing is against it.
func (w *Witnesses) Current(replicaID uint64, chain Chain) bool {
	_, refuted := w.Against(replicaID, chain)
	return !refuted && slices.ContainsFunc(w.Seen, func(seen Witness) bool { return seen.ReplicaID == replicaID && seen.Boot == chain.Last().Boot })
}
