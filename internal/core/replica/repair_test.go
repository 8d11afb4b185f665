package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// slowDisk is the log and the owner of a replica whose writes end only when the test says so.
type slowDisk struct {
	disk.Log
	Owner
	unsynced    []func(error)
	entriesSent int
}

func (d *slowDisk) Append(_ disk.Batch, done func(error)) { d.unsynced = append(d.unsynced, done) }
func (*slowDisk) Now() time.Duration                      { return time.Second }
func (*slowDisk) Post(f func())                           { f() }
func (*slowDisk) Strain() (none Strain)                   { return none }
func (*slowDisk) Reaches(uint64) bool                     { return true }
func (*slowDisk) Supplies(uint64) bool                    { return true }
func (*slowDisk) Message(int) []byte                      { return nil }

func (d *slowDisk) SendTo(_ uint64, message []byte, _ bool) {
	in := wire.NewReader(message)
	in.Uint() // its kind
	d.entriesSent += len(readMessage(1, &in).Entries)
}

func (d *slowDisk) sync() {
	for len(d.unsynced) > 0 {
		d.unsynced[0](nil)
		d.unsynced = d.unsynced[1:]
	}
}

// journal/bugs/repair-leaves-no-leader.md
func TestALeaderThatRepairsTheOthersKeepsTheLongestLog(t *testing.T) {
	d := &slowDisk{}
	r := &Replica{Config: Config{Owner: d, Storage: disk.Storage{Log: d}, Witnesses: &Witnesses{}, AppendBytes: 1 << 20}, ledger: &ledger.Ledger{}}
	r.meta.replicaID, r.ledger.View = 1, &view.View{Holders: view.Holders{Voters: []uint64{1, 2, 3}}}
	r.log.reset(Position{})
	r.Start()
	r.Campaign(0)
	r.Advance()
	d.sync()
	r.SyncBeforeSending(true)
	r.step(&pb.Message{Type: pb.MsgVoteResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(r.meta.term)})
	if r.Advance(); r.Leading() == 0 || d.entriesSent != 0 {
		t.Fatalf("the leader of term %d has sent %d entries that its disk lacks", r.Leading(), d.entriesSent)
	}
	if d.sync(); d.entriesSent != 2 {
		t.Errorf("after its sync, it has sent %d entries to its two followers", d.entriesSent)
	}
}
