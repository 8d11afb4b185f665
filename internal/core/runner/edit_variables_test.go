package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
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
				o.tell("in", fmt.Sprint(i))
			}
			o.shows("out", "1 3")
			o.put(house("limit - slack") + `output "new" { from = hot }`)
			o.shows("new", acts)
		})
	}
}

func TestValuesThatWaitForABlockStayWhenItBeginsToReadAVariable(t *testing.T) {
	if t.Parallel(); known.Bug(t, `it asks about "it"`) {
		return
	}
	const source = `input "in" { type = int }; variable "step" { start = 1 }; map "it" {; from = in; to = value + %s;}; output "out" { from = it }`
	o := newOwner(t, fmt.Sprintf(source, "1"))
	o.without("it")
	o.tell("in", "1")
	o.asks(fmt.Sprintf(source, "step"), "")
}
