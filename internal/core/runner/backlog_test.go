package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// sendAt saves numbers so long after the start of a trial.
func (w *world) sendAt(after time.Duration, numbers ...int) {
	var values [][]byte
	for _, n := range numbers {
		values = append(values, component.IntType.Append(nil, component.Int(int64(n))))
	}
	w.now = trialStart + int64(after)
	w.send(values...)
	w.save(w.last())
}

func (w *world) expect(output, want string) {
	if w.Helper(); w.printed(output) != want {
		w.Errorf("%s has %.200s, and not %.200s", output, w.printed(output), want)
	}
}

func upTo(count int) (numbers []int) {
	for n := range count {
		numbers = append(numbers, n)
	}
	return numbers
}

const airing = `input "in" { type = int }; held "it" {; from = in; when = value > 0; for = "5s"; }; output "out" { from = [it, it.ended] }`

func TestTwoPortsKeepTheirOrderThroughAnOutageOfTheirReader(t *testing.T) {
	w := startWorld(t, airing)
	w.place(1, 1, 0)
	for i, n := range []int{1, 0, 2, 0, 3} {
		w.sendAt(time.Duration(i)*10*time.Second, n)
		w.live(w.now + int64(9*time.Second))
		w.advanceCheckpoint()
	}
	w.restart()
	w.place(1, 1, 2)
	w.rest()
	w.expect("out", "1 0 2 0 3")
}

func TestAValueThatWasSavedInTimeEndsAWaitHoweverLateItIsTaken(t *testing.T) {
	for _, placement := range [][]byte{{1, 1, 1}, {1, 2, 1}} {
		w := startWorld(t, airing)
		w.place(placement...)
		w.sendAt(0, 1)
		w.rest()
		w.sendAt(time.Second, 0)
		w.now += int64(time.Minute)
		if placement[1] == 2 { // and the value has yet to pass the input's host
			w.place(placement...)
			for range 10 {
				s := w.sites[1]
				s.pump()
				pass(&s.down, len(s.down))
				s.Round(w.now)
				pass(&s.up, len(s.up))
			}
		}
		w.rest()
		w.expect("out", "")
	}
}

func TestValuesOfTwoSourcesThatWaitedAreTakenOldestFirst(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; input "other" { type = int }; map "far" {; from = other; to = -value; }; output "out" { from = [in, far] }`)
	senders := [2]uint64{w.sender, w.command(record.Command{OpenSender: &record.OpenSender{Input: "other"}}).Sender.ID}
	for n := range 6 {
		w.sender = senders[n%2]
		w.sendAt(time.Duration(n)*time.Millisecond, n)
	}
	for range 3 {
		w.advanceCheckpoint()
	}
	w.restart()
	w.now += int64(time.Minute)
	w.place(1, 2, 2, 1)
	w.rest()
	w.expect("out", "0 -1 2 -3 4 -5")
}

func TestATimerDoesNotReplayTheTimeForWhichTheBodyWasDown(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; script "it" {; from = in; start = now; next = now + "1s"; deadline = state; timeout = now + "1s";
		send = [coalesce(value, 0)]; }; output "out" { from = it }`)
	w.sendAt(0, 1)
	w.rest()
	w.sendAt(time.Hour, 2)
	w.down = briefing.Span{From: trialStart, Until: w.now}
	w.replan(1)
	w.rest()
	w.expect("out", "1 0 2")
}

func TestAFailedTimeoutIsACallOfItsOwn(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; script "it" {; from = in; start = { sum = 0, at = null }; next = { sum = state.sum + value, at = now - "1s" };
		deadline = state.at; timeout = { sum = 0, at = null }; send = [value == null ? div(1, state.sum) : state.sum]; }; output "out" { from = it }`)
	w.sendAt(0, 100, 5)
	w.rest()
	w.expect("out", "100 105")
	if failures := w.failures(); len(failures) != 2 || failures[0].Value != nil {
		t.Errorf("the failures are %+v", failures)
	}
}

// adding keeps a sum, and sets a timer for each large number.
type adding struct{}

func (adding) Process(ctx component.Context, _ int, v component.Value) error {
	sum, _ := ctx.Load("")
	ctx.Store("", component.Int(sum.Int()+v.Int()))
	if ctx.Emit(0, component.Int(sum.Int()+v.Int())); v.Int() >= 100 {
		ctx.SetTimer("large", ctx.Now().Add(time.Hour))
	}
	return nil
}

func TestACallApartThatFailsAtTheLimitOfTimersLeavesNoState(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; fold "it" {; from = in; start = 0; next = value; }; output "out" { from = it }`)
	w.config.Instances[1].Processor, w.config.Instances[1].Apart = adding{}, true
	w.replan(1)
	w.sites[0].units[1].timerBytes = maxTimerBytes
	var want []string
	for i := range 20 {
		w.sendAt(0, 100, 1)
		want = append(want, fmt.Sprint(i+1))
	}
	w.rest()
	w.expect("out", strings.Join(want, " "))
}

func TestTimersComeInPagesWhileOtherPathsRun(t *testing.T) {
	const count = 40_000
	w := startWorld(t, `input "in" { type = int }; debounce "it" {; from = in; key = value; for = "1m"; }; output "out" { from = it }; output "other" { from = in }`)
	w.sendAt(0, upTo(count)[:count/2]...)
	w.rest()
	for range 3 {
		w.advanceCheckpoint()
	}
	w.sendAt(0, upTo(count)[count/4:]...)
	w.rest()
	var due int64
	if bytes := testkit.Allocated(func() { due = w.saved.Pending()["it"].Due }); bytes > count || due != trialStart+int64(time.Minute) {
		t.Errorf("a look at the timers took %d bytes, and found the first due after %v", bytes, time.Duration(due-trialStart))
	}
	w.replan(1)
	s, before := w.sites[0], len(w.outbox("other"))
	w.sendAt(0, -1)
	for s.units[1].loading {
		loaded := len(s.units[1].timers)
		pass(&s.up, len(s.up))
		s.pump()
		w.now++
		s.Round(w.now)
		if pass(&s.down, len(s.down)); len(s.units[1].timers)-loaded > briefing.TimersInPage {
			t.Fatalf("%d timers came in one turn", len(s.units[1].timers)-loaded)
		}
	}
	if w.save(w.last()); len(w.outbox("other")) != before+1 {
		t.Error("another path has waited for the timers")
	}
	if w.live(w.now + int64(time.Minute)); len(w.outbox("out")) != count+1 {
		t.Errorf("%d timers fired", len(w.outbox("out")))
	}
}

// reporting has a key for each value, and complains unless it has seen the one before.
type reporting struct{}

func (reporting) Process(ctx component.Context, _ int, v component.Value) error {
	if last, _ := ctx.Load("last"); last.Int() != v.Int()-1 {
		ctx.Report("a gap")
	}
	ctx.Store("last", v)
	ctx.Store(fmt.Sprint(v.Int()), v)
	return nil
}

func TestAHostWithoutAReplicaFetchesKeysAhead(t *testing.T) {
	const count = 3000
	for _, block := range []string{`delay "it" {; from = in; for = "8s"; }`, `delay "it" {; from = in; for = "8s"; spacing = "1ms"; }`,
		`debounce "it" {; from = in; key = "a key of some length ${value}"; for = "8s"; }`, `fold "it" {; from = in; start = 0; next = value; }`} {
		w := startWorld(t, `input "in" { type = int };`+block+`; output "out" { from = it }`)
		folds := strings.HasPrefix(block, "fold")
		if folds {
			w.config.Instances[1].Processor = reporting{}
			w.replan(1)
		}
		w.sendAt(0, upTo(count)...)
		w.rest()
		w.far = true
		if w.replan(1); folds {
			w.sendAt(0, upTo(count)...)
		}
		if w.live(w.now + int64(time.Minute)); w.trips > count/100 || !folds && len(w.outbox("out")) != count {
			t.Errorf("%s took %d trips for %d values", block, w.trips, len(w.outbox("out")))
		}
	}
}

func TestAValueDoesNotOvertakeAnOverdueTimer(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; debounce "it" {; from = in; for = "1m"; }; output "out" { from = it }`)
	w.sendAt(0, 1)
	w.rest()
	w.sendAt(time.Hour, 2)
	w.rest()
	w.expect("out", "1")
}

// See journal/bugs/two-seeds-out-of-order.md.
func TestAValueDoesNotOvertakeATimerOnAHostWhoseClockIsBehind(t *testing.T) {
	const source = `input "in" { type = int }; %s "it" {; from = in; for = "1m"; }; map "less" {; from = it; to = -value;}; output "out" { from = [less, in] }`
	for _, kind := range []string{"debounce", "delay"} {
		for _, late := range []time.Duration{time.Microsecond, 100 * time.Millisecond} {
			w := startWorld(t, fmt.Sprintf(source, kind))
			w.sendAt(0, 1)
			w.rest()
			w.sendAt(time.Minute+late, 2)
			w.now = trialStart + int64(time.Minute-time.Millisecond)
			w.live(w.now + int64(time.Second))
			w.expect("out", "1 -1 2")
		}
	}
}

func TestAValueFromTheFutureHoldsUpNothing(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; map "twin" {; from = in; to = -value; }; debounce "it" {; from = [in, twin]; key = value; for = "1s"; };
		output "out" { from = it }`)
	w.place(1, 1, 2, 2)
	w.sendAt(time.Hour, 1)
	w.now = trialStart
	w.live(w.now + int64(2*time.Second))
	w.expect("out", "-1 1")
}
