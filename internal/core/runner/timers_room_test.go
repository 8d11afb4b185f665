package runner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Each has a wait of about a minute for each key. A negative number is of the same key as its opposite.
var keyedRules = []string{
	`debounce "it" {; from = in; key = abs(value); for = "1m";}`,
	`held "it" {; from = in; key = abs(value); when = value > 0; for = "1m";}`,
	`window "some" {; from = in; key = abs(value); for = "1m";}; map "it" {; from = some; to = sum(value);}`,
	`script "it" {; from = in; key = abs(value); start = { until = null, n = 0 };
		next = { until = value > 0 ? now + "1m" : null, n = value }; deadline = state.until; timeout = { until = null, n = state.n };
		send = [for n in [state.n] : n if n % 3 == 0];}`,
}

// playWaits gives a rule bursts of values among plans, with so much room for timers. It returns what came out, and the most that they took at rest.
func playWaits(t *testing.T, rule string, seed uint64, room int64) (out string, most int64) {
	w := startWorld(t, `input "in" { type = int };`+rule+`; output "out" { from = it }`)
	random, after := rand.New(rand.NewPCG(seed, 1)), time.Duration(0)
	w.config.Instances[1].Apart = seed%2 == 1
	for turn := range 16 {
		if turn == 0 || random.IntN(6) == 0 {
			w.replan(2)
			for _, s := range w.sites {
				s.SetTimerRoom(room)
			}
		}
		numbers := make([]int, random.IntN(800))
		for i := range numbers {
			numbers[i] = (1 + random.IntN(4000)) * (1 - random.IntN(4)/3*2)
		}
		if len(numbers) > 0 {
			w.sendAt(after, numbers...)
		}
		if after += time.Duration(1+random.IntN(20))*time.Second + time.Millisecond; random.IntN(4) > 0 {
			w.live(trialStart + int64(after-time.Millisecond))
			w.live(w.now + int64(time.Microsecond)) // A runner asks one question at each time.
			most = max(most, w.sites[0].TimerBytes(), w.sites[1].TimerBytes())
		}
	}
	w.live(w.now + int64(time.Hour))
	w.expectNoFailure()
	if left := w.saved.Accounts[1].Timers; left != 0 {
		t.Errorf("the log counts %d timers at the end", left)
	}
	return w.printed("out"), most
}

// See journal/bugs/timers-escape-allow-memory.md.
func TestTimersPastTheirRoomFireAsIfTheyFitted(t *testing.T) {
	const room = 150 * timerMemory
	for i, rule := range keyedRules {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				want, needed := playWaits(t, rule, seed, math.MaxInt64)
				got, most := playWaits(t, rule, seed, room)
				if got != want || len(want) < 1000 {
					t.Errorf("seed %d gives\n%.300s, and not\n%.300s", seed, got, want)
				}
				if most > room || needed < 5*room {
					t.Errorf("seed %d: the timers took %d bytes of %d, and need %d", seed, most, room, needed)
				}
			}
		})
	}
}

// counter gives each call's timer a new name, as one that goes by the time would.
type counter struct{ calls *int }

func (counter) Wake(component.Context, string, time.Time) error { return nil }

func (c counter) Process(ctx component.Context, _ int, _ component.Value) error {
	*c.calls++
	ctx.SetTimer(fmt.Sprint(*c.calls), ctx.Now().Add(time.Hour))
	return nil
}

func TestACallThatNamesAnotherTimerOnEachTryGoesOn(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; debounce "it" {; from = in; for = "1m";}; output "out" { from = it }`)
	w.config.Instances[1].Processor = counter{new(int)}
	w.replan(1)
	w.sites[0].SetTimerRoom(0)
	for turn := range 2 {
		w.sendAt(time.Duration(turn)*time.Minute, upTo(200)...)
		w.live(w.now + int64(time.Microsecond))
	}
	if got := w.saved.Accounts[1].Timers; got != 400 {
		t.Errorf("400 values have set %d timers", got)
	}
}

// A leader of an earlier release answers with a page from the first name on.
func TestAPageAnswersAllTheNamesThatItSpans(t *testing.T) {
	w, c := startWaits(t, 1000)
	s := w.sites[0]
	s.SetTimerRoom(600 * timerMemory)
	w.rest()
	u := s.units[c]
	want := map[string]bool{"995": true, "99x": false, "990": true, "zzz": false}
	for name := range want {
		u.lack(name)
	}
	u.seek()
	s.awaitsPage, s.sought = true, true
	s.lookUp()
	s.up = nil
	s.Ask(wire.AppendBytes(wire.AppendUints(nil, briefing.AboutTimers, uint64(c)), u.lacked[0]))
	pass(&s.up, 1)
	pass(&s.down, len(s.down))
	for name, set := range want {
		if timer := u.timers[name]; timer == nil || timer.set != set {
			t.Errorf("the timer %q is %+v", name, timer)
		}
	}
}

func TestACallThatMovesAllTimersWaitsOnlyIfTheyCannotFit(t *testing.T) {
	const count = 500
	o := newOwner(t, `variable "linger" {; type = duration; start = "1h";}; input "in" { type = int };
		debounce "a" {; from = in; key = value; for = linger;}; debounce "b" {; from = in; key = value; for = linger;};
		output "out_a" { from = a }; output "out_b" { from = b }`)
	o.replan(1)
	s := o.sites[0]
	s.SetTimerRoom(count * timerMemory / 2)
	o.tellLater("in", strings.Fields(repeated("%d ", count))...)
	o.live(o.now + int64(time.Minute))
	o.tellLater("linger", `"1s"`)
	o.live(o.now + int64(time.Second))
	if len(s.Ousted()) != 2 || len(o.outbox("out_a")) > 0 {
		t.Fatalf("%v are ousted, and %d waits have ended", s.Ousted(), len(o.outbox("out_a")))
	}
	s.SetTimerRoom(s.Ousted()[0].Bytes) // for one at a time
	o.live(o.now + int64(time.Second))
	if a, b := len(o.outbox("out_a")), len(o.outbox("out_b")); a != count || b != count || len(s.Ousted()) > 0 {
		t.Errorf("%d and %d waits have ended, and %v are ousted", a, b, s.Ousted())
	}
}
