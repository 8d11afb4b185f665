package election

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/tunnel"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestAmongHoldersThatDoubtTheirLinksTheLatestGivesWay(t *testing.T) {
	const replicaID = 99
	m, set := coretest.Holder(t)
	e := New(m, set, tunnel.New(m, nil, nil))
	holders := view.Holders{Voters: []uint64{m.Replica.ReplicaID(), replicaID}}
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

func TestAHolderThatReachesAMajorityDirectlyGoesFirst(t *testing.T) {
	m, set := coretest.Holder(t)
	e := New(m, set, tunnel.New(m, nil, nil))
	holders := view.Holders{Voters: []uint64{m.Replica.ReplicaID(), 99}}
	for _, tunnelled := range []bool{false, true} {
		ballot := msg.Ballot{End: m.Replica.End(), Load: 100, Indirect: tunnelled}
		set.All = []*peers.Peer{{ReplicaID: 99, Greeting: msg.Greeting{Presence: msg.Presence{Ready: true, Priority: e.Priority(), Ballot: ballot}}}}
		if wait := e.turn(holders); wait == 0 != tunnelled {
			t.Errorf("beside a busier holder with tunnelled %v, it waits %v", tunnelled, wait)
		}
	}
}

// Only one of the new holders ends a change, so an outgoing leader needs a reason to give way to it.
func TestARetiringHolderWouldLeadToEndAChangeThatKeepsIt(t *testing.T) {
	m, set := coretest.Holder(t)
	e, self := New(m, set, tunnel.New(m, nil, nil)), m.Replica.ReplicaID()
	m.Saved().View.Holders = view.Holders{Voters: []uint64{99}, Outgoing: []uint64{self}}
	outgoing := e.Priority()
	m.Saved().View.Holders = view.Holders{Voters: []uint64{self}, Outgoing: []uint64{99}}
	m.View().Members[0].Retiring = true
	if kept := e.Priority(); kept <= outgoing || kept >= msg.Modest {
		t.Errorf("its priority is %d, and an outgoing holder's %d", kept, outgoing)
	}
}
