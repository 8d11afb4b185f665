package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

func TestGatheringFactsAllocatesNothing(t *testing.T) {
	l := solo(t)
	l.servers = append(l.servers, l.linkTo(l.peers.Me))
	allocations := testing.AllocsPerRun(10, func() {
		l.member.Now += timing.QueueTime
		l.noteDisks()
		l.pollStorage()
		l.pollEntrance()
		l.holderFacts()
	})
	if allocations > 0 {
		t.Errorf("a poll makes %v allocations", allocations)
	}
}
