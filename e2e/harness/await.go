package harness

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var Eventually = testkit.Poller(100*time.Millisecond, Patience)

// Await polls a host's status until it is as wanted.
func Await(t testing.TB, dir, what string, wanted func(bodyline.Status) bool) bodyline.Status {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(50 * time.Millisecond) {
		status, err := askStatus(t, dir)
		if err == nil && wanted(status) {
			return status
		}
		if time.Now().After(deadline) {
			last, _ := json.Marshal(status)
			t.Fatalf("never saw %s; at last: %s\nerror: %v", what, last, err)
		}
	}
}

func (d *Device) Await(what string, wanted func(bodyline.Status) bool) bodyline.Status {
	d.T.Helper()
	return Await(d.T, d.Dir, what, wanted)
}

func Settled(s bodyline.Status) bool { return s.Settled }

func Whole(s bodyline.Status) bool { return s.Settled && s.Survives == 1 }

func HasMajority(s bodyline.Status) bool { return s.Majority }

func WaitsFor(name string) func(bodyline.Status) bool {
	return func(s bodyline.Status) bool { return !s.Majority && strings.Contains(s.Reason, "waits for "+name) }
}

func LedBy(names ...string) func(bodyline.Status) bool {
	return func(s bodyline.Status) bool { return s.Majority && s.Settled && slices.Contains(names, s.Leader) }
}

// AwaitUp waits until the Body has settled, and this device is in touch with these members.
func (d *Device) AwaitUp(names ...string) bodyline.Status {
	d.T.Helper()
	return d.Await(strings.Join(names, ", ")+" up", func(s bodyline.Status) bool {
		return s.Settled && !slices.ContainsFunc(names, func(name string) bool {
			return !slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == name && m.Up })
		})
	})
}

func (d *Device) AwaitAway(name string) {
	d.T.Helper()
	d.Await(name+" away", func(s bodyline.Status) bool {
		return s.Majority && slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == name && !m.Up })
	})
}

// HeldBy waits until the Body has settled on these holders, in the order in which they joined.
func (d *Device) HeldBy(names ...string) bodyline.Status {
	d.T.Helper()
	return d.Await("the holders "+strings.Join(names, ", "), func(s bodyline.Status) bool { return s.Settled && slices.Equal(s.Holders, names) })
}

func (d *Device) AwaitRefusal(component, saying string) {
	d.T.Helper()
	d.Await(component+" refused for "+saying, func(s bodyline.Status) bool { return strings.Contains(s.Refused[component], saying) })
}

func (d *Device) AwaitStops(want string) {
	d.T.Helper()
	d.Await(want, func(s bodyline.Status) bool { return !s.StopsUnknown && stopping(s) == want })
}

func stopping(s bodyline.Status) (all string) {
	for _, m := range s.Members {
		if m.Stops == nil {
			continue
		}
		if all += " " + m.Name + ":"; m.Stops.Majority {
			all += " majority"
		}
		if m.Stops.MQTT {
			all += " MQTT"
		}
		for _, some := range m.Stops.Components {
			all += " " + strings.Join(some.Names, " ")
		}
	}
	return strings.TrimSpace(all)
}

func AwaitHealth(t testing.TB, dir string, status int, saying string) {
	t.Helper()
	var last Result
	Eventually(t, "health say "+saying, func() bool {
		r := Attempt(t, "", "health", "--dir", dir)
		if r != last {
			t.Log(r.Stdout, r.Stderr)
		}
		last = r
		return r.Status == status && strings.Contains(r.Stdout, saying)
	})
}

// ComesToStand waits until the Body itself has a value.
func ComesToStand(t testing.TB, dir, name, want string) {
	t.Helper()
	Eventually(t, name+" at "+want, func() bool {
		return string(Fetch[api.Values](t, "show", name, "--dir", dir).Components[0].Value) == want
	})
}

// Explains waits until why, asked about goal, gives just these reasons for values that have stopped.
func Explains(t testing.TB, dir, goal string, want ...string) {
	t.Helper()
	Eventually(t, strings.Join(want, "\n"), func() bool {
		var reasons []string
		for _, s := range Fetch[api.Values](t, "why", goal, "--dir", dir).Components {
			if s.Why != "" && s.Why != "no value has reached it" {
				reasons = append(reasons, s.Name+": "+s.Why)
			}
		}
		return strings.Join(reasons, "\n") == strings.Join(want, "\n")
	})
}
