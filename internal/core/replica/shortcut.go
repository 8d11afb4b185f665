package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A follower that comes back gets a snapshot if that is smaller than the log that it has missed. A checkpoint would
// trim that log anyway, so the follower is only spared having come back before the next one.
//
// It is offered one such snapshot until it has caught up, or it could copy for ever while the log outgrows the state.

// Entries makes Raft send such a snapshot, by saying that the log is gone.
func (s storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if s.replica.takesShortcut(lo) {
		return nil, raft.ErrCompacted
	}
	return s.log.Entries(lo, hi, maxBytes)
}

// takesShortcut reports whether Raft wants entries from next on for a follower that is better sent a snapshot.
// Entries that have been applied are wanted for nothing but followers.
func (r *Replica) takesShortcut(next uint64) (takes bool) {
	if !r.mayShortcut(next) {
		return false
	}
	all, postponed, needed := true, true, false
	r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.Next == next && r.Owner.Reaches(replicaID) { // Raft does not say which of them it asks for
			takes, all = true, all && progress.State == tracker.StateProbe && !slices.Contains(r.shortcuts, replicaID)
			postponed = postponed && slices.Contains(r.postponed, replicaID)
			needed = needed || all && !r.commitsWithout(replicaID)
		}
	})
	if needed {
		return all && r.worthThinning(r.log.bytesAfter(next-1))
	}
	return takes && all && (postponed || next <= r.WorthReplaying())
}

// mayShortcut is false on a disk that is short of room, where the checkpoint for a snapshot may not fit.
// It is also false in a dispute, since the snapshot would replace a state that may be the right one, and for a state that lacks segments.
func (r *Replica) mayShortcut(next uint64) bool {
	return r.leading != 0 && next <= r.ledger.Index && r.log.bytesAfter(next-1) > int64(r.ChunkBytes) && !r.held && !r.cramped && !r.disputed &&
		!r.ledger.LacksSegments()
}

// NoteDispute says whether the holders' contents differ, and none is known to be right. Followers then catch up from the log while that lasts.
func (r *Replica) NoteDispute(disputed bool) { r.disputed = disputed }

// Postpone names the followers that should not be sent a snapshot yet, unless commits wait for them.
func (r *Replica) Postpone(replicaIDs []uint64) { r.postponed = append(r.postponed[:0], replicaIDs...) }

// postpones reports whether a snapshot for a follower must wait. Raft asks again with each heartbeat.
func (r *Replica) postpones(replicaID uint64) bool {
	return slices.Contains(r.postponed, replicaID) && r.commitsWithout(replicaID)
}

// PostponeApplying has a follower only sync and acknowledge entries. It still applies what would take too much memory or disk.
func (r *Replica) PostponeApplying(postpone bool) { r.applyLater = postpone }

func (r *Replica) onlySyncs() bool {
	return r.applyLater && r.unanswered == nil && r.leading == 0 && !r.cramped && !r.room.short() && r.log.bytesAfter(r.ledger.Index) <= LagBytes
}

// noteCaughtUp lets a follower have another shortcut.
func (r *Replica) noteCaughtUp(replicaID, match uint64) {
	if at := slices.Index(r.shortcuts, replicaID); at >= 0 && r.log.bytesAfter(match) <= int64(r.ChunkBytes) {
		r.shortcuts = slices.Delete(r.shortcuts, at, at+1)
	}
}
