package program

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const following = `
variable "linger" {
  type  = duration
  start = "1h"
}
variable "factor" { start = 1 }
input "in" { type = int }
debounce "rested" {
  from = in
  key  = value
  for  = linger
}
sequence "twice" {
  from  = rested
  key   = value
  steps = [{ emit = value * factor }, { wait = "1h", emit = 0 }]
}
output "out" { from = twice }`

// There are more waits than one call may move on the loop.
func TestWaitsFollowAVariableThroughALostHostAndADeploy(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const keys = 32_000
	pi := NewDevice(t, "pi").Found("storage")
	nas := NewDevice(t, "nas").Join(pi, "storage")
	NewDevice(t, "box").Join(pi, "storage")
	pi.Await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	pi.Deploy(following)
	pi.Send("factor", "-1")
	pi.Send("in", strings.Fields(Numbers(1, keys))...)
	Eventually(t, "every wait", func() bool { return pi.Traffic().Components["rested"].Timers == keys })
	pi.Kill()
	nas.Await("a new plan", func(s bodyline.Status) bool { return s.Settled && s.Survives == 0 })
	nas.Deploy(following + "\noutput \"other\" { from = in }")
	nas.Send("linger", fmt.Sprintf("%q", time.Millisecond))
	seen := map[string]bool{}
	for _, v := range strings.Fields(nas.Do("recv", "out", "--count", fmt.Sprint(keys))) {
		seen[v] = true
	}
	for n := 1; n <= keys; n++ {
		if !seen[fmt.Sprint(-n)] {
			t.Fatalf("%d did not come", -n)
		}
	}
	Eventually(t, "the second steps wait", func() bool {
		all := nas.Traffic().Components
		return all["rested"].Timers == 0 && all["twice"].Timers == keys && all["twice"].Out == keys
	})
}

func TestABacklogOutlastsEditsOfWhatItsBlockReadsAndALostHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	b, c := NewDevice(t, "b").Join(a, "storage"), NewDevice(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	for i, reads := range []string{"0", "tens", "tens + hundreds"} {
		a.Do("deploy", "--discard", "it", Write(t, "p.hcl", `input "in" { type = string }
variable "tens" { start = 0 }
variable "hundreds" { start = 0 }
map "it" {
  from  = in
  needs = ["display"]
  to    = length(value) + `+reads+`
}
output "out" { from = it }`))
		Expect(t, 0, "", fmt.Sprint(10*(i+1)), "send", "tens", "--dir", a.Dir)
		Expect(t, 0, "", "500", "send", "hundreds", "--dir", a.Dir)
		Expect(t, 0, "", `"`+strings.Repeat("x", 1_000_000*(i+1))+`"`, "send", "in", "--dir", a.Dir)
	}
	a.Kill()
	b.Await("it has a plan without a", func(s bodyline.Status) bool { return s.Majority && s.Leader != "a" && s.Leader != "" })
	NewDevice(t, "laptop").Join(b, "display")
	Values(t, c.Dir, "out", "1000510", "2000520", "3000530")
}
