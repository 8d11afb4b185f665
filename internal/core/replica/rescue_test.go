package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestAJointViewCommitsOnlyTheEntryThatHoldsItsPlan(t *testing.T) {
	const term = 2
	joint := ledger.Holders{Voters: []uint64{1, 2, 4}, Outgoing: []uint64{1, 2, 3}}
	saved := ledger.Plan{Epoch: 5, Term: term, Hosts: []ledger.Host{{Member: 1, Boot: 7}}}
	for name, c := range map[string]struct {
		logged *ledger.Plan
		isHead bool
		commit uint64
	}{
		"the head":            {&saved, true, 1},
		"before the head":     {&saved, false, 1},
		"a later epoch":       {&ledger.Plan{Epoch: 6, Term: term, Hosts: saved.Hosts}, false, 0},
		"another boot's plan": {&ledger.Plan{Epoch: 5, Term: term, Hosts: []ledger.Host{{Member: 1, Boot: 8}}}, false, 0},
		"format 1, which the next term may repeat": {nil, true, 0},
	} {
		r := &Replica{Config: Config{AppendBytes: 1 << 20}, ledger: &ledger.Ledger{}, meta: meta{replicaID: 4, term: term}}
		r.ledger.View = &ledger.View{Holders: ledger.Holders{Voters: joint.Outgoing, Learners: []uint64{4}}}
		command := ledger.Command{Reconfiguration: &ledger.Reconfiguration{Holders: joint}, Plan: c.logged}
		data, err := proto.Marshal(&pb.ConfChangeV2{Context: wire.AppendBytes(ledger.BeginEntry(nil, 0, 0), r.ledger.Encode(command))})
		if err != nil {
			t.Fatal(err)
		}
		r.log.reset(Position{})
		r.log.append([]*pb.Entry{{Index: new(uint64(1)), Term: new(uint64(term)), Type: pb.EntryConfChangeV2.Enum(), Data: data}})
		r.Start()

		view := &ledger.View{Height: 2, Holders: joint, Plan: saved}
		if c.isHead {
			view.Head = ident.Sum(wire.MustJSON(command))
		}
		r.LearnJoint(view)
		if status := r.node.BasicStatus(); status.GetCommit() != c.commit || r.Err() != nil {
			t.Errorf("%s: committed through %d, not %d: %v", name, status.GetCommit(), c.commit, r.Err())
		}
	}
}
