package replica

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ledger"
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
