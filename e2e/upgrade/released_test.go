package upgrade

import (
	"flag"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// Run them as: go test ./e2e/upgrade -run AmidAnUpgrade -released BINARY
var released = flag.String("released", "", "run Bodies that have a host of this binary of 78350ae1")

func TestAReleasedBodyGoesForwardBackAndForwardAmidAnUpgrade(t *testing.T) {
	if *released == "" {
		t.Skip("only with -released")
	}
	t.Parallel()
	a, b, c := NewDevice(t, "a"), NewDevice(t, "b"), NewDevice(t, "c")
	present, _ := Launchers.Load(a.Dir)
	old := []string{*released}
	for _, d := range []*Device{a, b, c} {
		if Launchers.Store(d.Dir, old); d == a {
			d.Found("storage")
		} else {
			d.Join(a, "storage")
		}
	}
	a.Await("three holders", Whole)
	a.Deploy(`input "in" { type = int }` + "\n" + `output "out" { from = in }`)

	sent := 0
	send := func(via *Device) {
		Expect(t, 0, "saved", Numbers(sent+1, sent+100), "send", "in", "--dir", via.Dir)
		sent += 100
	}
	install := func(launcher any, d, other *Device) {
		d.Host.Stop()
		send(other)
		Launchers.Store(d.Dir, launcher)
		d.Run().Await("three holders", Whole)
		send(d)
	}
	for _, launcher := range []any{present, old, present} {
		install(launcher, a, c)
		install(launcher, b, c)
		a.Await("the release's version", func(s bodyline.Status) bool { return s.Version == version.Newest-1 })
	}
	install(present, c, a)
	a.Await("the newest version", func(s bodyline.Status) bool { return s.Version == version.Newest })
	send(b)
	Values(t, c.Dir, "out", strings.Fields(Numbers(1, sent))...)
}

func TestReleasedHoldersKnowOfATrialAmidAnUpgrade(t *testing.T) {
	if *released == "" {
		t.Skip("only with -released")
	}
	t.Parallel()
	a, b, c, maker := NewDevice(t, "a"), NewDevice(t, "b"), NewDevice(t, "c"), NewSigner(t)
	present, _ := Launchers.Load(a.Dir)
	for _, d := range []*Device{a, b, c} {
		if Launchers.Store(d.Dir, []string{*released}); d == a {
			d.Found("storage")
		} else {
			d.Join(a, "storage")
		}
		d.Do("upgrade", "trust", maker.Key)
	}
	a.Await("three holders", Whole)
	Launchers.Store(a.Dir, present) // The command is this build's.
	if said := a.Do("upgrade", maker.Release("v99.0.0", "exec BODYLINE"), "--soak", "0s", "--wait", "0s"); strings.Count(said, ": done") != 3 {
		t.Errorf("the command said %s", said)
	}
}
