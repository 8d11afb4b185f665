package schedule

import (
	"slices"
	"testing"
	"time"
)

func TestBodiesThatRecoverGoFirstAndThoseThatCatchUpLast(t *testing.T) {
	const at = time.Hour
	rank := func(used time.Duration, mending, behind bool) time.Duration {
		a := account{used: used, era: at / halfLife, mending: mending, behind: behind}
		a.rate(at)
		return a.rank
	}
	const used = 10 * time.Millisecond
	ranks := []time.Duration{
		rank(used, true, true),      // it is back, and has no leader yet
		rank(2*used, true, false),   // it has just lost its leader
		rank(used, false, false),    // it is undisturbed
		rank(4*used, false, false),  // and busier
		rank(used, false, true),     // it is back, and behind
		rank(100*used, true, false), // no claim excuses hogging
	}
	if !slices.IsSorted(ranks) || len(slices.Compact(ranks)) != 6 {
		t.Errorf("the ranks are %v", ranks)
	}
}

func TestCatchingUpRestsOnlyBesideBodiesAtWork(t *testing.T) {
	const at, turn = time.Hour, 20 * time.Millisecond
	var b budget
	returned, other := &account{class: working}, &account{class: working}
	b.charge(returned, at-time.Millisecond, at)
	returned.class = catchingUp
	if b.charge(returned, at, at+turn); returned.restUntil != 0 {
		t.Error("a Body rests although it has the loop to itself")
	}
	b.charge(other, at+turn, at+2*turn)
	if b.charge(returned, at+2*turn, at+3*turn); returned.restUntil != at+6*turn || other.restUntil != 0 {
		t.Errorf("they rest until %v and %v", returned.restUntil-at, other.restUntil)
	}
	if hog, light := b.due(&account{lastTurn: turn}), b.due(&account{}); hog != at+4*turn || light != 0 {
		t.Errorf("another hog waits until %v, and a light Body until %v", hog-at, light)
	}
	if returned.class = recovering; b.binds(returned, at+3*turn) {
		t.Error("a Body that has lost its leader goes on resting")
	}
}

func TestABodyWithMuchToDoIsNotStarvedByManyWithLittle(t *testing.T) {
	const turn, began = time.Millisecond, time.Hour
	var b budget
	heavy := account{used: 100 * turn, era: began / halfLife}
	for at := began; at < began+110*turn; at += turn {
		light := account{used: turn / 10, era: at / halfLife}
		heavy.rate(at)
		if light.rate(at); heavy.rank < light.rank {
			b.charge(&heavy, at, at+100*turn)
			if heavy.rate(at + 100*turn); heavy.rank < light.rank {
				t.Error("it goes first again straight after its turn")
			}
			return
		}
	}
	t.Error("it waited for longer than its own last turn took")
}

func TestASliceIsShortButWorthATurn(t *testing.T) {
	for empty, want := range map[time.Duration]time.Duration{20 * time.Microsecond: 2 * time.Millisecond, time.Millisecond: 5 * time.Millisecond} {
		s, task := New(new(Bodies)), new(Task)
		s.Charge(task, 0, time.Microsecond) // it was skipped
		for _, took := range []time.Duration{50 * empty, empty, 100 * empty} {
			s.Take(task, nil)
			s.Charge(task, 0, took)
		}
		if s.Slice() != want {
			t.Errorf("if an empty turn takes %v, a slice is %v", empty, s.Slice())
		}
	}
}

// round plays one in which turns take no time, and returns who had them.
func round(s *Scheduler, at time.Duration) (turns []*Task) {
	if begun, _ := s.Gather(at); !begun {
		return nil
	}
	s.Rank()
	for t := s.Next(at); t != nil; t = s.Next(at) {
		s.Take(t, nil)
		turns = append(turns, t)
	}
	s.End()
	return turns
}

func TestARestingBodyHasItsTurnAfterwardsOrWhenItEnds(t *testing.T) {
	const at, rest = time.Hour, 50 * time.Millisecond
	s := New(new(Bodies))
	s.budget = budget{worked: &account{}, workedAt: at}
	resting, ending := new(Task), new(Task)
	for _, task := range []*Task{resting, ending} {
		task.SetNeed(false, true)
		task.restUntil = at + rest
		s.Add(task, Event{})
	}
	if turns := append(round(s, at), round(s, at+rest-1)...); len(turns) > 0 {
		t.Error("a turn came early")
	}
	if s.Urge(ending); !slices.Equal(round(s, at+rest-1), []*Task{ending}) {
		t.Error("a Body that is ending had to rest")
	}
	if s.Retire(ending); !slices.Equal(round(s, at+rest), []*Task{resting}) {
		t.Error("the rest did not end")
	}
}

func TestThoseThatALongRoundPassesOverGoFirstInTheNext(t *testing.T) {
	const at, ended = time.Hour, time.Hour + 2*roundTime
	s, hog, passed := New(new(Bodies)), new(Task), new(Task)
	for range eventsPerTurn + 1 {
		s.Add(hog, Event{})
	}
	s.Add(passed, Event{})
	s.Gather(at)
	s.Rank()
	if first := s.Next(at); first != hog || len(s.Take(hog, nil)) != eventsPerTurn {
		t.Fatal("the first turn did not take its share of events")
	}
	if s.Charge(hog, at, ended); s.Next(ended) != nil || s.End() != 0 {
		t.Fatal("the round went on, or the loop rests with work in hand")
	}
	if !slices.Equal(round(s, ended), []*Task{passed, hog}) {
		t.Error("the hog went first again")
	}
}
