package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/bugs/gates-disagree.md.
func TestGatesTakeTheValuesOfOneEntryInTheOrderOfItsRecords(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		o := newOwner(t, `input "door" { type = int }; variable "armed" { start = false };
			gate "alarm" {; from = door; by = armed;}; gate "chime" {; from = door; by = armed; when = !latest;};
			output "alarms" { from = alarm }; output "chimes" { from = chime }`)
		o.random = rand.New(rand.NewPCG(seed, 3))
		o.replan(3)
		armed, want := false, map[bool][]string{}
		for entry := range 10 {
			sites, began := o.sites, o.now+int64(time.Millisecond)
			o.sites = nil // so that the values are only saved
			for n := 4 * entry; n < 4*entry+4; n++ {
				if o.now = began; o.random.IntN(2) == 0 {
					armed = !armed
					o.tell("armed", fmt.Sprint(armed))
				} else {
					want[armed] = append(want[armed], fmt.Sprint(n))
					o.tell("door", fmt.Sprint(n))
				}
			}
			for o.sites = sites; o.random.IntN(40) > 0; {
				o.advance(o.sites[o.random.IntN(len(o.sites))])
			}
		}
		o.live(o.now + int64(time.Second))
		o.shows("alarms", strings.Join(want[true], " "))
		o.shows("chimes", strings.Join(want[false], " "))
	}
}

// twoGates sends each number of tick through one of two gates, as tock has armed them or not.
const twoGates = `fold "number" {; from = tick; start = 0; next = state + 1;}; fold "armed" {; from = tock; start = false; next = !state;};
	gate "alarm" {; from = number; by = armed; start = false;}; gate "chime" {; from = number; by = armed; start = false; when = !latest;};
	output "alarms" { from = alarm }; output "chimes" { from = chime }`

// stagger gives one host a round, by a clock that is off by so much more with each host, and moves some of its messages.
func (o *owner) stagger(off time.Duration) {
	o.now += int64(2 * time.Millisecond)
	i := o.random.IntN(len(o.sites))
	s := o.sites[i]
	s.pump()
	pass(&s.down, o.random.IntN(len(s.down)+1))
	s.Round(o.now + int64(i)*int64(off))
	pass(&s.up, o.random.IntN(len(s.up)+1))
	o.save(o.last())
}

func (o *owner) eachPassedOneGate(seed uint64, count int) {
	passed := strings.Fields(o.printed("alarms") + " " + o.printed("chimes"))
	for n := 1; n <= count; n++ {
		if at := slices.Index(passed, fmt.Sprint(n)); at < 0 || slices.Contains(passed[at+1:], passed[at]) {
			o.Fatalf("seed %d: %d passed both gates or neither: %s, and %s", seed, n, o.printed("alarms"), o.printed("chimes"))
		}
	}
}

func TestGatesAgreeOnTheTicksOfHostsWhoseClocksDiffer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		o := newOwner(t, `interval "tick" { every = "100300us" }; fold "number" {; from = tick; start = 0; next = state + 1;};
			interval "tock" { every = "37ms" }; fold "armed" {; from = tock; start = false; next = !state;};
			gate "alarm" {; from = number; by = armed; start = false;}; gate "chime" {; from = number; by = armed; start = false; when = !latest;};
			output "alarms" { from = alarm }; output "chimes" { from = chime }`)
		o.random = rand.New(rand.NewPCG(seed, 3))
		o.config.Margin = time.Duration(seed%2) * 20 * time.Millisecond
		o.replan(2)
		for range 1000 {
			o.stagger(-30 * time.Millisecond)
		}
		o.live(o.now + int64(time.Second))
		o.eachPassedOneGate(seed, 20)
	}
}

func TestGatesAgreeOnTicksOfTheSameTime(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, way := range map[string]string{
		"at once": `map "tock" {; from = clock; to = value;};`,
		"spaced":  `delay "tock" {; from = clock; spacing = "9ms";};`,
		"delayed": `delay "tock" {; from = clock; for = "37ms";};`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(60) {
				o := newOwner(t, `interval "tick" { every = "37ms" }; interval "clock" { every = "37ms" };`+way+twoGates)
				o.random = rand.New(rand.NewPCG(seed, 3))
				o.replan(3)
				for i, s := range o.sites {
					s.Margin = time.Duration(i) * 40 * time.Millisecond
				}
				for range 1000 {
					o.stagger(0)
				}
				o.eachPassedOneGate(seed, 25)
			}
		})
	}
}

func TestAGateTakesTicksOfTheSameTimeByThePositionsOfTheirClocks(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `interval "tock" { every = "1s" }; interval "tick" { every = "1s" };`+twoGates)
	o.live(o.now + int64(4500*time.Millisecond))
	o.agreeWithTrial(o.running, "wait { for = \"4500ms\" }\n")
}

// putApart deploys a program, with some of its components on a second host, and runs nothing yet.
func (o *owner) putApart(source string, second ...string) {
	o.running = o.checked(source, false)
	o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
	o.config.Instances, o.placement = program.Load(o.running, o.kinds), slices.Repeat([]byte{1}, len(o.running.Components))
	for _, name := range second {
		c, _ := o.speculative.Graph.Index(name)
		o.placement[c] = 2
	}
	o.replan(2)
}

func TestAGateWaitsForAClockWhoseBeginningHasYetToBeSaved(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }`)
	o.putApart(`interval "tick" { every = "15ms" }; interval "tock" { every = "11ms" };`+twoGates, "tock", "armed", "chime")
	for range 100 {
		o.now += int64(time.Millisecond)
		o.advance(o.sites[0])
		o.sites[1].Round(o.now)
	}
	o.live(o.now + int64(time.Second))
	o.eachPassedOneGate(0, 20)
}

func TestAGateDoesNotWaitForADuringThatHasHadNoValue(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }`)
	o.putApart(`zone = "UTC"; input "in" { type = int }; input "tick" { type = int }; during "tock" {; from = in; start = "01:00"; end = "02:00";};`+twoGates, "tock")
	o.tellLater("tick", "0")
	o.shows("chimes", "1")
}

func TestAPeriodBeginsBeforeAScheduleOfTheSameMinuteOnAnyHost(t *testing.T) {
	t.Parallel()
	for _, far := range []string{"night", "bedtime"} {
		o := newOwner(t, `input "in" { type = int }`)
		o.putApart(`zone = "UTC"; during "night" {; start = "01:00"; end = "02:00";}; schedule "bedtime" { at = ["01:00", "02:00"] };
			gate "lock" {; from = bedtime; by = night;}; output "out" { from = lock }`, far)
		o.sites[1].Margin = 5 * time.Millisecond
		for hour := range int64(3) {
			o.now = max(o.now, hour*int64(time.Hour))
			for range 200 {
				o.stagger(0)
			}
		}
		o.shows("out", `"1970-01-01T01:00:00Z"`)
	}
}

// See journal/bugs/delay-lets-a-later-value-pass.md.
func TestADelayedValueKeepsItsPlaceRightBehindAnother(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }; input "tock" { type = int }; delay "tick" {; from = in; for = "1s";};`+twoGates)
	began := o.now
	o.tell("in", "1")
	o.now += int64(100 * time.Microsecond)
	o.tell("in", "2")
	o.now = began + int64(time.Second+500*time.Microsecond)
	o.tell("tock", "0")
	o.live(o.now + int64(time.Second))
	o.shows("chimes", "1 2")
}

func TestAScriptEmitsAsManyValuesInFrontOfAGateAsElsewhere(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the script has failed") {
		return
	}
	o := newOwner(t, `input "n" { type = int }; script "items" {; from = n; start = 0; next = value; send = range(state);};
		variable "on" { start = false }; gate "g" {; from = items; by = on;}; output "out" { from = g }`)
	o.tellLater("n", "700000")
	if c, _ := o.saved.Graph.Index("items"); o.saved.Accounts[c].Failed > 0 {
		t.Error("the script has failed")
	}
}
