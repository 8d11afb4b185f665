package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// ProposeReconfiguration appends an entry whose one record changes the holders. Raft would silently blank
// it if an earlier change were unapplied, so the caller waits for that.
func (r *Replica) ProposeReconfiguration(entry []byte, next view.Holders) (ok bool) {
	defer r.guard()
	change := confChange(r.ledger.View.Holders, next)
	if r.leading == 0 || change == nil {
		return false
	}
	change.Context = entry
	return r.node.ProposeConfChange(change) == nil
}

// reconfigurationEntry unwraps what ProposeReconfiguration appended.
func reconfigurationEntry(data []byte) []byte {
	var change pb.ConfChangeV2
	if proto.Unmarshal(data, &change) != nil {
		return nil
	}
	return change.Context
}

// confChange states a change of holders in Raft's terms, and is nil if there is none.
func confChange(from, to view.Holders) *pb.ConfChangeV2 {
	change := &pb.ConfChangeV2{}
	if len(from.Outgoing) > 0 {
		if len(to.Outgoing) > 0 {
			return nil
		}
		return change // leaving the joint state takes an empty change
	}
	add := func(kind pb.ConfChangeType, replicas, except []uint64) {
		for _, replicaID := range replicas {
			if !slices.Contains(except, replicaID) {
				change.Changes = append(change.Changes, &pb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(replicaID)})
			}
		}
	}
	add(pb.ConfChangeAddNode, to.Voters, from.Voters)
	add(pb.ConfChangeAddLearnerNode, to.Learners, from.Learners)
	add(pb.ConfChangeRemoveNode, slices.Concat(from.Voters, from.Learners), slices.Concat(to.Voters, to.Learners))
	if len(change.Changes) == 0 {
		return nil
	}
	if len(to.Outgoing) > 0 {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

func confState(holders view.Holders) *pb.ConfState {
	state := &pb.ConfState{Voters: slices.Clone(holders.Voters), VotersOutgoing: slices.Clone(holders.Outgoing), AutoLeave: new(false)}
	for _, replicaID := range holders.Learners {
		if slices.Contains(holders.Outgoing, replicaID) {
			state.LearnersNext = append(state.LearnersNext, replicaID)
		} else {
			state.Learners = append(state.Learners, replicaID)
		}
	}
	return state
}

func snapshotOf(l *ledger.Ledger) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(l.Index), Term: new(l.Term), ConfState: confState(l.View.Holders)}}
}
