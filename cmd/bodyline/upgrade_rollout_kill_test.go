package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// The rollout runs throughout. It cannot end before the kill, since the second host's start is held,
// and five holders keep a majority without both.
func TestARolloutOutlastsTheDeathOfAHostThatItIsChecking(t *testing.T) {
	t.Parallel()
	const all, release = "storage,sensor,display", "v1.1.0"
	founder, maker, marks := newDevice(t, "a").found(all), newSigner(t), t.TempDir()
	hosts := []*device{founder}
	for _, name := range []string{"b", "c", "d", "e"} {
		hosts = append(hosts, newDevice(t, name).join(founder, all))
	}
	founder.do("deploy", sums)
	for _, d := range hosts {
		d.await("five holders", func(s protocol.Status) bool { return s.Settled && s.Survives == 2 })
		d.do("upgrade", "trust", maker.key)
	}
	finish := trickle(t, founder.dir)
	binary := maker.release(release, fmt.Sprintf(`if mkdir '%s/first'; then echo "$*" >'%[1]s/first/arguments'
		else touch '%[1]s/second'; until [ -e '%[1]s/go' ]; do sleep 0.01; done; fi; exec BODYLINE`, marks))
	rollout := start(t, "upgrade", binary, "--dir", founder.dir, "--soak", "1s", "--patience", patience.String())
	eventually(t, "the second host's restart", func() bool {
		_, err := os.Stat(filepath.Join(marks, "second"))
		return err == nil
	})
	arguments := read(t, filepath.Join(marks, "first", "arguments"))
	victim := hosts[slices.IndexFunc(hosts, func(d *device) bool { return strings.Contains(arguments, d.dir) })]
	victim.awaitBinary(release, protocol.OnTrial)
	victim.kill()
	must(t, os.WriteFile(filepath.Join(marks, "go"), nil, 0o600))

	// Each further restart follows a round of questions in which the victim was silent.
	for _, d := range hosts {
		if d != victim {
			d.awaitBinary(release, protocol.OnTrial)
		}
	}
	if rollout.hasEnded() {
		t.Fatalf("the rollout ended while a host on trial was dead: %s", &rollout.stderr)
	}
	if victim.run(); rollout.wait() != 0 {
		t.Fatalf("the rollout failed: %s", &rollout.stderr)
	}
	for _, d := range hosts {
		d.awaitBinary(release, protocol.Steady)
	}
	finish()
}
