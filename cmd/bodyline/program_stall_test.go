package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

func TestADisarmedAlarmStaysSilentWhileTheDisarmingHasNoHost(t *testing.T) {
	t.Parallel()
	dir, _ := alone(t)
	succeed(t, "offer", "--add", "extra", "--dir", dir)
	succeed(t, "deploy", write(t, "alarm.hcl", `
input "events" { type = int }
filter "switches" {
  from = events
  when = value < 2
}
map "armed" {
  from  = switches
  to    = value == 1
  needs = ["extra"]
}
filter "doors" {
  from = events
  when = value >= 2
}
gate "breach" {
  from = doors
  by   = armed
}
output "alarm" { from = breach }`), "--dir", dir)
	send := func(values string) { expect(t, 0, "saved", values, "send", "events", "--dir", dir) }
	rings := func(want string) {
		t.Helper()
		if got := strings.TrimSpace(succeed(t, "recv", "alarm", "--count", "1", "--dir", dir)); got != want {
			t.Fatalf("the alarm rang for %s, not %s", got, want)
		}
	}
	waits := func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(trouble bodyline.Trouble) bool { return trouble.Kind == "waiting" })
	}
	send("1\n2\n")
	rings("2")
	succeed(t, "offer", "--drop", "extra", "--dir", dir)
	await(t, dir, "armed to be refused", func(s bodyline.Status) bool { return s.Refused["armed"] != "" })
	send("0\n")
	for range 3 { // far more than flow control lets pile up in front of a component that runs
		send(numbers(3, 5000))
	}
	await(t, dir, "the wait to be reported", waits)
	expect(t, 0, "breach must wait for earlier values from armed", "", "why", "alarm", "--dir", dir)
	succeed(t, "offer", "--add", "extra", "--dir", dir)
	send("1\n9999\n")
	rings("9999")
	await(t, dir, "the report to clear", func(s bodyline.Status) bool { return !waits(s) })
}

// Each restart of the only host is an outage, which moves the times of what waits. One path gets a step further between the two.
func TestPathsKeepTheirOrderThroughTwoOutages(t *testing.T) {
	t.Parallel()
	dir, host := alone(t)
	succeed(t, "offer", "--add", "near,far", "--dir", dir)
	succeed(t, "deploy", write(t, "alarm.hcl", `
input "events" { type = string }
filter "keypad" {
  from  = events
  when  = !startswith(value, "door")
  needs = ["near"]
}
map "armed" {
  from  = keypad
  to    = value == "arm"
  needs = ["far"]
}
output "keys" { from = keypad }
gate "breach" {
  from = events
  by   = armed
  when = latest && startswith(value, "door")
}
output "alarm" { from = breach }`), "--dir", dir)
	send := func(values string) { expect(t, 0, "saved", values, "send", "events", "--dir", dir) }
	restart := func() {
		host.stop()
		time.Sleep(timing.OutageMargin) // a shorter outage moves times by just its length
		host = runHost(t, dir)
		succeed(t, "status", "--wait", "--dir", dir)
	}
	send(`"arm"` + "\n" + `"door 1"`)
	expect(t, 0, "door 1", "", "recv", "alarm", "--count", "1", "--dir", dir)
	succeed(t, "offer", "--drop", "near,far", "--dir", dir)
	await(t, dir, "both components to be refused", func(s bodyline.Status) bool { return len(s.Refused) == 2 })
	send(`"disarm"` + "\n" + `"door 2"` + "\n" + `"arm"`)
	restart()
	succeed(t, "offer", "--add", "near", "--dir", dir)
	succeed(t, "recv", "keys", "--count", "3", "--dir", dir)
	restart()
	succeed(t, "offer", "--add", "far", "--dir", dir)
	send(`"door 3"`)
	if got := strings.TrimSpace(succeed(t, "recv", "alarm", "--count", "1", "--dir", dir)); got != `"door 3"` {
		t.Errorf("the alarm rang for %s", got)
	}
}

// See journal/bugs/stuck-value-overtaken-before-a-gate.md.
func TestAnAlarmThatWasDisarmedTwiceStaysSilentWhenAHostReturns(t *testing.T) {
	t.Parallel()
	for phone, sources := range map[string]string{"phone": "from = [far, phone]", "armed": "set = far"} {
		t.Run(phone, func(t *testing.T) { disarmTwice(t, phone, sources) })
	}
}

func disarmTwice(t *testing.T, phone, sources string) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "display")
	pi.deploy(strings.ReplaceAll(`input "keypad" { type = bool }; input "phone" { type = bool }; input "door" { type = int }
		map "far" {; from = keypad; to = value; needs = ["display"]; }
		variable "armed" {; `+sources+`; start = true; }; output "lamp" { from = armed }
		gate "breach" {; from = door; by = armed; }; output "alarm" { from = breach }`, ";", "\n"))
	laptop.host.stop()
	pi.await("a component without a host", func(s bodyline.Status) bool { return len(s.Refused) > 0 })
	pi.send("keypad", "false")
	pi.send("door", "7")
	pi.send(phone, "false", "true")
	pi.send("door", "8")
	laptop.run()
	values(t, pi.dir, "alarm", "8")
}
