package holders

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// flags applies the updates that are due, as the judge would, and reports whether the third member is then a sleeper.
func (s *Steward) flags(f *Facts) bool {
	s.Review(f)
	third := &f.View.Members[2]
	for _, update := range s.Sleepers(f) {
		if update.Sleeper != nil {
			third.Sleeper, third.Wakeful = *update.Sleeper, third.Wakeful || !*update.Sleeper
		}
		if update.Dozes != nil {
			third.Dozes = *update.Dozes
		}
	}
	return third.Sleeper
}

func TestAMemberIsASleeperFromALongAbsenceUntilItHasStayedForDays(t *testing.T) {
	var s Steward
	f := household(3)
	host := f.Hosts[2]
	f.lose(3)
	s.flags(f)
	if f.Now += timing.SleeperAfter - 1; s.flags(f) || s.Due != f.Now+1 {
		t.Fatalf("it is flagged early, or a review is due in %v", s.Due-f.Now)
	}
	if f.Now++; !s.flags(f) {
		t.Fatal("it is not flagged")
	}
	host.StaysSince = f.Now
	f.Hosts = append(f.Hosts, host)
	if f.Now += timing.WakefulAfter - 1; !s.flags(f) || s.Due != f.Now+1 {
		t.Fatalf("it is cleared early, or a review is due in %v", s.Due-f.Now)
	}
	if f.Now++; s.flags(f) {
		t.Error("it is not cleared")
	}
}

func TestALaptopThatNeverSleepsIsClearedUntilItDoes(t *testing.T) {
	var s Steward
	f := household(3)
	condition := &f.Hosts[2].Hello.Condition
	if condition.Battery = true; !s.flags(f) {
		t.Fatal("a battery does not make a sleeper")
	}
	f.Now += timing.WakefulAfter
	for _, condition.Sleeping = range []bool{false, false, true, true} {
		if s.flags(f) != condition.Sleeping {
			t.Fatalf("after days in touch, sleeping is %v and its flag is not", condition.Sleeping)
		}
	}
}

func TestAHolderThatIsStartingKeepsItsSeatForMinutes(t *testing.T) {
	var s Steward
	f := household(4)
	f.lose(3)
	f.Starting = []view.MemberID{3}
	s.Review(f)
	f.Now += timing.ShrinkAfter - 1
	if change, _ := s.decide(f); change != nil {
		t.Fatalf("the change is %+v", change)
	}
	f.Now++
	if change, _ := s.decide(f); change == nil {
		t.Error("a start that never ends keeps the seat")
	}
}

// journal/bugs/reboot-gives-laptops-the-majority.md
func TestABoardTakesItsSeatBackFromSleepersAtOnce(t *testing.T) {
	for _, both := range []bool{false, true} {
		var s Steward
		f := household(3)
		f.View.Members[1].Sleeper, f.View.Members[2].Sleeper = true, both
		f.View.Members = append(f.View.Members, view.Member{ID: 4, Addrs: []string{"here"}})
		f.Hosts = append(f.Hosts, Host{Host: view.Host{Member: 4}, Greeted: true, Hello: msg.Hello{Stores: true}, SettledAt: f.Now + timing.UnsteadyFor})
		if change, _ := s.decide(f); (change != nil) != both {
			t.Errorf("if it is %v that sleepers are the majority, the change is %+v", both, change)
		}
	}
}

// journal/bugs/swap-spoils-clean-reboot.md
func TestNoSwapBeginsThatNeedsAHolderWhichIsStopping(t *testing.T) {
	var s Steward
	f := household(4)
	f.lose(3)
	s.Review(f)
	f.Now += timing.SwapAfter
	f.Hosts[1].Hello.Condition.Leaving = true
	if change, _ := s.decide(f); change != nil {
		t.Errorf("the change is %+v", change)
	}
}

func TestARemoteHolderDoesNotHoldAloneWhenAllAtHomeDecline(t *testing.T) {
	var s Steward
	f := household(3)
	f.View.Members[0].Declines, f.View.Members[1].Declines, f.View.Members[2].Remote = true, true, true
	for i := range f.Hosts {
		f.Hosts[i].Holdings.Height = f.SavedHeight
	}
	if change, _ := s.decide(f); change != nil && slices.Equal(change.Holders.Voters, []uint64{3}) {
		t.Errorf("the change is %+v", change)
	}
}
