package history_test

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// sharedStory has a host that lacks only a display.
func sharedStory(t *testing.T, shape workload.Shape, seed uint64) *story {
	s := newStory(t, shape, seed, 80)
	s.Offers("blind", "storage", "sensor")
	return s
}

func TestRecoveriesThatAreExcusedForAnotherSourceAreCounted(t *testing.T) {
	count := func(shape workload.Shape, host string) (held int64) {
		for seed := range uint64(100) {
			s := sharedStory(t, shape, seed)
			s.Disturbed(0, []string{host})
			held += s.Summary().HeldBehind
		}
		return held
	}
	some, whole, apart := count(workload.Mixed, "blind"), count(workload.Mixed, "all"), count(workload.Reference, "blind")
	if t.Log(some, "in mixed programs"); some == 0 || whole != 0 || apart != 0 {
		t.Errorf("it counts %d where every component has a host, and %d where no paths meet", whole, apart)
	}
}

func TestAWaitBehindAnotherSourceCountsAsLateOnlyIfItIs(t *testing.T) {
	count := func(flowing bool) (total history.Summary) {
		for seed := range uint64(100) {
			s := sharedStory(t, workload.Mixed, seed)
			if s.Disturbed(0, []string{"blind"}); s.Summary().HeldBehind == 0 {
				continue
			}
			s.now = history.RecoveryLimit - time.Second
			for range 100 { // so that some pass every filter
				for sender := range s.senders {
					if v := s.send(sender, history.Saved); flowing {
						for _, output := range s.program.Outputs {
							s.deliver(output, v)
						}
					}
				}
			}
			s.Tick(history.RecoveryLimit + time.Millisecond)
			total.Add(s.Summary())
		}
		return total
	}
	stuck := count(false)
	if stuck.HeldLate == 0 || stuck.HeldLate != stuck.HeldBehind {
		t.Errorf("%d of %d outputs that delivered nothing count as late", stuck.HeldLate, stuck.HeldBehind)
	}
	if flowing := count(true); flowing.HeldLate != 0 {
		t.Errorf("%d outputs that delivered in time count as late", flowing.HeldLate)
	}
}

func TestAWaitBehindAnotherSourceCanBeHeldToTheLimit(t *testing.T) {
	late := func(strict bool) (total history.Summary) {
		for seed := range uint64(100) {
			s := sharedStory(t, workload.Mixed, seed)
			if !strict {
				s.Language(6)
			}
			s.Disturbed(0, []string{"blind"})
			s.now = history.RecoveryLimit - time.Second
			for range 100 {
				for sender := range s.senders {
					s.send(sender, history.Saved)
				}
			}
			s.Tick(history.RecoveryLimit + time.Millisecond)
			total.Add(s.Summary())
		}
		return total
	}
	if lax, strict := late(false), late(true); lax.HeldLate <= strict.HeldLate || strict.Violations+strict.HeldLate != lax.Violations+lax.HeldLate {
		t.Errorf("%d violations and %d excused outputs became %d and %d", lax.Violations, lax.HeldLate, strict.Violations, strict.HeldLate)
	}
}

func TestLateOutputsBehindAnotherSourceAreToldApart(t *testing.T) {
	var some int
	for seed := range uint64(100) {
		lax, strict := sharedStory(t, workload.Mixed, seed), sharedStory(t, workload.Mixed, seed)
		lax.Language(6)
		others, none := lax.Disturbed(0, []string{"blind"}).Late(history.RecoveryLimit)
		recovery := strict.Measure(0, []string{"blind"})
		all, behind := recovery.Late(history.RecoveryLimit)
		if some += behind; none != 0 || all != others+behind || int64(behind) != lax.Summary().HeldBehind-strict.Summary().HeldBehind {
			t.Errorf("seed %d: %d of %d are behind, where %d are timed anyway and %d are not", seed, behind, all, others, lax.Summary().HeldBehind)
		}
		strict.now = time.Second
		for range 100 {
			for sender := range strict.senders {
				v := strict.send(sender, history.Saved)
				for _, output := range strict.program.Outputs {
					strict.deliver(output, v)
				}
			}
		}
		inTime, _ := recovery.Late(time.Second)
		if late, lateBehind := recovery.Late(time.Second - 1); inTime != 0 || late != all || lateBehind != behind {
			t.Errorf("seed %d: of %d outputs that took a second, %d miss that limit and %d a shorter one", seed, all, inTime, late)
		}
	}
	if some == 0 {
		t.Error("no output was behind another source")
	}
}
