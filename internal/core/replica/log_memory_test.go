package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

func TestEntriesThatWaitToBeAppliedLeaveMemory(t *testing.T) {
	var l log
	l.reset(Position{})
	data := make([]byte, 1<<20)
	for index := uint64(1); index <= 200; index++ {
		l.append([]*pb.Entry{fromDisk(disk.Entry{Index: index, Term: 1, Data: data})})
		l.release(0, 0)
		if held := len(l.cache) * len(data); held == 0 || held > 2*waitingLogBytes {
			t.Fatalf("%d bytes are in memory after entry %d", held, index)
		}
	}
}
