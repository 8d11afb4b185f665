package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

func TestAnHeirThatRestartsDuringItsCopyIsAwaitedUntilItIsLost(t *testing.T) {
	l, heir := solo(t), &peers.Peer{ReplicaID: 99}
	view := l.speculative.View
	view.Holders.Voters, l.peers.All = []uint64{heir.ReplicaID}, []*peers.Peer{heir}
	for _, heir.Greeting.Ready = range []bool{true, false, false} {
		if l.noteAbsences(view); !l.awaitsArrival(view) {
			t.Fatalf("an heir with ready %v is not awaited", heir.Greeting.Ready)
		}
	}
	if l.member.Now += timing.SwapAfter; l.awaitsArrival(view) {
		t.Error("a lost heir holds up a removal")
	}
}
