package holders

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// household returns members 1 to n, all with storage, in touch and caught up. Each has the replica of its own
// number, the first three vote, and the first leads.
func household(n uint64) *Facts {
	f := &Facts{Now: time.Hour, View: &view.View{Height: 20}, Own: 1, SavedIndex: 100, SavedHeight: 20, Limit: 1 << 30}
	for id := uint64(1); id <= n; id++ {
		member := view.MemberID(id)
		f.View.Members = append(f.View.Members, view.Member{ID: member, ReplicaID: id, Offers: []string{view.Storage}, Addrs: []string{"here"}})
		f.Ready, f.Progress = append(f.Ready, id), append(f.Progress, Progress{ID: id, Match: 100, Flowing: true})
		f.Hosts = append(f.Hosts, Host{Host: view.Host{Member: member, Boot: 1}, Greeted: true, Hello: msg.Hello{Stores: true, ReplicaID: id}, Holdings: msg.Holdings{ReplicaID: id}})
	}
	f.View.Holders = view.Holders{Voters: []uint64{1, 2, 3}, Learners: slices.Clone(f.Ready[3:])}
	return f
}

func (f *Facts) lose(id uint64) {
	f.Ready = slices.DeleteFunc(f.Ready, func(other uint64) bool { return other == id })
	f.Hosts = slices.DeleteFunc(f.Hosts, func(host Host) bool { return host.Hello.ReplicaID == id })
}

func (s *Steward) decide(f *Facts) (*record.Reconfiguration, bool) {
	s.Review(f)
	return s.Next(f)
}

func TestABodyAtRestNeedsNoChangeAndNoTimer(t *testing.T) {
	var s Steward
	f := household(4)
	for range 2 {
		f.Now += timing.CatchUpTime
		if change, settled := s.decide(f); change != nil || !settled {
			t.Fatalf("the change is %+v, and settled is %v", change, settled)
		}
	}
	if s.Due != timing.Never {
		t.Errorf("another review is due in %v", s.Due-f.Now)
	}
}

func TestAStandbyReplacesASilentHolderOnlyAfterAWhile(t *testing.T) {
	var s Steward
	f := household(4)
	f.lose(3)
	s.Review(f)
	f.Now += timing.SwapAfter - 1
	if change, _ := s.decide(f); change != nil || s.Due != f.Now+1 {
		t.Fatalf("just before its time, the change is %+v and a review is due in %v", change, s.Due-f.Now)
	}
	f.Now++
	want := view.Holders{Voters: []uint64{1, 2, 4}, Outgoing: []uint64{1, 2, 3}, Learners: []uint64{3}}
	if change, _ := s.decide(f); change == nil || !reflect.DeepEqual(change.Holders, want) {
		t.Errorf("the change is %+v, not to %+v", change, want)
	}
}

func TestANewcomerGetsAReplicaOnlyIfItHasRoom(t *testing.T) {
	var s Steward
	f := household(3)
	f.Stored, f.View.Members = 1001, append(f.View.Members, view.Member{ID: 4, Offers: []string{view.Storage}})
	f.Hosts = append(f.Hosts, Host{Host: view.Host{Member: 4}, Greeted: true, Hello: msg.Hello{Stores: true, Condition: msg.Condition{DiskShare: 1600}}})
	if change, _ := s.decide(f); change != nil || !s.TooSmall().Has(4) {
		t.Errorf("without room, the change is %+v, and those too small are %q", change, s.TooSmall())
	}
	f.Stored--
	if change, _ := s.decide(f); change == nil || change.For.Member != 4 || !slices.Equal(change.Holders.Learners, []uint64{21}) {
		t.Errorf("with room, the change is %+v", change)
	}
}

func TestAJointStateEndsOnceMostNewHoldersHaveTheBlobs(t *testing.T) {
	var s Steward
	f := household(4)
	f.UsesBlobs, f.View.Holders = true, view.Holders{Voters: []uint64{1, 2, 4}, Outgoing: []uint64{1, 2, 3}}
	f.Hosts[0].Holdings.Height, f.Hosts[2].Holdings.Height = f.SavedHeight, f.SavedHeight
	if change, _ := s.decide(f); change != nil || !s.AwaitsBlobs() {
		t.Fatalf("a majority of only the old holders has the blobs, and the change is %+v", change)
	}
	f.Hosts[3].Holdings.Height = f.SavedHeight
	if change, _ := s.decide(f); change == nil || len(change.Holders.Outgoing) > 0 {
		t.Errorf("the change is %+v", change)
	}
}

func TestAnHeirThatRestartsDuringItsCopyIsAwaitedUntilItIsLost(t *testing.T) {
	var s Steward
	f := household(3)
	f.Progress[2].Match = 0
	for review := range 3 {
		if _, settled := s.decide(f); settled {
			t.Fatalf("the heir is not awaited at review %d", review)
		}
		f.lose(3)
	}
	f.Now += timing.SwapAfter
	if _, settled := s.decide(f); !settled {
		t.Error("a lost heir holds up a removal")
	}
}

func TestANewLeaderAwaitsAnHeirThatTheLastFoundUnfit(t *testing.T) {
	for _, unfit := range []msg.IDSet{"", msg.IDSet("").With(3)} {
		var s Steward
		f := household(3)
		f.lose(3)
		s.InheritDoubts(f.View, f.Own, unfit, true)
		if _, settled := s.decide(f); settled == unfit.Has(3) {
			t.Errorf("the last leader found %q unfit, and settled is %v", unfit, settled)
		}
	}
}

func TestAnAcceptedShrinkDoesNotWaitBehindAnEarlierRemoval(t *testing.T) {
	var s Steward
	f := household(3)
	f.View.Members[2].Retiring, f.Hosts[0].Holdings.Height = true, f.SavedHeight
	if change, _ := s.decide(f); change != nil {
		t.Fatalf("nobody has accepted a shrink, and the change is %+v", change)
	}
	f.View.Members[1].Retiring, f.View.Members[1].Hasty = true, true
	s.Review(f)
	f.Now += timing.SwapAfter
	if change, _ := s.decide(f); change == nil || !slices.Equal(change.Holders.Voters, []uint64{1}) {
		t.Errorf("the change is %+v", change)
	}
}
