package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The rollout runs throughout. It cannot end before the kill, since the second host's start is held,
// and five holders keep a majority without both.
func TestARolloutOutlastsTheDeathOfAHostThatItIsChecking(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const all, release = "storage,sensor,display", "v1.1.0"
	founder, maker, marks := NewDevice(t, "a").Found(all), NewSigner(t), t.TempDir()
	hosts := []*Device{founder}
	for _, name := range []string{"b", "c", "d", "e"} {
		hosts = append(hosts, NewDevice(t, name).Join(founder, all))
	}
	founder.Do("deploy", Sums)
	for _, d := range hosts {
		d.Await("five holders", func(s api.Status) bool { return s.Settled && s.Survives == 2 })
		d.Do("upgrade", "trust", maker.Key)
	}
	finish := trickle(t, founder.Dir)
	binary := maker.Release(release, fmt.Sprintf(`if mkdir '%s/first'; then echo "$*" >'%[1]s/first/arguments'
		else touch '%[1]s/second'; until [ -e '%[1]s/go' ]; do sleep 0.01; done; fi; exec BODYLINE`, marks))
	rollout := Start(t, "upgrade", binary, "--dir", founder.Dir, "--soak", "1s", "--patience", Patience.String())
	Eventually(t, "the second host's restart", func() bool {
		_, err := os.Stat(filepath.Join(marks, "second"))
		return err == nil
	})
	arguments := Read(t, filepath.Join(marks, "first", "arguments"))
	victim := hosts[slices.IndexFunc(hosts, func(d *Device) bool { return strings.Contains(arguments, d.Dir) })]
	awaitBinary(victim, release, api.OnTrial)
	victim.Kill()
	Must(t, os.WriteFile(filepath.Join(marks, "go"), nil, 0o600))

	// Each further restart follows a round of questions in which the victim was silent.
	for _, d := range hosts {
		if d != victim {
			awaitBinary(d, release, api.OnTrial)
		}
	}
	if rollout.HasEnded() {
		t.Fatalf("the rollout ended while a host on trial was dead: %s", &rollout.Stderr)
	}
	if victim.Run(); rollout.Wait() != 0 {
		t.Fatalf("the rollout failed: %s", &rollout.Stderr)
	}
	for _, d := range hosts {
		awaitBinary(d, release, api.Steady)
	}
	finish()
}
