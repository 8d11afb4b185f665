package replica

import (
	"testing"

	"go.etcd.io/raft/v3"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// The leader builds its next entry in the same memory. If a new Raft fails this, Propose must copy.
func TestAProposalDoesNotShareItsCallersMemory(t *testing.T) {
	r := &Replica{}
	r.log.reset(Position{})
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: storage{&r.log, r}, Logger: quiet, HeartbeatTick: 1, ElectionTick: 2, MaxInflightMsgs: 1, AsyncStorageWrites: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	node.ApplyConfChange(confChange(view.Holders{}, view.Holders{Voters: []uint64{1}}))
	r.node, r.meta.replicaID = node, 1
	r.Campaign(0)
	r.respond(node.Ready().Messages[0].Responses) // its own vote

	entry := []byte("proposed")
	if !r.Propose(entry) {
		t.Fatal("the only voter does not lead")
	}
	clear(entry)
	if entries := node.Ready().Entries; string(entries[len(entries)-1].Data) != "proposed" {
		t.Errorf("the log has %v", entries)
	}
}
