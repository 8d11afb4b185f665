package election

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestAmongHoldersThatDoubtTheirLinksTheLatestGivesWay(t *testing.T) {
	const replicaID = 99
	m, set := coretest.Holder(t)
	e := New(m, set)
	holders := ledger.Holders{Voters: []uint64{m.Replica.ReplicaID(), replicaID}}
	// turn returns this member's wait beside another holder, given how long ago each was wedged.
	turn := func(own, other time.Duration) time.Duration {
		set.Me.Stumble(m.Now - other)
		set.All = []*peers.Peer{{ReplicaID: replicaID, Greeting: msg.Greeting{Presence: msg.Presence{Ready: true, Priority: e.Priority()}}}}
		set.Me.Stumble(m.Now - own)
		return e.turn(holders)
	}
	for _, ago := range [][2]time.Duration{{0, timing.FreshDoubt}, {timing.FreshDoubt, timing.UnsteadyFor}} {
		if latest, earlier := turn(ago[0], ago[1]), turn(ago[1], ago[0]); latest != timing.Reluctance || earlier != 0 {
			t.Errorf("holders that were wedged %v ago wait %v and %v", ago, latest, earlier)
		}
	}
}
