package divergence

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestAVouchExcusesOnlyThoseOutOfReach(t *testing.T) {
	m, set := coretest.Holder(t)
	saved := m.Saved().View
	saved.Rules = 0
	for i, name := range []string{"behind", "away"} {
		saved.Members = append(saved.Members, view.Member{ID: view.MemberID(10 + i), Name: name, Key: ident.Key{byte(10 + i)}, ReplicaID: uint64(10 + i)})
	}
	for _, member := range saved.Members[1:] {
		saved.Holders.Voters = append(saved.Holders.Voters, member.ReplicaID)
	}
	saved.Plan.Roster = saved.Name(saved.Holders)
	m.SetView(saved)
	behind := &peers.Peer{Key: ident.Key{10}, Greeted: true}
	set.All = append(set.All, behind)
	a := New(m, set)
	a.Vouched()
	for _, greeted := range []bool{true, false} {
		behind.Greeted = greeted
		if _, missing := a.gather(); !slices.Equal(missing, []string{"behind"}) {
			t.Errorf("it waits for %q", missing)
		}
		if may, _ := a.MayOpen(); may {
			t.Error("it opens without the state of a holder that was in reach")
		}
	}
	behind.Greeted, behind.Greeting.Tally = true, a.tally()
	if may, _ := a.MayOpen(); !may {
		t.Errorf("it does not open: %s", a.unopened)
	}
}
