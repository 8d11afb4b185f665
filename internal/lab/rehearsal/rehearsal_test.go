package rehearsal

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/overlay"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// stage is five real hosts under load, and both releases.
type stage struct {
	testing.TB
	this, next string
	cluster    *hosts.Cluster
	hosts      []*hosts.Host
	bodies     []*hosts.Body
	clients    []*bodyline.Client
	checkers   []*history.Checker
	load       *lab.Load
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *stage) check(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func nextRelease(t testing.TB) (flag string) {
	flag = "-overlay=" + must(overlay.Write(t.TempDir(), "../..", Edits))
	if testkit.Short() {
		t.Skip("the edits still apply; building them takes longer")
	}
	return flag
}

func newStage(t testing.TB, offers [][]string, bodies, components int, rate float64) *stage {
	ctx := t.Context()
	s := &stage{TB: t, next: must(hosts.Build(ctx, t.TempDir(), nextRelease(t), "-buildvcs=false")), this: must(hosts.Build(ctx, t.TempDir())), load: lab.NewLoad(1, lab.DefaultTick)}
	s.cluster = &hosts.Cluster{Binary: s.this, Dir: t.TempDir()}
	t.Cleanup(s.cluster.Close)
	for _, offered := range offers {
		s.hosts = append(s.hosts, must(s.cluster.NewHost("", offered...)))
	}
	for seed := range uint64(bodies) {
		s.found(seed, components, s.hosts...)
	}
	s.load.SetRate(rate)
	t.Cleanup(func() { s.load.SetRate(0) })
	return s
}

// found makes a Body of some hosts, and gives it a program and a load.
func (s *stage) found(seed uint64, components int, members ...*hosts.Host) {
	ctx := s.Context()
	program := must(workload.Generate(workload.Reference, seed+1, components))
	checker := history.New(program)
	body := must(s.cluster.Found(ctx, members, checker))
	s.check(body.Deploy(ctx, program.Source()))
	must(body.Settle(ctx))
	client := must(body.Connect(bodyline.Options{Dir: members[0].Dir, PreferLeader: true}))
	s.check(s.load.Add(ctx, program, checker, hosts.Session{Client: client}))
	s.bodies, s.clients, s.checkers = append(s.bodies, body), append(s.clients, client), append(s.checkers, checker)
}

func (s *stage) await(client *bodyline.Client, what string, wanted func(*bodyline.Status) bool) (status *bodyline.Status) {
	s.Helper()
	var err error
	if !lab.Await(s.Context(), time.Minute, func() bool {
		status, err = client.Status(s.Context())
		return err == nil && wanted(status)
	}) {
		s.Fatalf("waited in vain for %s: %+v, %v", what, status, err)
	}
	return status
}

// roll replaces each host's binary in turn, and waits as the manual says.
func (s *stage) roll(binary string, signal syscall.Signal, some []*hosts.Host) {
	s.Helper()
	for _, h := range some {
		<-h.Signal(signal)
		h.Install(binary)
		s.check(h.Start(s.Context()))
		for _, body := range s.bodies {
			own := must(h.Connect(body.ID, true))
			s.await(own, "the return of "+h.Name, func(s *bodyline.Status) bool { return s.Majority && s.Survives > 0 })
			own.Close()
		}
	}
}

func (s *stage) finish() {
	s.load.Drain(s.Context(), lab.Patience)
	for _, checker := range s.checkers {
		if sum := checker.Finish(); sum.Saved == 0 || sum.Saved != sum.Sent || sum.Delivered == 0 || sum.Violations > 0 {
			s.Errorf("%+v", sum)
		}
	}
	for _, h := range s.hosts {
		if crashes := h.Crashes(); len(crashes) > 0 {
			s.Errorf("%s: %v", h.Name, crashes)
		}
	}
}

// wrote reports whether a Body's history has both the new record and the new field.
func (s *stage) wrote(client *bodyline.Client) (record, field bool) {
	for _, r := range must(client.History(s.Context())).Records {
		record, field = record || strings.Contains(r.Record, `"cheer"`), field || strings.Contains(r.Record, `"motto"`)
	}
	return record, field
}

func isOutdated(s *bodyline.Status) bool {
	return slices.ContainsFunc(s.Troubles, func(t api.Trouble) bool { return t.Kind == api.Outdated })
}

// Two Bodies share five holders. The owner of the first forgoes the sleeper, and the second waits for it.
func TestHostsRollForwardBackAndForwardAgainUnderLoad(t *testing.T) {
	testkit.Long(t)
	s := newStage(t, slices.Repeat([][]string{{"storage", "display", "sensor"}}, 5), 2, 40, 300)
	awake, sleeper, hasty, patient := s.hosts[:4], s.hosts[4], s.clients[0], s.clients[1]
	waitsForSleeper := func(s *bodyline.Status) bool {
		return s.Majority && s.Version == version.Newest && s.Upgrade != nil && s.Upgrade.To == Next && slices.Equal(s.Upgrade.WaitsFor, []string{sleeper.Name})
	}
	<-sleeper.Signal(syscall.SIGKILL)

	s.roll(s.next, syscall.SIGTERM, awake[:1])
	s.await(hasty, "an upgrade under way", func(s *bodyline.Status) bool { return s.Upgrade != nil })
	if err := hasty.Forgo(t.Context(), awake[1].Name); err == nil || !strings.Contains(err.Error(), "is running") {
		t.Fatalf("forgoing a running member gave %v", err)
	}
	s.roll(s.next, syscall.SIGKILL, awake[1:])
	s.await(hasty, "a Body that waits for the sleeper", waitsForSleeper)
	s.roll(s.this, syscall.SIGKILL, awake)
	s.await(hasty, "no upgrade", func(s *bodyline.Status) bool { return s.Version == version.Newest && s.Upgrade == nil })
	s.roll(s.next, syscall.SIGTERM, awake)
	leader := s.bodies[0].Member(s.await(hasty, "a Body that waits for the sleeper", waitsForSleeper).Leader)

	// The leader proposes the raise as it answers, and slow syncs keep that unsaved until the cut.
	var keys []string
	for _, m := range must(hasty.Status(t.Context())).Members {
		keys = append(keys, m.Key)
	}
	for _, h := range awake {
		s.check(h.Change(func(c *hosts.Conditions) { c.SyncDelay = "50ms" }))
	}
	s.check(hasty.Forgo(t.Context(), sleeper.Name))
	s.check(leader.Change(func(c *hosts.Conditions) { c.Cut, c.Deaf = keys, keys }))
	follower := must(awake[(slices.Index(awake, leader.Host)+1)%len(awake)].Connect(s.bodies[0].ID, true))
	defer follower.Close()
	s.await(follower, "the new version under another leader", func(s *bodyline.Status) bool { return s.Majority && s.Leader != leader.Name && s.Version == Next })
	for _, h := range awake {
		s.check(h.Heal())
	}

	s.check(sleeper.Start(t.Context()))
	tooOld, oldEnough := must(sleeper.Connect(s.bodies[0].ID, true)), must(sleeper.Connect(s.bodies[1].ID, true))
	defer tooOld.Close()
	defer oldEnough.Close()
	s.await(tooOld, "the sleeper to say what it needs", func(s *bodyline.Status) bool {
		return !s.Majority && isOutdated(s) && strings.Contains(s.Advice, fmt.Sprint("install a release of Bodyline that runs Bodies of version ", Next))
	})
	s.await(hasty, "the others to say so too", isOutdated)
	s.await(oldEnough, "the sleeper to work in its other Body", func(s *bodyline.Status) bool { return waitsForSleeper(s) && !isOutdated(s) })
	if record, field := s.wrote(patient); record || field {
		t.Error("a Body wrote what its version does not have")
	}

	s.roll(s.next, syscall.SIGTERM, s.hosts[4:])
	s.await(patient, "the second Body's raise", func(s *bodyline.Status) bool { return s.Version == Next })
	s.roll(s.next, syscall.SIGKILL, s.hosts) // so that each replays the new records, and a plan follows
	for i, body := range s.bodies {
		status := must(body.Settle(t.Context()))
		if record, field := s.wrote(s.clients[i]); !record || !field || status.Version != Next || status.Upgrade != nil || isOutdated(status) {
			t.Errorf("Body %d has the new record: %v, the new field: %v, and the status %+v", i, record, field, status)
		}
	}
	if log := must(os.ReadFile(sleeper.Dir + ".log")); bytes.Contains(log, []byte("retiring this disk's replica")) {
		t.Errorf("the sleeper gave up its copy:\n%s", log)
	}
	s.finish()
}

func TestTheSimulatorRollsToTheNextRelease(t *testing.T) {
	testkit.Long(t)
	flag := nextRelease(t)
	for _, story := range []string{"rolling-upgrade", "churn"} {
		sweep := exec.CommandContext(t.Context(), "go", "run", flag, "../../../cmd/bodylab", "sim", "--story", story, "--seeds", "1-30")
		if output, err := sweep.CombinedOutput(); err != nil {
			t.Errorf("%v:\n%.2000s", err, output)
		}
	}
}

// BenchmarkUpgrade rolls the reference Body to the next release at its full rate, and reports the slowest value.
func BenchmarkUpgrade(b *testing.B) {
	var slowest []float64
	for b.Loop() {
		s := newStage(b, hosts.Profiles(5), 1, 0, 5000)
		must(s.load.Measure(b.Context(), 2*time.Second))
		window := s.load.Window(false)
		for i := range s.hosts {
			s.roll(s.next, syscall.SIGTERM, s.hosts[i:i+1])
			must(s.bodies[0].Settle(b.Context()))
		}
		s.await(s.clients[0], "the raise", func(s *bodyline.Status) bool { return s.Version == Next })
		s.finish()
		slowest = append(slowest, float64(window.Latency().Max))
		for _, h := range s.hosts {
			h.Kill()
		}
	}
	slices.Sort(slowest)
	b.Log("the slowest value of each upgrade, in ms:", slowest)
	b.ReportMetric(slowest[len(slowest)/2], "median-ms")
	b.ReportMetric(slices.Max(slowest), "worst-ms")
}
