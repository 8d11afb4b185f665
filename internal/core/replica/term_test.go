package replica

import (
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestACampaignEndsOnlyIfItCountsTheDistrustedVote(t *testing.T) {
	const term, backer, bystander = 4, 2, 3
	r := &Replica{Config: Config{AppendBytes: 1 << 20}, ledger: &ledger.Ledger{}, meta: meta{replicaID: 1, term: term - 1}}
	r.ledger.View = &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3, 4, 5}}}
	r.log.reset(Position{})
	r.Start()
	r.Campaign(term - 1)
	r.step(&pb.Message{Type: pb.MsgVoteResp.Enum(), From: new(uint64(backer)), To: new(uint64(1)), Term: new(uint64(term))})

	if r.DistrustVote(bystander); r.node.BasicStatus().RaftState != raft.StateCandidate {
		t.Error("the campaign ended over a replica that had not voted")
	}
	r.DistrustVote(backer)
	if status := r.node.BasicStatus(); status.RaftState != raft.StateFollower || status.GetTerm() <= term {
		t.Errorf("it is a %v in term %d, and could still win term %d", status.RaftState, status.GetTerm(), term)
	}
}
