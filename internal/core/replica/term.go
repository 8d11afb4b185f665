package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// Term is the highest term that the replica has seen.
func (r *Replica) Term() uint64 { return r.meta.term }

// SavedTerm is the term in this boot's last completed write. The replica acknowledges no more entries from
// the leaders of earlier terms, and those that it did acknowledge were written before it.
func (r *Replica) SavedTerm() uint64 { return r.savedTerm }

// RaiseTerm makes the replica a follower in a term, unless it has reached that term already. It need not be started.
func (r *Replica) RaiseTerm(term uint64) {
	defer r.guard()
	switch {
	case term <= r.meta.term:
	case r.node == nil:
		r.meta.term, r.meta.vote = term, 0
		r.write(disk.Batch{}, nil)
	case term > r.node.BasicStatus().GetTerm():
		r.thrift.reset(r.transmit)
		// Raft has no call for this, but any message from a higher term has just that effect.
		r.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// SitOut has a replica that is not started enter a term as if it had stood in it, unless it is further on or has voted there.
func (r *Replica) SitOut(term uint64) {
	if term > r.meta.term || term != 0 && term == r.meta.term && r.meta.vote == 0 {
		r.meta.term, r.meta.vote = term, r.meta.replicaID
		r.write(disk.Batch{}, nil)
	}
}

// Resign stops leading.
func (r *Replica) Resign() {
	if r.leading != 0 {
		r.RaiseTerm(r.leading + 1)
	}
}

// Follows reports whether the replica neither leads nor is a candidate.
func (r *Replica) Follows() bool {
	return r.node == nil || r.node.BasicStatus().RaftState == raft.StateFollower
}

// DistrustVote ends a campaign that has counted the vote of a replica, which may have forgotten that vote and give it again.
func (r *Replica) DistrustVote(replicaID uint64) {
	if !slices.Contains(r.backers, replicaID) {
		return
	}
	if status := r.node.BasicStatus(); status.RaftState == raft.StateCandidate {
		r.RaiseTerm(status.GetTerm() + 1)
	}
}
