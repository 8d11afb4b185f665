package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAKeyThatFailsLeavesThePresentValuesOfTheOthers(t *testing.T) {
	const rooms = `input "in" { type = { room = string, n = int } }; input "door" { type = int };
		changed "rooms" {; from = in; key = value.room; by = value.n;}; map "share" {; from = rooms; to = div(100, value.n);};`
	for name, c := range map[string]struct {
		reader, want string
		failures     int
	}{
		"output": {`output "out" { from = share }`, "20 10 1", 1},
		"gate":   {`filter "hall" {; from = share; when = value <= 10;}; gate "g" {; from = door; by = hall; when = latest == 10;}; output "out" { from = g }`, "7", 1},
		"sum":    {`fold "sum" {; from = rooms; start = 0; next = state + div(100, value.n);}; output "out" { from = sum }`, "30 31", 2},
		"late failure": {`fold "count" {; from = rooms; start = 0; next = state + 1; emit = state + 0 * div(1, value.n);};
			output "out" { from = count }`, "2 3", 2},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, rooms)
			o.tell("in", `{"room":"attic","n":5}`, `{"room":"cellar","n":0}`, `{"room":"hall","n":10}`)
			o.put(rooms + c.reader)
			o.tellLater("door", "7")
			o.tellLater("in", `{"room":"shed","n":100}`)
			o.shows("out", c.want)
			if failures := o.failures(); len(failures) != c.failures || c.failures > 1 && !strings.Contains(failures[1].Cause, "cellar") {
				t.Errorf("the failures are %v", failures)
			}
		})
	}
}

const (
	armedThrough = `variable "armed" { start = false }; variable "exit" {; type = duration; start = "2s";}; input "door" { type = int };
		%s; from = armed;};`
	newGate = `gate "g" {; from = door; by = it;}; output "out" { from = g }`
)

func TestAPresentValuePassesAnIdleWaitThatFollowsAVariable(t *testing.T) {
	for _, kind := range []string{"delay", "debounce"} {
		t.Run(kind, func(t *testing.T) {
			source := fmt.Sprintf(armedThrough, kind+` "it" {; for = exit`)
			o := newOwner(t, source)
			o.tellLater("exit", `"1s"`)
			o.tellLater("armed", "true")
			o.live(o.now + int64(time.Minute))
			o.put(source + newGate + `; output "seen" { from = it }`)
			o.tell("door", "7")
			o.shows("out", "7")
			o.shows("seen", "true")
		})
	}
}

func TestADeploySaysThatAnIdleRateLimitHasNoPresentValue(t *testing.T) {
	source := fmt.Sprintf(armedThrough, `rate_limit "it" {; every = "1s"`)
	o := newOwner(t, source)
	o.live(o.now + int64(time.Minute))
	o.says(source+newGate, false, "it gets no present value from it")
}

func TestValuesThatWaitForABlockStayWhenItsVariableIsRenamed(t *testing.T) {
	const source = `variable %s; start = 10;}; input "in" { type = int }; map "it" {; from = in; to = value + %s;}; output "out" { from = it }`
	o := newOwner(t, fmt.Sprintf(source, `"limit" {`, "limit"))
	o.sleep("it")
	o.tellLater("in", "1")
	o.tellLater("limit", "20")
	o.tellLater("in", "2")
	renamed := fmt.Sprintf(source, `"ceiling" {; renamed_from = "limit"`, "ceiling")
	o.asks(renamed, "")
	o.put(renamed)
	o.sleep("")
	o.tellLater("in", "3")
	o.shows("out", "11 22 23")
}

func TestASpacedDelayFollowsAShorterWaitAndKeepsItsSpacing(t *testing.T) {
	for _, wait := range []string{"1h", "5m"} {
		t.Run(wait, func(t *testing.T) {
			o := newOwner(t, `variable "wait" {; type = duration; start = "`+wait+`";}; input "in" { type = int };
				delay "it" {; from = in; for = wait; spacing = "10m";}; output "out" { from = it }`)
			after := func(d time.Duration, want string) {
				t.Helper()
				end := o.now + int64(d)
				o.live(end)
				o.now = max(o.now, end)
				o.shows("out", want)
			}
			o.tell("in", "1", "2")
			after(time.Minute, "")
			o.tell("wait", `"10s"`)
			after(5*time.Second, "1")
			o.tell("wait", `"0s"`)
			after(9*time.Minute, "1")
			after(2*time.Minute, "1 2")
		})
	}
}
