package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

func TestTheLogKeepsWhatWasAppliedAheadUntilRaftHasHandedItOver(t *testing.T) {
	r := newSnapshotRig(t, 1).sender
	r.log.disk = trimmedLog{}
	for range 100 {
		r.log.extend(1, 1<<20)
	}
	r.aheadTo, r.checkpoint.Index = r.log.last(), r.log.last()
	if r.trimLog(); r.log.base > r.node.BasicStatus().Applied {
		t.Errorf("the log begins after %d, and Raft has yet to read entry %d", r.log.base, r.node.BasicStatus().Applied+1)
	}
}

// Its term would open, and Raft would drop its first change of holders without a word.
func TestALeaderThatIsStillAheadFromAnEarlierTermWaitsForItsDisk(t *testing.T) {
	for term, want := range map[uint64]bool{1: true, 3: false} {
		r := newSnapshotRig(t, 1).sender
		r.leading, r.meta.commit, r.aheadTo, r.ledger.Index, r.ledger.Term = term, 2, 1, 1, 1
		r.writes = []write{{entries: []*pb.Entry{fromDisk(disk.Entry{Index: 1, Term: 1}), fromDisk(disk.Entry{Index: 2, Term: term})}}}
		if got := r.nextAhead() != nil; got != want {
			t.Errorf("in term %d, it applies ahead: %v", term, got)
		}
	}
}
