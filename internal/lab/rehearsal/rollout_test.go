package rehearsal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func (s *stage) command(args ...string) string {
	s.Helper()
	output, err := command(s.Context(), s.this, args...)
	s.check(err)
	return output
}

func TestABodysVersionRisesOnlyOnceItsHostsKeepTheRelease(t *testing.T) {
	testkit.Long(t)
	s := newStage(t, slices.Repeat([][]string{{"storage", "display", "sensor"}}, 3), 1, 40, 300)
	s.check(sign(t.Context(), s.cluster, s.next))
	home := s.hosts[0].Dir
	rollout := exec.CommandContext(t.Context(), s.this, "upgrade", s.next, "--dir", home, "--first", "3", "--soak", "1h")
	s.check(rollout.Start())
	for _, h := range s.hosts {
		own := ashost.Connect(must(hostdir.Require(h.Dir)), "")
		defer own.Close()
		if !lab.Await(t.Context(), time.Minute, func() bool {
			found, err := own.Installation(t.Context())
			return err == nil && found.Stage == api.OnTrial
		}) {
			t.Fatalf("%s never came on trial", h.Name)
		}
	}
	status := must(s.bodies[0].Settle(t.Context()))
	if status.Version != version.Newest || status.Upgrade != nil {
		t.Fatalf("with all hosts on trial, the Body has %+v", status)
	}
	s.check(rollout.Process.Kill())
	_ = rollout.Wait()
	if said := s.command("upgrade", "--back", "--dir", home); strings.Count(said, "went back") != 3 {
		t.Fatalf("going back said:\n%s", said)
	}
	s.command("upgrade", s.next, "--dir", home, "--soak", "0s")
	s.await(s.clients[0], "the raise", func(s *bodyline.Status) bool { return s.Version == Next })
	s.finish()
}
