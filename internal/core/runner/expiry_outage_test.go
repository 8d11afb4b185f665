package runner

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/expiry-forgets-outage-behind-a-map.md.

// retime saves a plan that places nothing, and changes the clock.
func (o *owner) retime(r view.Retiming) {
	o.now += r.Gap + r.By
	v := o.speculative.View
	o.command(record.Command{Plan: &view.Plan{
		Epoch: v.Plan.Epoch + 1, Term: term, Program: v.Program, Retiming: &r, Placement: make([]byte, len(o.speculative.Graph.Nodes)),
	}})
	o.save(o.last())
}

// ageThroughHiddenOutage has a value wait at "far" while boards are off for three hours, and go on before they learn of that.
// It returns the ages of the actions of "act" once they have.
func ageThroughHiddenOutage(t *testing.T, rest string, meanwhile ...func(*owner)) (hours []int) {
	o := newOwner(t, twoDoors+rest)
	o.retime(view.Retiming{Fresh: true, Gap: 1})
	o.without("far")
	o.tellLater("front", "1")
	o.retime(view.Retiming{Fresh: true, Gap: int64(2 * time.Second), Margin: int64(time.Second), Last: o.now})
	o.without("far")
	o.tellLater("back", "2")
	o.without()
	o.live(o.now + int64(5*time.Second))
	for _, do := range meanwhile {
		do(o)
	}
	o.retime(view.Retiming{By: int64(3 * time.Hour), Joins: true})
	o.without()
	for i := 0; i < 130 && o.saved.Flows[o.saved.Graph.Outbox("act")].Head == 0; i++ {
		o.live(o.now + int64(time.Minute))
	}
	for _, chunk := range o.saved.Read(o.saved.Graph.Outbox("act"), 1, 1<<20, nil) {
		for count, origin := range chunk.Runs() {
			born, _ := o.saved.View.Clock.Earliest(origin.Birth.Noted)
			hours = append(hours, slices.Repeat([]int{int(time.Duration(o.now-born) / time.Hour)}, count)...)
		}
	}
	return hours
}

func TestAnOvertakenValueAgesThroughAnOutageThatShowsOnlyLater(t *testing.T) {
	t.Parallel()
	if got := ageThroughHiddenOutage(t, `map "it" {; from = doors; to = value;}; exec "act" {; command = ["true"]; from = [doors, it];}`); !slices.Equal(got, []int{0, 0, 3, 3}) {
		t.Errorf("the actions are %v hours old", got)
	}
}

func TestADelayedValueAgesThroughAnOutageThatShowsOnlyLater(t *testing.T) {
	t.Parallel()
	for it, want := range map[string][]int{
		`delay "it" {; from = far; for = "9s";}`:                                   {3},
		`delay "it" {; from = far; for = "2h";}`:                                   {1},
		`debounce "it" {; from = far; for = "9s";}`:                                {3},
		`debounce "it" {; from = far; for = "2h";}`:                                {1},
		`delay "it" {; from = [far, back]; spacing = "3s";}`:                       {0, 3},
		`rate_limit "it" {; from = [far, back]; every = "5s"; excess = "latest";}`: {0, 3},
	} {
		if got := ageThroughHiddenOutage(t, it+`; exec "act" {; command = ["true"]; from = it;}`, func(o *owner) { o.without() }); !slices.Equal(got, want) {
			t.Errorf("behind %s, the actions are %v hours old", it, got)
		}
	}
}

func TestAValueAgesThroughAnOutageBehindAnyWait(t *testing.T) {
	t.Parallel()
	for name, it := range map[string]string{
		"held":     `held "it" {; from = far; when = value > 0; for = "9s";}`,
		"sequence": `sequence "it" {; from = far; steps = [{ wait = "9s", emit = value }];}`,
		"steps":    `sequence "it" {; from = far; steps = [{ wait = "9s" }, { wait = "2s", emit = value }];}`,
		"released": `delay "it" {; from = far; for = linger;}`,
		"nearer":   `debounce "it" {; from = far; for = linger + "8s";}`,
		"window":   `window "it" {; from = far; for = "9s";}`,
		"moved":    `debounce "it" {; from = far; for = linger;}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const rest = `; variable "linger" {; type = duration; start = "1h";}; exec "act" {; command = ["true"]; from = it;}`
			shorten := func(o *owner) {
				o.tellLater("linger", `"9s"`)
				o.live(o.now + 10e9)
			}
			if got := ageThroughHiddenOutage(t, it+rest, shorten); !slices.Equal(got, []int{3}) {
				t.Errorf("the actions are %v hours old", got)
			}
		})
	}
}

func TestAWaitThatBeginsAfterAnOutageDoesNotAgeThroughIt(t *testing.T) {
	t.Parallel()
	for _, it := range []string{
		`held "it" {; from = [far, later]; when = value == 3; for = "9s";}`,
		`sequence "it" {; from = [far, later]; steps = [{ wait = "1m", emit = value }];}`,
	} {
		got := ageThroughHiddenOutage(t, it+`; input "later" { type = int }; exec "act" {; command = ["true"]; from = it;}`, func(o *owner) { o.tellLater("later", "3") })
		if !slices.Equal(got, []int{0}) {
			t.Errorf("behind %s, the actions are %v hours old", it, got)
		}
	}
}

// answerIt does what the host of the effect "it" would.
func answerIt(t *testing.T, o *owner) {
	v, chunk := o.saved.View, o.saved.Read(o.saved.Graph.Outbox("it"), 1, 1<<20, nil)[0]
	c, _ := o.saved.Graph.Index("it")
	it, action := &o.config.Instances[c], component.Action{Epoch: v.Plan.Epoch, Lease: func() error { return nil }}
	for _, origin := range chunk.Runs() {
		handed, _ := v.Clock.Earliest(origin.Birth.Noted)
		born := origin.Birth
		action.Handed, action.BeforeOutage = time.Unix(0, handed), component.Stamp{Nanos: born.At, Epoch: int64(born.Epoch)}
		if born.Run != 0 {
			action.BeforeOutage.Epoch *= -1
		}
	}
	var err error
	action.Value, err = it.Outbox.Decode(new(wire.NewReader(chunk.Values)).Bytes())
	o.must(err)
	answers, err := it.Effect.Act(t.Context(), rig.New(t, `exec "it" { ; from = in ; command = ["true"] ; }`), action)
	o.must(err)
	o.command(record.Command{Claim: &record.Claim{Component: "it", Tenure: v.Tenures["it"].ID, Seq: 1}})
	o.command(record.Command{Ack: &record.Ack{Component: "it", Reader: v.Tenures["it"].ID, Seq: 1, Results: [][]byte{it.Inbox.Append(nil, answers[0])}}})
	o.live(o.now + int64(time.Second))
}

func TestAnAnswerAgesThroughAnOutageThatShowsOnlyLater(t *testing.T) {
	t.Parallel()
	const source = `exec "it" {; from = far; command = ["echo", "1"]; payload = int; emit = value;}; exec "act" {; command = ["true"]; from = it;}`
	got := ageThroughHiddenOutage(t, source, func(o *owner) { answerIt(t, o) })
	if !slices.Equal(got, []int{3}) {
		t.Errorf("the actions are %v hours old", got)
	}
}

func TestAWaitFromBeforeAnOutageAgesThroughItThoughItEndsBeforeTheDateIsSet(t *testing.T) {
	t.Parallel()
	if got := ageThroughHiddenOutage(t, `delay "it" {; from = front; for = "8s";}; exec "act" {; command = ["true"]; from = it;}`); !slices.Equal(got, []int{3}) {
		t.Errorf("the actions are %v hours old", got)
	}
}

// TestOnlyAnActionWithAnExpiryIsDroppedBehindAWaitThatEndedOnTheWrongDate, in package edge, shows what becomes of that action.
func TestAValveThatAWaitOpenedOnTheWrongDateStaysOpenForItsWholeWait(t *testing.T) {
	t.Parallel()
	o := boards(t, `delay "opens" {; from = in; for = "8s";}; output "valve" { from = opens }; delay "it" {; from = opens; for = "1h";}`, 0, "1")
	o.live(o.now + int64(10*time.Second))
	o.shows("valve", "1")
	o.setDate(3 * time.Hour)
	o.live(o.now + int64(59*time.Minute))
	o.ages()
	o.live(o.now + int64(time.Minute))
	o.ages(3)
}

// Until they have a date, the boards cannot tell a flicker from three hours.
func TestAWaitThroughAnUntimedOutageEndsButLeavesItsAgeInDoubt(t *testing.T) {
	t.Parallel()
	o := boards(t, `delay "it" {; from = in; for = "1h";}`, 0, "1")
	o.live(o.now + int64(time.Hour))
	o.ages(-1)
	o.tellLater("in", "2")
	o.live(o.now + int64(time.Hour))
	o.ages(-1, 0)
	o.setDate(time.Second)
	o.ages(1, 0)
}

func TestWaitsThatOneVariableEndsKeepTheirOrderAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"delay", "debounce"} {
		t.Run(kind, func(t *testing.T) {
			o := newOwner(t, `variable "linger" {; type = duration; start = "1h";}; input "on" { type = int }; input "off" { type = int };`+
				kind+` "a" {; from = on; for = linger;};`+kind+` "b" {; from = off; for = linger;}; output "lamp" { from = [a, b] }`)
			o.retime(view.Retiming{Fresh: true, Gap: 1})
			o.without("a")
			o.tellLater("on", "1")
			o.retime(view.Retiming{Fresh: true, Gap: int64(2 * time.Second)})
			o.without()
			o.tellLater("off", "0")
			o.tellLater("linger", `"0s"`)
			o.live(o.now + int64(time.Second))
			o.shows("lamp", "1 0")
		})
	}
}

func TestAWaitThatAnOldValueStartsOnAWrongDateCountsTheOutage(t *testing.T) {
	t.Parallel()
	for _, it := range []string{
		`held "it" {; from = far; when = value > 0; for = "4h";}`,
		`delay "it" {; from = far; for = "4h";}`,
		`debounce "it" {; from = far; for = "4h";}`,
		`window "it" {; from = far; for = "4h";}`,
		`sequence "it" {; from = far; steps = [{ wait = "4h", emit = value }];}`,
	} {
		if got := ageThroughHiddenOutage(t, it+actOnIt); !slices.Equal(got, []int{0}) {
			t.Errorf("five hours after the value was saved, the actions behind %s are %v hours old", it, got)
		}
	}
}

func TestWhatATimerGivesOnTheWrongDateAgesThroughTheOutage(t *testing.T) {
	t.Parallel()
	const first = `delay "first" {; from = front; for = "8s";};`
	const script = `script "it" {; from = far; start = { until = now, rang = false }; next = { until = now + "3s", rang = false };
			deadline = state.rang ? null : state.until; timeout = { until = now, rang = true }; send = state.rang ? [1] : [];}`
	for name, it := range map[string]string{
		"debounce":                 `debounce "it" {; from = front; for = "8s";}`,
		"held":                     `held "it" {; from = front; when = value > 0; for = "8s";}`,
		"window":                   `window "it" {; from = front; for = "8s";}`,
		"steps":                    `sequence "it" {; from = front; steps = [{ wait = "8s" }, { wait = "90m", emit = value }];}`,
		"two waits":                first + `delay "it" {; from = first; for = "90m";}`,
		"beside an output":         first + `output "seen" { from = first }; delay "it" {; from = first; for = "90m";}`,
		"a step that emits":        `sequence "run" {; from = front; steps = [{ wait = "8s", emit = 1 }, { wait = "90m", emit = 0 }];}; filter "it" {; from = run; when = value == 0;}`,
		"two waits and a map":      first + `map "m" {; from = first; to = value;}; debounce "it" {; from = m; for = "90m";}`,
		"watchdog":                 `watchdog "it" {; from = front; key = "k"; for = "8s";}`,
		"watchdog of an old value": `watchdog "it" {; from = far; key = "k"; for = "90m";}`,
		"script of an old value":   script,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			want := []int{3}
			if name == "watchdog of an old value" {
				want = []int{1}
			}
			if got := ageThroughHiddenOutage(t, it+actOnIt); !slices.Equal(got, want) {
				t.Errorf("the actions are %v hours old", got)
			}
		})
	}
}

func TestAnAnswerAgesAsItsQuestionDoesBehindAWaitThatEndedOnTheWrongDate(t *testing.T) {
	t.Parallel()
	o := boards(t, `delay "first" {; from = in; for = "8s";}; exec "it" {; from = first; command = ["echo", "1"]; payload = int; emit = value;}`, 0, "1")
	o.live(o.now + int64(10*time.Second))
	answerIt(t, o)
	o.ages(-1)
	o.setDate(3 * time.Hour)
	o.ages(3)
}

// boards sends each value to "in" a pause after the last, and starts again two seconds later by their calendars.
func boards(t *testing.T, source string, pause time.Duration, values ...string) *owner {
	o := newOwner(t, `input "in" { type = int };`+source+actOnIt)
	o.retime(view.Retiming{Fresh: true, Gap: 1})
	o.without()
	for _, v := range values {
		o.live(o.now + int64(pause))
		o.tellLater("in", v)
	}
	o.restartUnsynced()
	return o
}

func (o *owner) restartUnsynced() {
	o.retime(view.Retiming{Fresh: true, Gap: int64(2 * time.Second), Unsynced: true})
	o.without()
}

func (o *owner) setDate(by time.Duration) {
	o.retime(view.Retiming{By: int64(by), Joins: true, Synced: true})
	o.without()
	o.live(o.now + int64(time.Second))
}

// ages checks those of the actions of "act", in hours. One in doubt has -1.
func (o *owner) ages(want ...int) {
	o.Helper()
	var hours []int
	for _, chunk := range o.saved.Read(o.saved.Graph.Outbox("act"), 1, 1<<20, nil) {
		for count, origin := range chunk.Runs() {
			age := -1
			if born, sure := o.saved.View.Clock.Earliest(origin.Birth.Noted); sure {
				age = int(time.Duration(o.now - born).Round(time.Hour).Hours())
			}
			hours = append(hours, slices.Repeat([]int{age}, count)...)
		}
	}
	if !slices.Equal(hours, want) {
		o.Errorf("the actions are %v hours old, and not %v", hours, want)
	}
}

func TestTheNextValueOfADelayLeavesOnTimeOnceTheDateIsSet(t *testing.T) {
	t.Parallel()
	o := boards(t, `delay "it" {; from = in; for = "4h";}`, 4*time.Hour-time.Minute, "1", "2")
	o.live(o.now + int64(2*time.Minute))
	o.ages(-1)
	o.setDate(3 * time.Hour)
	o.live(o.now + int64(time.Hour))
	o.ages(4, 0)
}

func TestASpacedBacklogAgesThroughAnOutageAndKeepsItsSpacing(t *testing.T) {
	t.Parallel()
	o := boards(t, `delay "it" {; from = in; for = "10s"; spacing = "1m";}`, 0, "1", "2", "3")
	o.live(o.now + int64(20*time.Second))
	o.setDate(3 * time.Hour)
	o.ages(3)
	o.live(o.now + int64(2*time.Minute))
	o.ages(3, 3, 3)
}

func TestAWaitThatItsVariableMovesOnTheWrongDateCountsTheOutage(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"delay", "debounce"} {
		o := boards(t, `variable "linger" {; type = duration; start = "1h";};`+kind+` "it" {; from = in; for = linger;}`, 0, "1")
		o.tellLater("linger", `"2h"`)
		o.setDate(3 * time.Hour)
		o.ages(1)
	}
}

func TestAnyUntimedOutageDuringAWaitPutsItsAgeInDoubt(t *testing.T) {
	t.Parallel()
	o := boards(t, `delay "first" {; from = in; for = "1m";}; debounce "it" {; from = first; for = "1m";}`, 0, "1")
	o.live(o.now + int64(90*time.Second))
	o.restartUnsynced()
	o.live(o.now + int64(time.Minute))
	o.ages(-1)
	o.tellLater("in", "2")
	o.live(o.now + int64(3*time.Minute))
	o.ages(-1, 0)
	o.restartUnsynced()
	o.ages(-1, -1)
}
