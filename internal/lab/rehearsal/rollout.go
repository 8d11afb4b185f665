package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/overlay"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Rollout has a co-op roll the next release over real hosts that come and go, with every value checked.
type Rollout struct {
	Seed  uint64
	Shape workload.Shape
	// Each Body has three of the Hosts, and a program of Size components that gets Rate inputs a second.
	Hosts, Bodies, Size int
	Rate                float64
	Soak                time.Duration
	// A host is lost about every Gap, for up to Away. With no Gap, none is.
	Gap, Away time.Duration
	Log       *log.Logger
}

// Report is the result of a Rollout, in which every Body has risen to the next version.
type Report struct {
	Seed    uint64         `json:"seed"`
	Hosts   int            `json:"hosts"`
	Bodies  int            `json:"bodies"`
	Seconds float64        `json:"seconds"`
	Losses  map[string]int `json:"losses"`
	Before  lab.Latency    `json:"before"`
	During  lab.Latency    `json:"during"`
	history.Summary
}

func (r *Report) String() string {
	var t lab.Table
	t.Row("rollout", "%d Bodies on %d hosts rose in %.0f s, seed %d", r.Bodies, r.Hosts, r.Seconds, r.Seed)
	t.Row("losses", "%v", r.Losses)
	for i, l := range []lab.Latency{r.Before, r.During} {
		t.Row([]string{"before", "during"}[i], "p50 %v, p99 %v, max %v; %d missing; generator p99 %v", l.P50, l.P99, l.Max, l.Missing, l.GeneratorP99)
	}
	t.Verdict(r.Summary)
	return t.String()
}

type loaded struct {
	client  *bodyline.Client
	checker *history.Checker
}

// Run needs an empty cluster, and the repository as the working directory.
func (r Rollout) Run(ctx context.Context, cluster *hosts.Cluster) (*Report, error) {
	edits, err := overlay.Write(cluster.Dir, "internal", Edits)
	if err != nil {
		return nil, fmt.Errorf("making the next release, for which this must run in the repository: %w", err)
	}
	next, err := hosts.Build(ctx, filepath.Join(cluster.Dir, "next"), "-overlay="+edits, "-buildvcs=false", "-ldflags=-s -w")
	if err != nil {
		return nil, err
	}
	r.Log.Print("founding")
	load := lab.NewLoad(r.Seed, time.Millisecond)
	bodies, err := r.found(ctx, cluster, load)
	if err != nil {
		return nil, err
	}
	operator := "--operator=" + filepath.Join(cluster.Dir, "operator")
	if err := errors.Join(sign(ctx, cluster, next), enlist(ctx, cluster, operator)); err != nil {
		return nil, err
	}
	load.SetRate(r.Rate)
	defer load.SetRate(0)
	before, err := load.Measure(ctx, 5*time.Second)
	if err != nil {
		return nil, err
	}

	r.Log.Print("rolling out")
	report := &Report{Seed: r.Seed, Hosts: r.Hosts, Bodies: r.Bodies, Losses: map[string]int{}}
	during, began, endChurn := load.Window(false), time.Now(), r.churn(ctx, cluster.Hosts(), report.Losses)
	upgrade := exec.CommandContext(ctx, cluster.Binary, "coop", "upgrade", next, "--all", "--soak", r.Soak.String(), operator)
	upgrade.Stdout, upgrade.Stderr = r.Log.Writer(), r.Log.Writer()
	if err := errors.Join(upgrade.Run(), endChurn()); err != nil {
		return nil, fmt.Errorf("the rollout: %w", err)
	}
	if err := inParallel(len(bodies), func(i int) error { return awaitRise(ctx, bodies[i].client) }); err != nil {
		return nil, err
	}
	report.Seconds = time.Since(began).Seconds()

	load.Drain(ctx, lab.Patience)
	report.Before, report.During = before.Latency(), during.Latency()
	for _, b := range bodies {
		report.Add(b.checker.Finish())
	}
	for _, h := range cluster.Hosts() {
		if crashes := h.Crashes(); len(crashes) > 0 {
			return nil, fmt.Errorf("%q", crashes)
		}
	}
	return report, nil
}

func inParallel(count int, do func(int) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(32)
	for i := 0; i < count && failed.Err() == nil; i++ {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// found puts each Body on three neighbours in a ring, so that every host's restart bears on four others.
func (r Rollout) found(ctx context.Context, cluster *hosts.Cluster, load *lab.Load) ([]loaded, error) {
	for range r.Hosts {
		if _, err := cluster.NewHost("", "storage", "display", "sensor"); err != nil {
			return nil, err
		}
	}
	ring, bodies := cluster.Hosts(), make([]loaded, r.Bodies)
	// Each lap has every host once, and begins one further on. The first starts the hosts.
	lap := len(ring) / 3
	found := func(i int) error {
		program, err := workload.Generate(r.Shape, r.Seed+uint64(i), r.Size)
		if err != nil {
			return err
		}
		b, at := &bodies[i], 3*i+i/lap
		members := []*hosts.Host{ring[at%len(ring)], ring[(at+1)%len(ring)], ring[(at+2)%len(ring)]}
		b.checker = history.New(program)
		body, err := cluster.Found(ctx, members, b.checker)
		if err != nil {
			return err
		}
		status, err := body.Client().Status(ctx)
		if err != nil {
			return err
		}
		if err := body.Deploy(ctx, program.In(status.Version).Source()); err != nil {
			return err
		}
		if b.client, err = body.Connect(bodyline.Options{Dir: members[0].Dir, PreferLeader: true}); err != nil {
			return err
		}
		return load.Add(ctx, program, b.checker, hosts.Session{Client: b.client})
	}
	if err := inParallel(lap, found); err != nil {
		return nil, err
	}
	return bodies, inParallel(r.Bodies-lap, func(i int) error { return found(lap + i) })
}

func awaitRise(ctx context.Context, c *bodyline.Client) (err error) {
	var status *bodyline.Status
	if !lab.Await(ctx, time.Minute, func() bool {
		status, err = c.Status(ctx)
		return err == nil && status.Version == Next && status.Survives == 1
	}) {
		return errors.Join(err, fmt.Errorf("a Body is not whole at the next version: %+v", status))
	}
	return nil
}

func command(ctx context.Context, binary string, args ...string) (string, error) {
	output, err := exec.CommandContext(ctx, binary, args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("bodyline %s: %w\n%s", strings.Join(args, " "), err, output)
	}
	return string(output), nil
}

func lastWords(text string, count int) []string {
	words := strings.Fields(text)
	return words[len(words)-count:]
}

// sign makes the next release one that every host trusts.
func sign(ctx context.Context, cluster *hosts.Cluster, next string) error {
	file, all := filepath.Join(cluster.Dir, "signing.pem"), cluster.Hosts()
	said, err := command(ctx, cluster.Binary, "upgrade", "key", file)
	if err != nil {
		return err
	}
	if _, err := command(ctx, cluster.Binary, "upgrade", "sign", file, next, "--release", "v99.0.0"); err != nil {
		return err
	}
	return inParallel(len(all), func(i int) error { return all[i].Command(ctx, "upgrade", "trust", lastWords(said, 1)[0]) })
}

// enlist makes an operator that knows every Body.
func enlist(ctx context.Context, cluster *hosts.Cluster, operator string) error {
	said, err := command(ctx, cluster.Binary, "coop", "init", operator)
	if err != nil {
		return err
	}
	for _, h := range cluster.Hosts() {
		admitted, err := command(ctx, cluster.Binary, "coop", "admit", lastWords(said, 1)[0], "--all", "--dir", h.Dir)
		if err != nil {
			return err
		}
		if _, err := command(ctx, cluster.Binary, append([]string{"coop", operator}, lastWords(admitted, 3)...)...); err != nil {
			return err
		}
	}
	return nil
}
