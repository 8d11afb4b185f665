package report

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const alarmProgram = `
variable "armed" { start = false }
variable "mode" {
  type  = enum("home", "away")
  start = "home"
}
variable "setpoint" { start = 19.5 }
input "door" { type = string }
gate "breach" {
  from = door
  by   = armed
}
delay "grace" {
  from = breach
  for  = "1h"
}
output "alarm" { from = grace }
fold "openings" {
  from  = door
  key   = value
  start = 0
  next  = state + 1
}
output "counts" { from = openings }
`

func TestAnOwnerSeesValuesTimersAndWhyAValueStopped(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	k := Up(t, t.TempDir(), Write(t, "alarm.hcl", alarmProgram), "--hosts", "3")
	dir := k.Dir("host1")
	Await(t, dir, "a settled Body", Settled)
	Expect(t, 0, "saved", "\"back\"\n\"front\"\n\"back\"\n", "send", "door", "--dir", dir)
	Succeed(t, "recv", "counts", "--count", "3", "--dir", dir)
	Expect(t, 0, "its `by` last gave false", "", "why", "alarm", "--dir", dir)
	if path := Fetch[api.Values](t, "why", "alarm", "--dir", dir).Components; len(path) != 5 {
		t.Errorf("the path to the alarm is %+v", path)
	}
	one := func(args ...string) api.Standing {
		return Fetch[api.Values](t, append([]string{"show", "--dir", dir}, args...)...).Components[0]
	}
	got := fmt.Sprintf("%s %s %s %s %s", one("armed").Value, one("door").Value, one("openings").Keys, one("openings", "front").Keys, one("counts").Value)
	if want := `false "back" map[back:2 front:1] map[front:1] 2`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	Expect(t, 1, "no component named", "", "show", "nothing", "--dir", dir)

	b := NewBrowser(t)
	b.Phone()
	b.Open(Link(t, dir))
	b.Sees("[data-name=setpoint] .now", "19.5")
	b.Click("[data-name=armed] button:first-child")
	b.Sees("[data-name=armed] [aria-pressed=true]", "On")
	b.Click("[data-name=mode] button:last-child")
	b.Sees("[data-name=mode] .now", "away")
	b.Enter("[data-name=door] input", "side")
	b.Click("[data-name=door] button")
	b.Sees("[data-name=grace]", "Timer at")
	b.Look("household")
	if timers := one("grace").Timers; len(timers) != 1 || (time.Until(timers[0].Due)-time.Hour).Abs() > time.Minute {
		t.Errorf("the timers are %v", timers)
	}

	k.Signal(syscall.SIGKILL, "host2", "host3")
	Await(t, dir, "no majority", func(s bodyline.Status) bool { return !s.Majority })
	Expect(t, 1, "no majority", "", "show", "--dir", dir)
	b.Sees("[data-name=armed] .now", "not known")

	// A browser that signs in during the outage can send once that is over.
	late := NewBrowser(t)
	late.Open(Link(t, dir))
	late.Sees("#subtitle", "view only")
	RunHost(t, k.Dir("host2"))
	late.Sees("[data-name=armed] [aria-pressed=true]", "On")
	late.Click("[data-name=armed] button:last-child")
	late.Sees("[data-name=armed] .now", "false")
}
