package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

type benchOptions struct {
	lab.Bench
	readersApart bool
	asJSON       bool
	site
	hosts, cores        int
	kinds               []string
	via, plot, profiles string
	peak, json          bool
}

func benchCommand() *cobra.Command {
	o := &benchOptions{Bench: lab.Bench{Shape: workload.Reference}}
	cmd := command("bench", "Time a Body of real processes, checking every output", o.check, o.run)
	flags := cmd.Flags()
	flags.SortFlags = false
	programFlags(flags, &o.Seed, &o.Shape, &o.Size)
	o.flags(flags)
	flags.IntVar(&o.hosts, "hosts", 5, "host processes")
	flags.IntVar(&o.Bodies, "bodies", 1, "Bodies that share the hosts")
	flags.IntVar(&o.cores, "cores", 0, "pin the hosts and the client together to this many cores")
	flags.StringVar(&o.via, "via", "", "the host that the client uses while it works (default: the leader)")
	flags.Float64Var(&o.Rate, "rate", 5000, "inputs a second for each Body")
	flags.DurationVar(&o.Tick, "tick", lab.DefaultTick, "the least time between the generator's wake-ups")
	flags.DurationVar(&o.Warmup, "warmup", 2*time.Second, "load before each part is measured")
	flags.DurationVar(&o.Duration, "duration", 15*time.Second, "of the steady run; 0 skips it")
	flags.DurationVar(&o.Idle, "idle", 0, "measure the hosts without load for this long")
	flags.BoolVar(&o.NoClients, "no-clients", false, "connect no client to the idle Bodies")
	flags.BoolVar(&o.asJSON, "as-json", false, "send and receive each value by itself and as text, not in waves of Go values")
	flags.BoolVar(&o.readersApart, "readers-apart", false, "read through a second client; with a low --rate, that times an idle reader")
	flags.IntVar(&o.Losses, "losses", 2, "of each kind, half of them of the leader")
	flags.StringSliceVar(&o.kinds, "kinds", []string{"kill", "pause", "term"}, "of loss")
	flags.DurationVar(&o.Away, "away", time.Second, "how long a lost host stays away at least")
	flags.DurationVar(&o.Rest, "rest", 6*time.Second, "how long all hosts are up before each loss")
	flags.DurationVar(&o.Second, "second", 0, "lose a second host this long after each; needs --hosts 7 or more")
	flags.BoolVar(&o.peak, "peak", false, "search for the highest rate, then offer twice that")
	flags.DurationVar(&o.PeakStep, "peak-step", 3*time.Second, "how long each rate is measured")
	flags.StringVar(&o.plot, "plot", "", "write an SVG of latency through a loss to this file")
	flags.StringVar(&o.profiles, "profiles", "", "write CPU profiles of the steady run into this folder")
	flags.BoolVar(&o.json, "json", false, "print one line of JSON in place of the table")
	return cmd
}

func (o *benchOptions) check() error {
	for _, kind := range o.kinds {
		if o.Kinds = append(o.Kinds, lab.Loss(kind)); !slices.Contains([]lab.Loss{lab.Kill, lab.Pause, lab.Term}, lab.Loss(kind)) {
			return fmt.Errorf("--kinds takes kill, pause and term, not %q", kind)
		}
	}
	if !o.peak {
		o.PeakStep = 0
	}
	switch {
	case o.plot != "" && o.Losses*len(o.Kinds) == 0:
		return errors.New("--plot draws a loss, so it needs --losses")
	case o.NoClients && (o.Idle == 0 || o.Duration > 0 || o.Losses > 0 || o.peak):
		return errors.New("--no-clients measures only --idle, so it needs --duration 0 and --losses 0")
	case o.Second < 0 || o.Second > 0 && o.hosts < 7:
		return errors.New("--second must be positive, and needs five holders, so --hosts 7 or more")
	case o.profiles != "" && o.Duration == 0:
		return errors.New("--profiles covers the steady run, so it needs a --duration")
	}
	if _, err := os.Stat(filepath.Dir(o.plot)); err != nil {
		return fmt.Errorf("--plot: %w", err)
	}
	return errors.Join(o.site.check(), checkProgram(o.Shape, o.Size),
		within("hosts", o.hosts, 3, 16), within("bodies", o.Bodies, 1, 10_000), within("rate", o.Rate, 1, maxRate))
}

func (o *benchOptions) run(cmd *cobra.Command) error {
	o.Log = progress(cmd)
	return o.with(cmd.Context(), func(cluster *hosts.Cluster) error {
		report, err := o.measure(cmd.Context(), cluster)
		if report == nil {
			return err
		}
		if o.json {
			err = errors.Join(err, printJSON(cmd, report))
		} else {
			fmt.Fprint(cmd.OutOrStdout(), report)
		}
		if o.plot != "" && len(report.Losses) > 0 {
			err = errors.Join(err, os.WriteFile(o.plot, []byte(report.Plot()), 0o644))
		}
		return errors.Join(err, verdict(report.Violations, o.Seed))
	})
}

func (o *benchOptions) measure(ctx context.Context, cluster *hosts.Cluster) (*lab.Report, error) {
	if o.cores > 0 {
		if err := lab.Pin(o.cores); err != nil {
			return nil, err
		}
	}
	system, err := hosts.NewSystem(cluster, o.hosts, o.Shape, o.via, o.Seed)
	if err != nil {
		return nil, err
	}
	system.ReadersApart, system.AsJSON = o.readersApart, o.asJSON
	if o.profiles != "" {
		o.DuringSteady = func(ctx context.Context, length time.Duration) error {
			return profile(ctx, cluster, o.profiles, length)
		}
	}
	report, err := o.Run(ctx, system)
	report.System, report.Conditions = fmt.Sprintf("%s on %d hosts", cmp.Or(o.binary, "bodyline"), o.hosts), o.conditions
	for _, h := range cluster.Hosts() {
		for _, crash := range h.Crashes() {
			report.Add(history.Violated(history.Crash, crash))
		}
	}
	return report, err
}

// profile writes a CPU profile of each host, and of this process as the client.
func profile(ctx context.Context, cluster *hosts.Cluster, dir string, length time.Duration) error {
	dir, err := filepath.Abs(dir)
	if err = errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, "client.pprof"))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		err = cluster.Profile(ctx, dir, length)
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}
