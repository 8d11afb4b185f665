package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestOnlyAMemberThatValuesWaitForHasThemRefused(t *testing.T) {
	const self, gateway, runner, holder, otherHolder, idle = 0, 1, 2, 3, 4, 5
	refusedShare := func(level uint64, strained ...int) float64 {
		l, _ := looped(coretest.LedgerWithValues(t))
		m := l.member
		l.running = 7
		l.saved.View = &ledger.View{Holders: ledger.Holders{Voters: []uint64{1 + self, 1 + holder, 1 + otherHolder}}}
		for i := range uint64(idle + 1) {
			l.downlinks = append(l.downlinks, l.linkTo(&peers.Peer{}))
			l.downlinks[i].hello.Seat, l.downlinks[i].epoch = 1+i, 6
		}
		l.downlinks[self].Peer, l.downlinks[runner].epoch = l.peers.Me, l.running
		for _, i := range strained {
			l.downlinks[i].strain = level
		}
		var refused time.Duration
		for ; m.Now < shedPeriod; m.Now += time.Millisecond {
			if l.bottleneck(l.downlinks[gateway]) != nil {
				refused += time.Millisecond
			}
		}
		return refused.Seconds() / shedPeriod.Seconds()
	}
	for _, strained := range [][]int{{self}, {gateway}, {runner}, {holder, otherHolder}, {self, gateway, runner}} {
		if some, all := refusedShare(msg.StrainLevels/4, strained...), refusedShare(msg.StrainLevels, strained...); some != 0.25 || all != 1 {
			t.Errorf("with %v strained, %v of the values are refused, and at worst %v", strained, some, all)
		}
	}
	if share := refusedShare(msg.StrainLevels, holder, idle); share != 0 {
		t.Errorf("%v of the values are refused for members that nobody waits for", share)
	}
}
