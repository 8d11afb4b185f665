package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A holder announces where its log ends. That foretells some of its answers, and
// Raft is given each a round trip early. None bears on safety: no vote or acknowledgement is foretold.

// End is the position of the last entry, whether or not it is on disk yet.
func (r *Replica) End() Position {
	for _, w := range slices.Backward(r.writes) {
		if n := len(w.entries); n > 0 {
			return Position{w.entries[n-1].GetIndex(), w.entries[n-1].GetTerm()}
		}
	}
	return r.Last()
}

// PresumeBehind has a new leader probe a replica from the end of that replica's log.
func (r *Replica) PresumeBehind(replicaID uint64, end Position) {
	defer r.guard()
	var probed uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == replicaID && progress.State == tracker.StateProbe {
			probed = progress.Next - 1
		}
	})
	if r.leading != 0 && end.Index < probed {
		r.step(&pb.Message{
			Type: pb.MsgAppResp.Enum(), From: &replicaID, To: new(r.meta.replicaID), Term: new(r.leading),
			Reject: new(true), Index: &probed, RejectHint: &end.Index, LogTerm: &end.Term,
		})
	}
}

// PresumeAwake has a leader send a replica that has just greeted what it lacks, without a heartbeat's round trip first.
func (r *Replica) PresumeAwake(replicaID uint64, last Position) {
	defer r.guard()
	if r.leading != 0 {
		r.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &replicaID, To: new(r.meta.replicaID), Term: new(r.leading)})
	}
	if r.leading != 0 && last.Index != 0 {
		r.PresumeBehind(replicaID, last)
	}
}
