package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestReplicasOfOneDiskDoNotCountOnTheSameRoom(t *testing.T) {
	const backlog = 40 << 20
	var promised [4]int64
	for i := range promised {
		r := &Replica{ledger: new(ledger.Ledger), room: room{free: credit.Headroom + 2*backlog}}
		r.Storage.Promise = func(bytes int64) int64 {
			promised[i] = bytes
			return promised[0] + promised[1] + promised[2] + promised[3] - bytes
		}
		if takes := r.hasRoomForSegments(&incoming{total: backlog}); takes != (i < 2) || takes != (promised[i] != 0) {
			t.Errorf("replica %d takes a thin copy: %v, after the promises %v", i, takes, promised)
		}
	}
}

type stoppedClock struct{ Owner }

func (stoppedClock) Now() time.Duration { return 0 }

func TestAWholeCopyLeavesTheRoomThatOtherReplicasArePromised(t *testing.T) {
	for _, others := range []int64{0, credit.Headroom} {
		// It is working, so that the deletion only queues.
		r := &Replica{Config: Config{Owner: stoppedClock{}}, room: room{free: credit.Headroom}, checkpointer: checkpointer{working: true}}
		r.Storage.Promise = func(int64) int64 { return others }
		if stops := r.outgrows(&incoming{bytes: smallCopyBytes}, 1); stops != (others > 0) {
			t.Errorf("with %d bytes promised, the copy stops: %v", others, stops)
		}
	}
}

// Any other follower would lose the values that it has and the sender lacks. See journal/bugs/fetches-fill-disk.md.
func TestAStateThatLacksSegmentsGoesOnlyToAFollowerThatAddsItsOwn(t *testing.T) {
	for _, follower := range []*standing{nil, {}, {heads: ledger.Heads{1: 5}}, {heads: ledger.Heads{1: 5}, keeps: true}} {
		node, err := raft.NewRawNode(&raft.Config{ID: 1, Storage: raft.NewMemoryStorage(), HeartbeatTick: 1, ElectionTick: 2, MaxInflightMsgs: 1, Logger: quiet})
		if err != nil {
			t.Fatal(err)
		}
		link := &snapshotLink{rate: 1e6}
		out := &outgoing{replicaID: 2, partial: true, image: &Image{snapshot: endlessState{}}, attempt: &attempt{sent: 1}}
		r := &Replica{Config: Config{Owner: link, ChunkBytes: 1 << 20}, consensus: consensus{node: node}, snapshots: snapshots{outgoing: []*outgoing{out}}}
		answer := span{}.appendHeld(wire.AppendBool(wire.AppendUints(nil, 0, 0, 0), true))
		if follower != nil {
			answer = follower.append(answer)
		}
		r.receivePageAck(out.replicaID, new(wire.NewReader(answer)))
		if takes := follower != nil && follower.keeps; (link.carried > 0) != takes || out.closed == takes {
			t.Errorf("%+v was sent %d bytes, and closed is %v", follower, link.carried, out.closed)
		}
	}
}
