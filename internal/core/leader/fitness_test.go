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

func TestANewLeaderAwaitsAnHeirThatTheLastFoundUnfit(t *testing.T) {
	l := solo(t)
	view := l.member.View()
	view.Holders.Voters = []uint64{99}
	l.peers.Unfit, l.peers.KnowsUnfit = l.peers.Unfit.With(99), true
	l.inheritDoubts()
	if l.noteAbsences(view); !l.awaitsArrival(view) {
		t.Error("an heir that restarts during an election is not awaited")
	}
}
