package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Bench says what to measure. The parts run in the order of their fields, and a zero skips one.
type Bench struct {
	Seed  uint64
	Shape workload.Shape
	// Size is the number of components, or zero for the shape's usual.
	Size   int
	Bodies int
	// Rate is in inputs a second for each Body, and Tick is as for NewLoad.
	Rate float64
	Tick time.Duration

	// Duration is the length of the steady run, which follows Warmup.
	Warmup, Duration time.Duration
	// Idle is how long to measure the servers with no load. With NoClients, no input or output is
	// ever opened, so nothing else can be measured.
	Idle      time.Duration
	NoClients bool
	// Losses is the number of each of Kinds. Each lasts at least Away, and follows Rest with
	// every server up, so that failure detectors have learnt their links again.
	Losses     int
	Kinds      []Loss
	Away, Rest time.Duration
	// Second is how long after each loss another follows: a worker after the leader, or the reverse.
	Second time.Duration
	// PeakStep is how long each rate is measured in the search for the highest.
	PeakStep time.Duration

	// DuringSteady, if set, runs beside the steady run, and is waited for.
	DuringSteady func(ctx context.Context, length time.Duration) error
	Log          *log.Logger
}

// Report is what a Bench found. A broken promise voids every figure in it.
type Report struct {
	// System and Conditions are for the caller to describe.
	System     string `json:"system"`
	Conditions string `json:"conditions"`

	Seed       uint64         `json:"seed"`
	Shape      workload.Shape `json:"shape"`
	Components int            `json:"components"`
	Bodies     int            `json:"bodies"`
	Rate       float64        `json:"rate"`
	Cores      int            `json:"cores"`

	Steady *Steady      `json:"steady,omitempty"`
	Idle   *Cost        `json:"idle,omitempty"`
	Losses []LossReport `json:"losses,omitempty"`
	Peak   *Peak        `json:"peak,omitempty"`
	history.Summary
}

// Steady describes the run without faults.
type Steady struct {
	Latency
	// Replans are all needless, since nothing was lost.
	Replans uint64 `json:"needless_replans"`
	// These are for each input. The client's share includes the generator and the checker.
	ServerMicros float64 `json:"server_cpu_us"`
	ClientMicros float64 `json:"client_cpu_us"`
	TotalMicros  float64 `json:"total_cpu_us"`
	Bytes        float64 `json:"bytes_written_per_input"`
	Cost         Cost    `json:"cost"`
}

// Patience is how long nothing may move before the values still owed count as missing. It exceeds
// the time after which the client gives up on a value.
const Patience = 40 * time.Second

type benchRun struct {
	*Bench
	system System
	load   *Load
	report *Report
}

// Run measures a system that has nothing deployed yet. On an error, the report holds what was done.
func (b *Bench) Run(ctx context.Context, system System) (*Report, error) {
	r := &benchRun{Bench: b, system: system, load: NewLoad(b.Seed, b.Tick), report: &Report{
		Seed: b.Seed, Shape: b.Shape, Bodies: b.Bodies, Rate: b.Rate, Cores: runtime.GOMAXPROCS(0),
	}}
	for _, part := range []func(context.Context) error{r.deploy, r.steady, r.idle, r.losses, r.peak, r.drain} {
		if err := part(ctx); err != nil {
			r.load.SetRate(0)
			r.report.Summary = r.load.sum((*history.Checker).Summary)
			return r.report, err
		}
	}
	r.report.Summary = r.load.sum((*history.Checker).Finish)
	return r.report, nil
}

func (r *benchRun) deploy(ctx context.Context) error {
	start := func(i int) error {
		program, err := workload.Generate(r.Shape, r.Seed+uint64(i), r.Size)
		if err != nil {
			return err
		}
		checker := history.New(program)
		session, err := r.system.Deploy(ctx, program, checker)
		if err == nil && !r.NoClients {
			err = r.load.Add(ctx, program, checker, session)
		}
		if err != nil {
			return fmt.Errorf("starting Body %d: %w", i+1, err)
		}
		if i == 0 {
			r.report.Components = len(program.Components)
		}
		return nil
	}
	// The first starts the servers. Hundreds of idle ones would take minutes one by one.
	if err := start(0); err != nil {
		return err
	}
	rest, failed := errgroup.WithContext(ctx)
	rest.SetLimit(1)
	if able, ok := r.system.(interface{ DeploysAtOnce() int }); ok && r.Idle > 0 {
		rest.SetLimit(able.DeploysAtOnce())
	}
	for i := 1; i < r.Bodies && failed.Err() == nil; i++ {
		rest.Go(func() error { return start(i) })
	}
	return cmp.Or(rest.Wait(), context.Cause(ctx))
}

func (r *benchRun) drain(ctx context.Context) error {
	if !r.load.Drain(ctx, Patience) {
		r.Log.Printf("%d outcomes and deliveries never came", r.load.outstanding())
	}
	return context.Cause(ctx)
}

func (r *benchRun) warm(ctx context.Context) error {
	r.load.SetRate(r.Rate)
	return Sleep(ctx, r.Warmup)
}

func (r *benchRun) steady(ctx context.Context) error {
	if r.Duration == 0 {
		return nil
	}
	r.Log.Printf("steady load for %v", r.Duration)
	before, err := r.system.Replans(ctx)
	if err != nil {
		return err
	}
	if err := r.warm(ctx); err != nil {
		return err
	}
	beside := make(chan error, 1)
	if r.DuringSteady == nil {
		close(beside)
	} else {
		go func() { beside <- r.DuringSteady(ctx, r.Duration) }()
	}
	stop := Meter(r.system.Servers())
	window, err := r.load.Measure(ctx, r.Duration)
	cost := stop()
	if err := errors.Join(err, <-beside, r.drain(ctx)); err != nil {
		return err
	}
	after, err := r.system.Replans(ctx)
	s := &Steady{Latency: window.Latency(), Replans: after - before, Cost: cost}
	inputs := float64(max(1, s.Inputs))
	s.ServerMicros = cost.ServerCores * cost.Seconds * 1e6 / inputs
	s.ClientMicros = cost.ClientCores * cost.Seconds * 1e6 / inputs
	s.TotalMicros, s.Bytes = s.ServerMicros+s.ClientMicros, float64(cost.BytesWritten)/inputs
	r.report.Steady = s
	return err
}

func (r *benchRun) idle(ctx context.Context) error {
	const trailingWork = 5 * time.Second // last acknowledgements and checkpoints
	if r.Idle == 0 {
		return nil
	}
	r.Log.Printf("idle for %v", r.Idle)
	if err := Sleep(ctx, trailingWork); err != nil {
		return err
	}
	stop := Meter(r.system.Servers())
	err := Sleep(ctx, r.Idle)
	r.report.Idle = new(stop())
	return err
}
