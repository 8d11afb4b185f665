package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestValuesThatWaitSeeAVariableAsItWasThroughAnEdit(t *testing.T) {
	const (
		armed   = `variable "armed" { start = false };`
		renamed = `variable "on" {; start = false; renamed_from = "armed";};`
		alarm   = `input "door" { type = int }; variable "loud" { start = true }; map "far" {; from = door; to = value;};
			filter "breach" {; from = far; when = %s;}; output "siren" { from = breach }`
	)
	for name, edit := range map[string]struct{ before, variable, after string }{
		"one more":  {"armed", armed, "armed && loud"},
		"one fewer": {"armed && loud", armed, "armed"},
		"renamed":   {"armed && loud", renamed, "on && loud"},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, armed+fmt.Sprintf(alarm, edit.before))
			o.tellLater("armed", "true")
			o.sleep("far")
			o.tellLater("door", "1")
			o.tellLater("armed", "false")
			o.tellLater("door", "2")
			o.put(edit.variable + fmt.Sprintf(alarm, edit.after))
			o.sleep("")
			o.shows("siren", "1")
		})
	}
}

func TestAClockThatIsDeployedWithBadVariablesStartsOnceTheyAreMended(t *testing.T) {
	const variables = `zone = "UTC"; variable "wake" { start = "07:00" }; variable "rest" { start = "22:00" }; variable "pace" { start = "1h" };`
	for _, clock := range []string{`schedule "it" { at = [wake, rest] }`, `during "it" {; start = wake; end = rest;}`, `interval "it" { every = duration(pace) }`} {
		t.Run(strings.Fields(clock)[0], func(t *testing.T) {
			o := newOwner(t, variables)
			for _, name := range []string{"wake", "rest", "pace"} {
				o.tell(name, `""`)
			}
			o.put(variables + clock + `; output "out" { from = it }`)
			if len(o.failures()) == 0 {
				t.Error("nothing is reported")
			}
			o.tell("wake", `"06:00"`)
			o.tell("rest", `"23:00"`)
			o.tell("pace", `"2h"`)
			if c, _ := o.saved.Graph.Index("it"); o.saved.Accounts[c].Timers == 0 {
				t.Error("it has no timer")
			}
		})
	}
}

func TestPresentValuesPassABlockThatReadsVariables(t *testing.T) {
	for source, acts := range map[string]string{`variable "degrees" { start = 0 }`: "true", `input "degrees" { type = int }`: ""} {
		t.Run(strings.Fields(source)[0], func(t *testing.T) {
			house := func(limit string) string {
				return source + `; input "in" { type = int }; variable "limit" { start = 30 }; variable "slack" { start = 9 };
					map "hot" {; from = degrees; to = value > ` + limit + `;}; gate "vent" {; from = in; by = hot;}; output "out" { from = vent };`
			}
			o := newOwner(t, house("limit"))
			o.tell("degrees", "27")
			for i, limit := range []string{"limit", "limit - 5", "limit + slack", "limit - slack"} {
				o.put(house(limit))
				o.tellLater("in", fmt.Sprint(10+i)) // The gate keeps what it had until the next reading.
				o.tellLater("degrees", "27")
				o.tellLater("in", fmt.Sprint(i))
			}
			o.shows("out", "1 12 3")
			o.put(house("limit - slack") + `output "new" { from = hot }`)
			o.shows("new", acts)
		})
	}
}

func TestValuesThatWaitForABlockStayWhenItReadsOtherVariables(t *testing.T) {
	const (
		plain   = `variable "a" { start = 10 }; variable "b" { start = 100 };`
		renamed = `variable "z" {; start = 10; renamed_from = "a";}; variable "b" { start = 100 };`
		source  = `input "in" { type = int }; variable "maybe" {; type = optional(int); start = 7000;};
			map "it" {; from = in; to = value + %s;}; output "out" { from = it }`
	)
	for name, edit := range map[string]struct {
		variables, want string
		reads           []string
	}{
		"its first":       {plain, "31 32 33", []string{"0", "a"}},
		"a new one first": {plain + `variable "c" { start = 500 };`, "501 502 503", []string{"0", "c"}},
		"one more":        {plain, "211 222 233", []string{"a", "a + b"}},
		"an optional one": {plain, "7011 7022 7033", []string{"a", "a + coalesce(maybe, 0)"}},
		"a new one":       {plain + `variable "c" { start = 500 };`, "511 522 533", []string{"a", "a + c"}},
		"one fewer":       {plain, "101 102 203", []string{"a + b", "b"}},
		"another":         {plain, "201 202 203", []string{"a", "b"}},
		"renamed":         {renamed, "111 122 233", []string{"a + b", "z + b"}},
		"three deploys":   {plain, "231 232 233", []string{"a", "a + b", "b", "a + b"}},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, plain+fmt.Sprintf(source, edit.reads[0]))
			o.sleep("it")
			for _, told := range [][2]string{{"in", "1"}, {"a", "20"}, {"in", "2"}, {"a", "30"}, {"b", "200"}} {
				o.tellLater(told[0], told[1])
			}
			for _, reads := range edit.reads[1:] {
				o.asksIf(name != "renamed", edit.variables+fmt.Sprintf(source, reads), "it")
				o.put(edit.variables + fmt.Sprintf(source, reads))
			}
			o.advanceCheckpoint()
			o.restart()
			o.sleep("")
			o.tellLater("in", "3")
			o.shows("out", edit.want)
		})
	}
}

func TestValuesKeepTheirTimesWhenTheirBlockBeginsToReadAVariable(t *testing.T) {
	const source = `input "in" { type = int }; variable "a" { start = 0 }; map "it" {; from = in; to = unix(now) - value + %s;}; output "out" { from = it }`
	o := newOwner(t, fmt.Sprintf(source, "0"))
	o.sleep("it")
	o.now += 5e8
	for range 2 {
		o.tell("in", fmt.Sprint(o.now/1e9))
		o.now += 60e9
	}
	o.put(fmt.Sprintf(source, "a"))
	o.sleep("")
	o.shows("out", "0 0")
}

func TestValuesThatWaitForABlockStayWhenItReadsNoMoreVariables(t *testing.T) {
	const source = `input "in" { type = int }; variable "a" { start = 10 }; map "it" {; from = in; to = value + %s;}; output "out" { from = it }`
	for _, stopped := range []string{"it.variables", "it"} {
		t.Run(stopped, func(t *testing.T) {
			if t.Parallel(); stopped == "it" && known.Bug(t, "would discard saved data of it") {
				return
			}
			o := newOwner(t, fmt.Sprintf(source, "a"))
			o.sleep(stopped)
			o.tellLater("in", "1")
			o.tellLater("a", "20")
			o.asks(fmt.Sprintf(source, "100"), "it")
			o.put(fmt.Sprintf(source, "100"))
			o.sleep("")
			o.shows("out", "101")
		})
	}
}

func TestValuesThatWaitForABlockStayWhenBothTheirTypeAndItsVariablesChange(t *testing.T) {
	const source = `input "in" { type = %s }; variable "a" {; type = %[1]s; start = 10;}; variable "b" { start = 100 };
		map "it" {; from = in; to = value + %s;}; output "out" { from = it }`
	o := newOwner(t, fmt.Sprintf(source, "int", "a"))
	o.sleep("it")
	o.tellLater("in", "1")
	o.tellLater("a", "20")
	o.tellLater("in", "2")
	edited := fmt.Sprintf(source, "float", "a + b + 0.5")
	o.asks(edited, "it")
	o.must(preview.CheckWidening(o.speculative, &record.Deploy{Program: o.checked(edited, false)}))
	o.put(edited)
	o.asks(strings.Replace(fmt.Sprintf(source, "float", "a + 0.5"), "float", "int", 1), "it")
	o.restart()
	o.sleep("")
	o.shows("out", "111.5 122.5")
}

func TestWaitingValuesChangeTheirVariablesAndThenTheirType(t *testing.T) {
	const source = `input "in" { type = %s }; variable "a" { start = 10 }; variable "b" {; type = optional(int); start = 100;};
		map "it" {; from = in; to = value + %s;}; output "out" { from = it }`
	o := newOwner(t, fmt.Sprintf(source, "int", "a"))
	o.sleep("it")
	o.tellLater("in", "1")
	o.put(fmt.Sprintf(source, "int", "coalesce(b, 0)"))
	widened := fmt.Sprintf(source, "float", "coalesce(b, 0) + 0.5")
	o.must(preview.CheckWidening(o.speculative, &record.Deploy{Program: o.checked(widened, false)}))
	o.put(widened)
	o.sleep("")
	o.shows("out", "101.5")
}

// The edits change no result, so only a value that is lost, repeated, moved or given a later variable can show.
func TestRandomEditsOfWhatBlocksReadKeepEveryValueInItsPlace(t *testing.T) {
	testkit.Long(t)
	const source = `input "in" { type = int }; variable "a" { start = 0 }; variable "m" { start = 0 }; variable "z" { start = 0 };
		map "left" {; from = in; to = value + m %s;}; filter "right" {; from = in; when = value %s > 0;}; output "out" { from = [left, right] }`
	for seed := range *modelSeeds / 5 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
			idle := func() string { return pick("", "+ 0 * a") + pick("", "+ 0 * z") }
			o, m := newOwner(t, fmt.Sprintf(source, idle(), idle())), 0
			var want []string
			for n := 1; n < 60; n++ {
				switch random.IntN(6) {
				case 0:
					o.sleep(pick("", "left", "right", "left.variables", "right.variables", "out"))
				case 1:
					m += 100
					o.tellLater("m", fmt.Sprint(m))
					o.tellLater(pick("a", "z"), fmt.Sprint(n))
				case 2:
					next := fmt.Sprintf(source, idle(), idle())
					if _, asks := preview.CheckDeploy(o.speculative, &record.Deploy{Program: o.checked(next, false)}, preview.Facts{}); asks == nil {
						o.put(next)
					}
				default:
					o.tellLater("in", fmt.Sprint(n))
					want = append(want, fmt.Sprint(n), fmt.Sprint(n+m))
				}
			}
			o.sleep("")
			got := strings.Fields(o.printed("out"))
			for twins := range slices.Chunk(got, 2) { // The shorter path goes first, and edits change which that is.
				slices.SortFunc(twins, func(a, b string) int { return len(a) - len(b) })
			}
			if !slices.Equal(got, want) {
				t.Errorf("got  %v\nwant %v", got, want)
			}
		})
	}
}
