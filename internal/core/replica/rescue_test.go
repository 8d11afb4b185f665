package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestAJointViewCommitsOnlyTheEntryThatBeganIt(t *testing.T) {
	const term = 2
	before, joint := view.Holders{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}, view.Holders{Voters: []uint64{1, 2, 4}, Outgoing: []uint64{1, 2, 3}}
	for name, c := range map[string]struct {
		saved  view.Place
		commit uint64
	}{
		"that entry":                         {view.Place{Index: 1, Term: term}, 1},
		"the same bytes, from the next term": {view.Place{Index: 1, Term: term + 1}, 0},
		"an entry that has not come":         {view.Place{Index: 2, Term: term}, 0},
		"a view of format 1":                 {view.Place{}, 0},
	} {
		r := &Replica{Config: Config{AppendBytes: 1 << 20}, ledger: &ledger.Ledger{}, meta: meta{replicaID: 4, term: term}}
		r.ledger.View = &view.View{Holders: before}
		command := record.Command{Reconfiguration: &record.Reconfiguration{Holders: joint}}
		data, err := proto.Marshal(&pb.ConfChangeV2{Context: wire.AppendBytes(record.BeginEntry(nil, 0, 0), r.ledger.Encode(command))})
		if err != nil {
			t.Fatal(err)
		}
		r.log.reset(Position{})
		r.log.append([]*pb.Entry{{Index: new(uint64(1)), Term: new(uint64(term)), Type: pb.EntryConfChangeV2.Enum(), Data: data}})
		r.Start()

		r.LearnJoint(&view.View{Height: 2, Head: ident.Sum(wire.MustJSON(command)), Holders: joint, JointAt: c.saved})
		if status := r.node.BasicStatus(); status.GetCommit() != c.commit || r.Err() != nil {
			t.Errorf("%s: committed through %d, not %d: %v", name, status.GetCommit(), c.commit, r.Err())
		}
	}
}
