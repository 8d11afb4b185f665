package report

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// threeLabHolders starts a Body whose hosts' calendars are ahead by the given offsets, and returns the hosts by name.
func threeLabHolders(t *testing.T, a, b, c time.Duration) (hosts map[string]*Device, leader *Device) {
	first := LabDevice(t, "a", a).Found("storage")
	hosts = map[string]*Device{"a": first, "b": LabDevice(t, "b", b).Join(first, "storage"), "c": LabDevice(t, "c", c).Join(first, "storage")}
	status := first.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })
	return hosts, hosts[status.Leader]
}

// A leader that no holder hears cannot know whether the others have saved a newer value.
func TestALeaderThatIsCutOffShowsNoValueAsPresent(t *testing.T) {
	t.Parallel()
	hosts, leader := threeLabHolders(t, 0, 0, 0)
	leader.Deploy("variable \"mode\" { start = 0 }\noutput \"out\" { from = mode }")
	leader.Send("mode", "1")
	panel := Issue(t, leader.Dir, "watch")
	panel.Expect("GET /v1/values/mode", "", 200, `"value":1`)
	asking := panel.Dial()
	for _, host := range hosts {
		if host != leader {
			host.Freeze()
		}
	}
	if status, content := asking.Ask("GET /v1/values/mode", "").Answer(); status != 503 {
		t.Errorf("without a word from another holder, the leader answered %d: %s", status, content)
	}
}

func TestWhyGoesByTheBodysClock(t *testing.T) {
	t.Parallel()
	hosts, _ := threeLabHolders(t, 12*time.Hour, 12*time.Hour, 0)
	behind := hosts["c"]
	behind.Deploy(`
variable "armed" { start = true }
input "door" { type = int }
gate "breach" {
  from = door
  by   = armed
  when = latest && now > time("` + time.Now().Add(6*time.Hour).UTC().Format(time.RFC3339) + `")
}
output "alarm" { from = breach }`)
	behind.Send("door", "1")
	Values(t, behind.Dir, "alarm", "1")
	if why := behind.Do("why", "alarm"); strings.Contains(why, "shut") {
		t.Errorf("of a gate that passes values, why says:\n%s", why)
	}
}

func TestAVariableShowsASavedValueThatItHasYetToTake(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage,display")
	pi.Deploy("variable \"mode\" {\nstart = 0\nneeds = [\"display\"]\n}\noutput \"out\" { from = mode }")
	Values(t, pi.Dir, "out", "0")
	panel := LabDevice(t, "panel", 0).Join(pi, "display")
	pi.Do("offer", "--drop", "display")
	pi.Await("the variable on the panel", func(s bodyline.Status) bool { return s.Placement["mode"] == "panel" })
	user := Issue(t, pi.Dir, "use")
	panel.Impose("link", "200ms")
	for _, value := range []string{"1", "2", "3"} {
		user.Expect("POST /v1/send/mode", value, 200, "saved")
		user.Expect("GET /v1/values/mode", "", 200, `"value":`+value)
	}
}

func TestAReportFromAHostsOwnCopySaysThatItMayBeOld(t *testing.T) {
	t.Parallel()
	hosts, leader := threeLabHolders(t, 0, 0, 0)
	marks := func(want bool) {
		t.Helper()
		for _, report := range []string{"losses", "traffic", "history"} {
			got := Attempt(t, "", report, "--json", "--dir", leader.Dir)
			if got.Status != 0 || strings.Contains(got.Stdout, `"stale":true`) != want || strings.Contains(got.Stderr, "out of date") != want {
				t.Errorf("%s should be marked: %v; it gave %+v", report, want, got)
			}
		}
	}
	marks(false)
	for _, host := range hosts {
		if host != leader {
			host.Kill()
		}
	}
	marks(true)
}
