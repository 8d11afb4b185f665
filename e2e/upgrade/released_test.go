package upgrade

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

// Hosts of that release take no word of a trial, so the majority that must know of one has only traces.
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
