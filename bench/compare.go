package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"

	"github.com/hearthnet/bodyline/bench/peer"
	"github.com/hearthnet/bodyline/internal/lab"
)

// compare runs the systems in turn. The run's folder stays if one of them fails.
func (o *options) compare(ctx context.Context) (reports []*lab.Report, err error) {
	parent, err := filepath.Abs(o.dir)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(parent, "bench-")
	if err != nil {
		return nil, err
	}
	server, err := o.prepare(ctx, dir)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	for _, system := range o.systems {
		o.Log.Printf("timing %s", system)
		var report *lab.Report
		var failure error
		if system == bodyline {
			report, failure = o.timeBodyline(ctx, dir)
		} else {
			report, failure = o.timeNATS(ctx, system, server, dir)
		}
		if ctx.Err() != nil {
			return reports, errors.Join(context.Cause(ctx), os.RemoveAll(dir))
		}
		if report != nil {
			report.System, report.Conditions = system, o.conditions
			reports = append(reports, report)
		}
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", system, failure))
		}
	}
	if err != nil {
		return reports, fmt.Errorf("%w\nthe servers' folders and logs are in %s", err, dir)
	}
	return reports, os.RemoveAll(dir)
}

// prepare builds the programs, and only then gives up cores. It returns the path of nats-server.
func (o *options) prepare(ctx context.Context, dir string) (server string, err error) {
	if slices.Contains(o.systems, bodyline) {
		// Bodyline is built in its own module, so that NATS's requirements change none of its libraries.
		build := exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", dir, "./cmd/bodyline", "./cmd/bodylab")
		if out, err := build.CombinedOutput(); err != nil {
			return "", fmt.Errorf("building Bodyline (run in its bench folder): %w: %s", err, bytes.TrimSpace(out))
		}
	}
	if server, err = peer.Build(ctx, dir); err == nil && o.cores > 0 {
		err = lab.Pin(o.cores)
	}
	return server, err
}

func (o *options) timeBodyline(ctx context.Context, dir string) (*lab.Report, error) {
	binary := o.binary
	if binary == "" {
		binary = filepath.Join(dir, "bodyline")
	}
	cmd := exec.CommandContext(ctx, filepath.Join(dir, "bodylab"),
		append([]string{"bench", "--json", "--binary", binary, "--dir", dir}, o.shared...)...)
	cmd.Stderr, cmd.Cancel = o.Log.Writer(), func() error { return cmd.Process.Signal(os.Interrupt) }
	out, err := cmd.Output()
	if len(out) == 0 {
		return nil, err
	}
	report, parseErr := parseReport(out)
	return report, errors.Join(err, parseErr)
}

// parseReport reads bodylab's JSON, in which a time that never came is null and would read as zero.
func parseReport(text []byte) (*lab.Report, error) {
	report := new(lab.Report)
	if err := json.Unmarshal(text, report); err != nil {
		return nil, err
	}
	never := func(times ...*lab.Millis) {
		for _, t := range times {
			if *t == 0 {
				*t = lab.Never
			}
		}
	}
	latency := func(l *lab.Latency) { never(&l.P50, &l.P99, &l.P999) }
	if report.Steady != nil {
		latency(&report.Steady.Latency)
	}
	for i := range report.Losses {
		loss := &report.Losses[i]
		never(&loss.Recovery.Median, &loss.Recovery.Worst)
		for j := range loss.Trials {
			never(&loss.Trials[j].Recovery)
		}
	}
	if peak := report.Peak; peak != nil {
		for i := range peak.Steps {
			latency(&peak.Steps[i].Latency)
		}
		if peak.Twice != nil {
			latency(&peak.Twice.Latency)
		}
	}
	return report, nil
}

func (o *options) timeNATS(ctx context.Context, name, server, parent string) (*lab.Report, error) {
	dir, err := os.MkdirTemp(parent, name+"-")
	if err != nil {
		return nil, err
	}
	options := peer.Options{Binary: server, Dir: dir, Layout: peer.Layout{Pace: o.pace}, Home: o.conditions == "home", Procs: o.procs}
	if name == tuned {
		options.Layout.Hops, options.Layout.Packed = o.hops, true
		// One packed program is quickest with few threads to wake. More work gets all the cores.
		if o.procs == 0 && o.cores == 0 && o.Bodies == 1 && o.PeakStep == 0 {
			options.Procs = 2
		}
	}
	debug.FreeOSMemory() // of the system before
	system, err := peer.Start(options)
	if err != nil {
		return nil, err
	}
	report, err := o.Run(ctx, system)
	if system.Close(); system.Sound() {
		report.Violations, report.ByRule, report.First = 0, nil, nil
	} else {
		err = errors.Join(err, fmt.Errorf("%d violations with seed %d: %v", report.Violations, o.Seed, report.First))
	}
	if err == nil {
		err = os.RemoveAll(dir)
	}
	return report, err
}
