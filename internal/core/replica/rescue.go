package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Raft spreads news of a commit only from a leader, and uses a change of holders only once it is
// known to be committed. That can wedge a Body: a candidate still in the joint state needs the
// vote of an outgoing holder, which refuses it for a shorter log, and cannot stand itself because
// it knows that it is out. So whoever refuses a candidate also tells it what is committed.

func (r *Replica) tellCommitted(candidate *pb.Message) {
	if r.ledger == nil || !(Position{candidate.GetIndex(), candidate.GetLogTerm()}).Before(r.Last()) {
		return
	}
	index := min(r.ledger.Index, candidate.GetIndex())
	if term, err := r.log.Term(index); err == nil {
		r.Owner.SendTo(candidate.GetFrom(), wire.AppendUints(r.Owner.Message(24), kindCommitted, index, term), false)
	}
}

func (r *Replica) receiveCommitted(from uint64, in *wire.Reader) {
	index, term := in.Uint(), in.Uint()
	// Only with no write under way is the log on disk the one that Raft has.
	if r.Advance(); in.Err() != nil || r.node == nil || r.leading != 0 || len(r.writes) > 0 || index <= r.meta.commit {
		return
	}
	if own, err := r.log.Term(index); err == nil && own == term {
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &from, To: new(r.meta.seat), Term: new(r.meta.term), Commit: &index})
	}
}
