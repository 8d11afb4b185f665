package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestSmallAppendsShareAUnitOfAReplaysWindow(t *testing.T) {
	r, replay := new(Replica), &catchUp{replicaID: 2}
	r.replays = []*catchUp{replay}
	for index := range uint64(100) {
		entry := &pb.Entry{Index: new(index + 1), Data: make([]byte, replayUnit/64)}
		r.holdReplay(&pb.Message{To: new(uint64(2)), Index: &index, Commit: &index, Entries: []*pb.Entry{entry}})
	}
	part, rest, _ := splitAppend(replay.held, 1)
	if len(part.Entries) != 64 || rest.GetIndex() != 64 || len(rest.GetEntries()) != 36 || rest.GetCommit() != 99 {
		t.Errorf("the first part has %d entries, and %d follow from %d", len(part.Entries), len(rest.GetEntries()), rest.GetIndex())
	}
}
