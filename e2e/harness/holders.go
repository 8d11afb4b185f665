package harness

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

func DialOnly(t *testing.T, name string) *Device {
	d := NewDevice(t, name)
	d.Listen = "none"
	return d
}

// WithRemote is nightfall for a home whose third holder is then a host 20 ms away.
func WithRemote(t *testing.T) (server, pi, coop *Device) {
	server, pi, _ = Nightfall(t)
	invited := Attempt(t, "", "invite", "--remote", "--dir", server.Dir)
	if !strings.Contains(invited.Stderr, "can read all of this Body's data") {
		t.Fatalf("the owner is not told: %+v", invited)
	}
	coop = Mains(t, "coop")
	coop.Impose("link", "20ms")
	coop.Enrol(strings.TrimSpace(invited.Stdout), "storage,sensor,display")
	coop.Run().HeldBy("server", "pi", "coop")
	server.Await("a margin", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 && s.SleepRisk == "" })
	return server, pi, coop
}

// HeldBy waits until the Body has settled on these holders, in the order in which they joined.
func (d *Device) HeldBy(names ...string) bodyline.Status {
	d.T.Helper()
	return d.Await("the holders "+strings.Join(names, ", "), func(s bodyline.Status) bool { return s.Settled && slices.Equal(s.Holders, names) })
}

func Whole(s bodyline.Status) bool { return s.Settled && s.Survives == 1 }
