package replica

import "testing"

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
