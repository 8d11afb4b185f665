package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Raft spreads news of a commit only from a leader, and uses a change of holders only once it is
// known to be committed. That can wedge a Body: a candidate still in the joint state needs the
// vote of an outgoing holder, which refuses it for a shorter log, and cannot stand itself because
// it knows that it is out. So a holder whose log is too short asks what is committed.

// AskCommitted has another replica say how much of this one's log is.
func (r *Replica) AskCommitted(replicaID uint64) {
	r.request = nil
	r.Owner.SendTo(replicaID, wire.AppendUints(r.Owner.Message(16), kindAskCommitted, r.log.last()), false)
}

func (r *Replica) tellCommitted(to, last uint64) {
	index := min(r.meta.commit, r.log.last(), last)
	if r.ledger != nil {
		index = min(r.ledger.Index, r.log.last(), last)
	} else if !r.Blind() || len(r.writes) > 0 { // A write may be replacing what is on the disk.
		return
	}
	if term, err := r.log.Term(index); err == nil {
		r.Owner.SendTo(to, wire.AppendUints(r.Owner.Message(24), kindCommitted, index, term), false)
	}
}

// receiveCommitted ignores an answer that a campaign has overtaken, since Raft would end that.
func (r *Replica) receiveCommitted(from uint64, in *wire.Reader) {
	if index, term := in.Uint(), in.Uint(); in.Err() == nil && r.request == nil && r.atRest() {
		r.commitThrough(from, index, term)
	}
}

// atRest reports whether a follower has no write under way. Only then is the log on disk the one that Raft has.
func (r *Replica) atRest() bool {
	r.Advance()
	return r.node != nil && r.leading == 0 && len(r.writes) == 0
}

// LearnJoint commits the entry that began a saved view's joint state, if the log has it. After a power cut no
// replica may know of that commit, while a newcomer has the only log that the others' guards let them vote for.
// An index and a term name one entry, so this is as safe as the news of any other commit.
func (r *Replica) LearnJoint(view *view.View) {
	defer r.guard()
	other := slices.IndexFunc(view.Holders.Outgoing, func(replicaID uint64) bool { return replicaID != r.meta.replicaID })
	if other >= 0 && r.ledger != nil && view.JointAt.Index > r.meta.commit && r.atRest() {
		r.commitThrough(view.Holders.Outgoing[other], view.JointAt.Index, view.JointAt.Term)
	}
}

func (r *Replica) commitThrough(from, index, term uint64) {
	if own, err := r.log.Term(index); err == nil && own == term && index > r.meta.commit {
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &from, To: new(r.meta.replicaID), Term: new(r.meta.term), Commit: &index})
	}
}

// learnCommitted commits as much of the log as is in another replica's history, and returns how much that is.
// It does nothing while entries are being written, since the log on disk is then not the one that Raft has.
func (r *Replica) learnCommitted(from uint64, history ledger.Terms) (committed uint64, known bool) {
	r.Advance()
	if r.node == nil || r.leading != 0 || r.installing || slices.ContainsFunc(r.writes, func(w write) bool { return len(w.entries) > 0 }) {
		return 0, false
	}
	end := r.log.last()
	for _, first := range slices.Backward(r.log.terms) {
		if last, shared := history.Ends[first.Term]; shared {
			committed = min(end, last)
			if committed > r.meta.commit {
				r.request = nil
				r.commitThrough(from, committed, first.Term)
				r.Advance()
			}
			break
		}
		end = first.Index - 1
	}
	return committed, true
}
