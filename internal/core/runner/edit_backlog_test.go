package runner

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// tellApart sends values with a pause after each.
func (o *owner) tellApart(input string, texts ...string) {
	for _, text := range texts {
		o.tell(input, text)
		o.now += int64(3 * time.Second)
	}
}

func TestASecondDeployDoesNotLetAGateJudgeByALaterSetting(t *testing.T) {
	const source = `variable "mode" { start = %d }; input "door" { type = int }; map "armed" {; from = mode; to = %s;}; %s;
		gate "breach" {; from = door; by = house; when = %s;}; output "siren" { from = breach };`
	for when, house := range map[string]string{"latest.armed": `combine "house" { from = { armed = armed } }`, "latest": `variable "house" {; from = armed; start = false;}`} {
		for name, c := range map[string]struct {
			start      int
			next, want string
		}{"armed later": {0, "1", "2"}, "disarmed later": {1, "0", "1"}, "armed by the edit": {2, "0", "1"}} {
			t.Run(when+"/"+name, func(t *testing.T) {
				o := newOwner(t, fmt.Sprintf(source, c.start, "value == 1", house, when))
				o.without("house", "breach")
				edited := fmt.Sprintf(source, c.start, "value > 0", house, when)
				o.putWithout(edited, "house", "breach")
				o.tellApart("door", "1")
				o.tellApart("mode", c.next)
				o.putWithout(edited+`input "unrelated" { type = int }`, "house", "breach")
				o.tellApart("door", "2")
				o.without()
				o.shows("siren", c.want)
			})
		}
	}
}

func TestValuesKeepTheirTimesThroughAnEditOfTheVariableThatTheirWaitFollows(t *testing.T) {
	const (
		source = `variable %s; type = duration;}; input "in" { type = int }; map "far" {; from = in; to = value;};
			%s; from = far; for = %s;}; output "out" { from = it }`
		linger = `"linger" {; start = "2500ms"`
	)
	for block, want := range map[string]string{`held "it" {; when = value < 3`: "1", `debounce "it" {`: "1 2 3", `watchdog "it" {`: "true false true false true false true"} {
		for name, edit := range map[string]struct{ before, variable, after string }{
			"renamed":         {"linger", `"patience" {; start = "2500ms"; renamed_from = "linger"`, "patience"},
			"another start":   {"linger", `"linger" {; start = "2s"`, "linger"},
			"from a constant": {`"2500ms"`, linger, "linger"},
			"a new variable":  {`"2500ms"`, linger + `; type = duration;}; variable "fresh" {; start = "2500ms"`, "fresh"},
		} {
			t.Run(block+"/"+name, func(t *testing.T) {
				o := newOwner(t, fmt.Sprintf(source, linger, block, edit.before))
				o.planAfter(time.Minute, "far")
				o.tellApart("in", "1", "2", "3")
				edited := fmt.Sprintf(source, edit.variable, block, edit.after)
				o.asksIf(edit.before != "linger", edited, "it")
				o.confirmWithout(edited, "far")
				o.without()
				o.live(o.now + int64(time.Minute))
				o.shows("out", want)
			})
		}
	}
}

func TestAPresentValueFollowsOlderValuesAndTimersAtAnyKind(t *testing.T) {
	const source = `input "in" { type = int }; variable "override" { start = 99 }; %s = %s;}; output "out" { from = it }`
	for block, want := range map[string]string{
		`variable "it" {; start = 0; set`:                                "0 1 2 3 99",
		`watchdog "it" {; for = "1s"; from`:                              "true false true false true false true false true",
		`debounce "it" {; for = "1s"; from`:                              "1 2 3 99",
		`sequence "it" {; steps = [{ wait = "1s", emit = value }]; from`: "1 2 3 99",
	} {
		t.Run(block, func(t *testing.T) {
			o := newOwner(t, fmt.Sprintf(source, block, "in"))
			o.without("it")
			o.tellApart("in", "1", "2", "3")
			o.putWithout(fmt.Sprintf(source, block, "[in, override]"), "it")
			o.without()
			o.live(o.now + int64(time.Minute))
			o.shows("out", want)
		})
	}
}

func TestAPresentValueFollowsAnOverdueTimerThoughNoValueWaits(t *testing.T) {
	const source = `input "in" { type = int }; variable "override" { start = 99 }; debounce "it" {; for = "3s"; from = %s;}; output "out" { from = %s }`
	for _, from := range [][2]string{{"[in, override]", "it"}, {"in", "[it, override]"}} {
		t.Run(from[0], func(t *testing.T) {
			o := newOwner(t, fmt.Sprintf(source, "in", "it"))
			o.tell("in", "1")
			o.without("it", "out")
			o.now += int64(time.Minute)
			o.putWithout(fmt.Sprintf(source, from[0], from[1]), "it", "out")
			o.without()
			o.live(o.now + int64(time.Minute))
			o.shows("out", "1 99")
		})
	}
}

// putWithout deploys while some components have no host.
func (o *owner) putWithout(source string, names ...string) {
	o.Helper()
	o.asks(source, "")
	o.confirmWithout(source, names...)
}

// confirmWithout is putWithout whatever the leader would ask.
func (o *owner) confirmWithout(source string, names ...string) {
	o.Helper()
	o.running = o.checked(source, false)
	o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
	o.config.Instances = program.Load(o.running, o.kinds)
	o.without(names...)
}

func TestANewGateGetsWhatASourceWithoutAHostIsStillOwed(t *testing.T) {
	const source = `variable "mode" { start = 2 }; input "door" { type = int }; map "armed" {; from = mode; to = %s;};
		variable "house" {; from = armed; start = false;}; map "near" {; from = house; to = value;};`
	o := newOwner(t, fmt.Sprintf(source, "value == 1"))
	edited := fmt.Sprintf(source, "value > 0")
	o.putWithout(edited, "house")
	o.putWithout(edited+`gate "breach" {; from = door; by = near;}; output "siren" { from = breach }`, "house")
	o.tellApart("door", "1")
	o.without()
	if failures := o.failures(); len(failures) > 0 {
		t.Errorf("the failures are %v", failures)
	}
	o.shows("siren", "1")
}

func TestARenameDoesNotWorkOutAKeptFieldAgainWithALaterVariable(t *testing.T) {
	const source = `input %s; type = int;}; variable "v" { start = 10 }; input "ask" { type = int }; map "sum" {; from = %s; to = value + v;};
		combine "both" { from = { a = sum, b = ask } }; map "a" {; from = both; to = value.a;}; output "out" { from = a }`
	o := newOwner(t, fmt.Sprintf(source, `"in" {`, "in"))
	o.tellLater("in", "1")
	o.tellLater("v", "20")
	o.put(fmt.Sprintf(source, `"reading" {; renamed_from = "in"`, "reading"))
	o.tellLater("ask", "0")
	o.shows("out", "11")
}

func TestAFieldThatIsOwedANewSourceGetsTheVariablesOfThatDeploy(t *testing.T) {
	const source = `input "in" { type = int }; variable "v" { start = 10 }; input "ask" { type = int }; map "sum%d" {; from = in; to = value + v + %[1]d;};
		combine "both" { from = { a = sum%[1]d, b = ask } }; map "a" {; from = both; to = value.a;}; output "out" { from = a };`
	for _, twice := range []bool{false, true} {
		t.Run(fmt.Sprint(twice), func(t *testing.T) {
			t.Parallel()
			o := newOwner(t, fmt.Sprintf(source, 0))
			o.tellApart("in", "1")
			o.without("both")
			o.putWithout(fmt.Sprintf(source, 100), "both")
			if o.tellApart("v", "20"); twice {
				o.putWithout(fmt.Sprintf(source, 100)+`input "unrelated" { type = int }`, "both")
			}
			o.without()
			o.tellApart("ask", "0")
			o.shows("out", "111")
		})
	}
}
