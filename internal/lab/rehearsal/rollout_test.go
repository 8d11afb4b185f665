package rehearsal

import (
	"flag"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab"
)

var (
	rolloutHosts  = flag.Int("rollout-hosts", 15, "how many hosts BenchmarkRollout has")
	rolloutBodies = flag.Int("rollout-bodies", 20, "how many Bodies share them, three hosts each")
)

func (s *stage) command(args ...string) string {
	s.Helper()
	output, err := exec.CommandContext(s.Context(), s.this, args...).CombinedOutput()
	if err != nil {
		s.Fatalf("bodyline %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return string(output)
}

func lastWord(text string) string { return text[strings.LastIndexByte(text, ' ')+1 : len(text)-1] }

// sign makes the next release one that every host trusts.
func (s *stage) sign() {
	file := filepath.Join(s.TempDir(), "signing.pem")
	key := lastWord(s.command("upgrade", "key", file))
	s.command("upgrade", "sign", file, s.next, "--release", "v99.0.0")
	for _, h := range s.hosts {
		s.command("upgrade", "trust", key, "--dir", h.Dir)
	}
}

func TestABodysVersionRisesOnlyOnceItsHostsKeepTheRelease(t *testing.T) {
	s := newStage(t, slices.Repeat([][]string{{"storage", "display", "sensor"}}, 3), 1, 40, 300)
	s.sign()
	home := s.hosts[0].Dir
	rollout := exec.CommandContext(t.Context(), s.this, "upgrade", s.next, "--dir", home, "--first", "3", "--soak", "1h")
	s.check(rollout.Start())
	for _, h := range s.hosts {
		own := client.AsHost(must(client.Inspect(h.Dir)), "")
		defer own.Close()
		if !lab.Await(t.Context(), time.Minute, func() bool {
			found, err := own.Installation(t.Context())
			return err == nil && found.Stage == protocol.OnTrial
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

// BenchmarkRollout has a co-op upgrade hosts that Bodies share, each under 10 inputs a second, and reports the slowest value.
func BenchmarkRollout(b *testing.B) {
	for b.Loop() {
		s := newStage(b, slices.Repeat([][]string{{"storage", "display", "sensor"}}, *rolloutHosts), 0, 0, 0)
		for i := range *rolloutBodies {
			n := len(s.hosts)
			s.found(uint64(i), 40, s.hosts[i%n], s.hosts[(i+1)%n], s.hosts[(i+2)%n])
		}
		s.load.SetRate(10)
		s.sign()
		operator := "--operator=" + b.TempDir()
		key := lastWord(s.command("coop", "init", operator))
		for _, h := range s.hosts {
			admitted := strings.Fields(s.command("coop", "admit", key, "--all", "--dir", h.Dir))
			s.command(append([]string{"coop", operator}, admitted[len(admitted)-3:]...)...)
		}
		calm := must(s.load.Measure(b.Context(), 5*time.Second))
		window, began := s.load.Window(false), time.Now()
		s.command("coop", "upgrade", s.next, "--all", "--soak", "2s", operator)
		for _, c := range s.clients {
			s.await(c, "the raise", func(s *bodyline.Status) bool { return s.Version == Next })
		}
		took := time.Since(began)
		s.finish()
		b.Logf("it took %v\nbefore: %+v\nduring: %+v", took, calm.Latency(), window.Latency())
	}
}
