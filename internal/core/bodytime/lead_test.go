package bodytime

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// restarted is a leader that has had to guess the time, and has made its first plan.
type restarted struct {
	*Clock
	log *ledger.Speculative
}

// restart gives all the members in reach a calendar that is so far past the log's last entry.
func restart(members, inReach int, past time.Duration) restarted {
	c := newClock()
	for range inReach - 1 {
		c.peers.All = append(c.peers.All, &peers.Peer{Greeted: true, WallOffset: c.wallOffset})
	}
	v := &view.View{Members: make([]view.Member, members), Plan: view.Plan{Epoch: 3}, Clock: view.Clock{Term: 1}}
	log := ledger.NewSpeculative(&ledger.Ledger{Metadata: judge.Metadata{View: v, Time: int64(c.wallOffset - past)}}, 2)
	c.Lead(log, 2)
	first := c.Retiming(log)
	log.View.Clock = view.Clock{Term: 2, Unset: first.Unset, Skew: first.By}
	return restarted{c, log}
}

// after lets time pass and the leader's calendar then jump, and returns the step that the Body would take.
func (r restarted) after(wait, jump time.Duration) time.Duration {
	if r.member.Now += wait; jump != 0 {
		r.wallOffset, r.jumpedAt = r.wallOffset+jump, r.member.Now
	}
	return time.Duration(r.Retiming(r.log).By)
}

func TestCalendarsThatStartBeforeTheLogMustInsist(t *testing.T) {
	r := restart(3, 3, -720*time.Hour)
	if step := time.Duration(r.log.View.Clock.Skew) + r.after(time.Minute, 0); step != 0 {
		t.Fatalf("the time stepped by %v", step)
	}
	if step := r.after(timing.LoneJumpDelay, 0); step != -720*time.Hour {
		t.Errorf("in the end it stepped by %v", step)
	}
}

func TestAGuessYieldsToTheOnlyCalendarInReach(t *testing.T) {
	for members := 1; members <= 2; members++ {
		if step := restart(members, 1, 0).after(3*time.Second, 8*time.Hour); step != 8*time.Hour {
			t.Errorf("with %d members, a calendar that was set after the start gave a step of %v", members, step)
		}
		r := restart(members, 1, 0)
		if early, late := r.after(time.Hour, 8*time.Hour), r.after(timing.LoneJumpDelay, 0); early != 0 || late != 8*time.Hour {
			t.Errorf("with %d members, a later jump gave steps of %v and %v", members, early, late)
		}
	}
	r := restart(2, 2, 0)
	r.peers.All = nil
	if step := r.after(time.Second, time.Hour) + r.after(time.Hour, 0); step != 0 {
		t.Errorf("one calendar moved a time that two had agreed on by %v", step)
	}
}

func TestAStartSoonAfterAGuessIsMarked(t *testing.T) {
	for ran, soon := range map[time.Duration]bool{time.Minute: true, time.Hour: false} {
		first := restart(3, 3, 0)
		first.log.View.Clock.Term = 1
		began := first.Retiming(first.log).Began
		first.log.View.Clock.Began, first.log.Time = began, began+int64(ran)
		second := newClock()
		if second.Lead(first.log, 3); second.Retiming(first.log).Soon != soon {
			t.Errorf("after a run of %v the next start gave %+v", ran, second.Retiming(first.log))
		}
	}
}

// The leader has restarted, and the only other member at home has its time from the leader before the last.
func TestABlindHoldersTimeSparesASetbackAndCanDoNoMore(t *testing.T) {
	const home = time.Hour
	for name, c := range map[string]struct{ blind, want time.Duration }{
		"it agrees":        {home - time.Millisecond, home - time.Millisecond},
		"it is far ahead":  {2 * home, home},
		"it is far behind": {0, home - timing.QuickTrip},
	} {
		clock, v := newClock(), &view.View{Plan: view.Plan{Term: 3}, Clock: view.Clock{Term: 1}}
		keeper := func(teller uint64, offset time.Duration) *peers.Peer {
			p := &peers.Peer{Greeted: true, TimeOffset: offset}
			p.Greeting.TimeTerm, p.Greeting.Teller = 1, teller
			return p
		}
		blind := keeper(3, c.blind)
		blind.Blind = true
		clock.peers.All = []*peers.Peer{blind}
		if _, _, found := clock.keptOffset(v); found {
			t.Errorf("%s: the time was taken from the blind holder alone", name)
		}
		clock.peers.All = append(clock.peers.All, keeper(2, home))
		if got, _, _ := clock.keptOffset(v); got != c.want {
			t.Errorf("%s: the offset is %v, not %v", name, got, c.want)
		}
	}
}
