package device

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// slowValve holds its first action until it is released, or its caller hangs up.
type slowValve struct {
	begun   atomic.Int32
	cut     atomic.Bool
	release chan struct{}
}

// openSlowValve has pi begin the first of two actions.
func openSlowValve(t *testing.T, pi *Device) *slowValve {
	v := &slowValve{release: make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		if v.begun.Add(1) == 1 {
			select {
			case <-v.release:
			case <-t.Context().Done():
			case <-r.Context().Done():
				v.cut.Store(true)
			}
		}
		_, _ = w.Write(text)
	}))
	t.Cleanup(server.Close)
	pi.Deploy(fmt.Sprintf(`input "in" { type = int }
input "pad" { type = int }
request "water" {
  from    = in
  needs   = ["net"]
  url     = %q
  method  = "POST"
  type    = int
  timeout = "5m"
}
output "out" { from = water }
output "pads" { from = pad }
`, server.URL))
	pi.Send("in", "1", "2")
	Eventually(t, "the action has begun", func() bool { return v.begun.Load() > 0 })
	return v
}

func savesPad(d *Device) bool {
	return Attempt(d.T, "0\n", "send", "pad", "--timeout", "1s", "--dir", d.Dir).Status == 0
}

func hasBadDisk(d *Device, s bodyline.Status) bool {
	return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == d.Name && m.Disk != "" })
}

func TestAStoreThatFailsBehindARelayLeavesNoActionBesideTheNext(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hub := NewDevice(t, "hub").Found("display")
	var holders []*Device
	for _, name := range []string{"a", "b", "c"} {
		d := LabDevice(t, name, 0)
		d.Listen = "none"
		holders = append(holders, d.Join(hub, "storage"))
	}
	leader := hub.Await("three holders that dial out", func(s bodyline.Status) bool {
		return s.Settled && len(s.Holders) == 3 && !slices.Contains(s.Holders, "hub")
	}).Leader
	followers := slices.DeleteFunc(holders, func(d *Device) bool { return d.Name == leader })
	pi, spare := followers[0], followers[1]
	pi.Do("offer", "--add", "net")
	valve := openSlowValve(t, pi)
	spare.Do("offer", "--add", "net")
	pi.Impose("disk_full", true)
	Eventually(t, "the Body saves without that disk", func() bool { return savesPad(spare) })
	spare.Await("the failed disk", func(s bodyline.Status) bool { return hasBadDisk(pi, s) })
	// The first action goes on if its member is back in time, and is cut short otherwise. A successor would begin after one lease.
	time.Sleep(3 * timing.FirstLease)
	if valve.begun.Load() > 1 && !valve.cut.Load() {
		t.Fatal("the next action has overtaken the first")
	}
	close(valve.release)
	Eventually(t, "the next action begins", func() bool { return valve.begun.Load() > 1 })
}

func TestAnActionOutlastsAStoreThatFailsAndComesBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, others := range map[string][]string{"alone": nil, "one of three": {"a", "b"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pi := LabDevice(t, "pi", 0).Found("storage,net")
			var rest []*Device
			for _, name := range others {
				rest = append(rest, NewDevice(t, name).Join(pi, "storage"))
			}
			pi.HeldBy(append([]string{"pi"}, others...)...)
			valve := openSlowValve(t, pi)
			for _, d := range rest {
				d.Do("offer", "--add", "net")
			}

			pi.Impose("disk_full", true)
			if rest == nil {
				Eventually(t, "the store fails", func() bool { return !savesPad(pi) })
			} else {
				Eventually(t, "the Body saves without that disk", func() bool { return savesPad(pi) })
				pi.Await("the failed disk", func(s bodyline.Status) bool { return hasBadDisk(pi, s) })
				Eventually(t, "the Body saves through that host", func() bool { return savesPad(pi) })
			}
			pi.Impose("disk_full", false)
			pi.Await("the disk", func(s bodyline.Status) bool { return s.Majority && !hasBadDisk(pi, s) })
			Eventually(t, "the Body saves again", func() bool { return savesPad(pi) })

			if valve.cut.Load() {
				t.Fatal("the action was cut short")
			}
			if valve.begun.Load() > 1 {
				t.Fatal("the next action has overtaken the first")
			}
			close(valve.release)
			Values(t, pi.Dir, "out", "1", "2")
			if losses := Fetch[bodyline.Losses](t, "losses", "--dir", pi.Dir); len(losses.Doubts) > 0 || valve.begun.Load() != 2 {
				t.Fatalf("%d actions, and in doubt: %+v", valve.begun.Load(), losses.Doubts)
			}
		})
	}
}
