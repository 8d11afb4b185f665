package runner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// A negative number ends the wait that its opposite began.
const keyedWaits = `input "in" { type = int }; script "it" {; from = in; key = abs(value); start = { until = null };
	next = { until = value > 0 ? now + "1h" : null }; deadline = state.until; timeout = { until = null };
	send = [for v in [value] : v if v == 0];}; output "out" { from = it }`

func startWaits(t *testing.T, count int) (w *world, c int) {
	w = startWorld(t, keyedWaits)
	numbers := make([]int, count)
	for i := range numbers {
		numbers[i] = i + 1
	}
	w.sendAt(0, numbers...)
	w.rest()
	c, _ = w.saved.Graph.Index("it")
	return w, c
}

// Each plan leaves time for four trips to the leader, and there are five pages.
func TestManyTimersAreReadThoughPlansKeepComing(t *testing.T) {
	testkit.Long(t)
	w, _ := startWaits(t, 5*briefing.TimersInPage)
	w.sites = nil // as on another host
	w.sendAt(time.Second, 0)
	for range 8 {
		w.replan(1)
		s := w.sites[0]
		for range 4 {
			for range 8 {
				w.now++
				s.Round(w.now)
			}
			pass(&s.up, len(s.up))
			w.save(w.last())
			s.pump()
			pass(&s.down, len(s.down))
		}
	}
	w.expect("out", "0")
}

func TestTimersThatAreTakenOverAreThoseOfTheLog(t *testing.T) {
	testkit.Long(t)
	w, c := startWaits(t, 2*briefing.TimersInStart)
	random, kept := rand.New(rand.NewPCG(1, 2)), 0
	for turn := range 60 {
		s := w.sites[0]
		// Its steps are saved and confirmed, only saved, or lost, in that order.
		for fate := 0; fate < 3; fate += random.IntN(2) {
			var numbers []int
			for range 1 + random.IntN(20) {
				numbers = append(numbers, (1+random.IntN(20))*(1-2*random.IntN(2)))
			}
			w.sendAt(time.Duration(w.now-trialStart)+time.Millisecond, numbers...)
			s.pump()
			pass(&s.down, len(s.down))
			if s.Round(w.now); fate < 2 {
				pass(&s.up, len(s.up))
			}
			if fate == 0 {
				w.save(w.last())
			} else {
				for i := int(w.saved.Index) - 1; i < len(w.log); i++ {
					w.log[i].saved = nil
				}
			}
		}
		if random.IntN(5) == 0 { // Another host works meanwhile.
			w.sites = nil
			w.replan(1)
			w.live(w.now + 1000)
			w.sites = []*site{s}
		}
		w.correct(1, time.Duration(random.IntN(2))*time.Second)
		s = w.sites[0]
		u := s.units[c]
		kept += min(len(u.unsorted), 1)
		for u.loading {
			w.now++
			s.Round(w.now)
			pass(&s.up, len(s.up))
			pass(&s.down, len(s.down))
		}
		saved, _ := w.saved.TimersFrom(c, nil, 1<<20, 1<<30)
		bytes := 0
		for _, pair := range saved {
			stored, have := wire.NewReader(pair.Value), u.timers[string(pair.Key)]
			asked := stored.Int()
			due := u.corrected(asked, stored.Uint())
			if bytes += len(pair.Key); have == nil || have.due != due || have.asked != asked || u.pending[have.slot-1] != have {
				t.Fatalf("turn %d: the timer %q is %+v, and should be due at %d", turn, pair.Key, have, due)
			}
		}
		if len(u.timers) != len(saved) || len(u.pending) != len(saved) || u.timerBytes != bytes {
			t.Fatalf("turn %d: of %d timers it knows %d, has %d set, and counts %d bytes for %d", turn, len(saved), len(u.timers), len(u.pending), u.timerBytes, bytes)
		}
		w.rest()
	}
	if kept < 30 {
		t.Errorf("only %d of 60 runners took the timers over", kept)
	}
}
