package program

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestADisarmedAlarmStaysSilentWhileTheDisarmingHasNoHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Succeed(t, "offer", "--add", "extra", "--dir", dir)
	Succeed(t, "deploy", Write(t, "alarm.hcl", `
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
	send := func(values string) { Expect(t, 0, "saved", values, "send", "events", "--dir", dir) }
	rings := func(want string) {
		t.Helper()
		if got := strings.TrimSpace(Succeed(t, "recv", "alarm", "--count", "1", "--dir", dir)); got != want {
			t.Fatalf("the alarm rang for %s, not %s", got, want)
		}
	}
	waits := func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(trouble bodyline.Trouble) bool { return trouble.Kind == "waiting" })
	}
	send("1\n2\n")
	rings("2")
	Succeed(t, "offer", "--drop", "extra", "--dir", dir)
	Await(t, dir, "armed to be refused", func(s bodyline.Status) bool { return s.Refused["armed"] != "" })
	send("0\n")
	for range 3 { // far more than flow control lets pile up in front of a component that runs
		send(Numbers(3, 5000))
	}
	Await(t, dir, "the wait to be reported", waits)
	Expect(t, 0, "breach must wait for earlier values from armed", "", "why", "alarm", "--dir", dir)
	Succeed(t, "offer", "--add", "extra", "--dir", dir)
	send("1\n9999\n")
	rings("9999")
	Await(t, dir, "the report to clear", func(s bodyline.Status) bool { return !waits(s) })
}

// Each restart of the only host is an outage, which moves the times of what waits. One path gets a step further between the two.
func TestPathsKeepTheirOrderThroughTwoOutages(t *testing.T) {
	t.Parallel()
	dir, host := Alone(t)
	Succeed(t, "offer", "--add", "near,far", "--dir", dir)
	Succeed(t, "deploy", Write(t, "alarm.hcl", `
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
	send := func(values string) { Expect(t, 0, "saved", values, "send", "events", "--dir", dir) }
	restart := func() {
		host.Stop()
		time.Sleep(timing.OutageMargin) // a shorter outage moves times by just its length
		host = RunHost(t, dir)
		Succeed(t, "status", "--wait", "--dir", dir)
	}
	send(`"arm"` + "\n" + `"door 1"`)
	Expect(t, 0, "door 1", "", "recv", "alarm", "--count", "1", "--dir", dir)
	Succeed(t, "offer", "--drop", "near,far", "--dir", dir)
	Await(t, dir, "both components to be refused", func(s bodyline.Status) bool { return len(s.Refused) == 2 })
	send(`"disarm"` + "\n" + `"door 2"` + "\n" + `"arm"`)
	restart()
	Succeed(t, "offer", "--add", "near", "--dir", dir)
	Succeed(t, "recv", "keys", "--count", "3", "--dir", dir)
	restart()
	Succeed(t, "offer", "--add", "far", "--dir", dir)
	send(`"door 3"`)
	if got := strings.TrimSpace(Succeed(t, "recv", "alarm", "--count", "1", "--dir", dir)); got != `"door 3"` {
		t.Errorf("the alarm rang for %s", got)
	}
}

// See journal/bugs/stuck-value-overtaken-before-a-gate.md.
func TestAnAlarmThatWasDisarmedTwiceStaysSilentWhenAHostReturns(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for phone, sources := range map[string]string{"phone": "from = [far, phone]", "armed": "set = far"} {
		t.Run(phone, func(t *testing.T) { disarmTwice(t, phone, sources) })
	}
}

func disarmTwice(t *testing.T, phone, sources string) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "display")
	pi.Deploy(strings.ReplaceAll(`input "keypad" { type = bool }; input "phone" { type = bool }; input "door" { type = int }
		map "far" {; from = keypad; to = value; needs = ["display"]; }
		variable "armed" {; `+sources+`; start = true; }; output "lamp" { from = armed }
		gate "breach" {; from = door; by = armed; }; output "alarm" { from = breach }`, ";", "\n"))
	laptop.Host.Stop()
	pi.Await("a component without a host", func(s bodyline.Status) bool { return len(s.Refused) > 0 })
	pi.Send("keypad", "false")
	pi.Send("door", "7")
	pi.Send(phone, "false", "true")
	pi.Send("door", "8")
	laptop.Run()
	Values(t, pi.Dir, "alarm", "8")
}
