// Package scale takes real hosts to the supported limits, one scenario at a time.
//
// A scenario is a series of timed phases whose answers are all checked. Beside it runs a pulse of
// small values on a path of their own, which shows what each phase costs everyone else.
package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Options choose a scenario and its size.
type Options struct {
	Scenario string
	// Factor multiplies the scenario's usual amount of data.
	Factor float64
	// Profiles is a folder for a CPU profile of each host in each phase, or empty.
	Profiles string
}

// far is offered only by host4, which has no storage.
const far = "far"

// run is one scenario under way. After its first error, every phase is skipped.
type run struct {
	Options
	ctx     context.Context
	out     io.Writer
	cluster *hosts.Cluster
	body    *hosts.Body
	client  *bodyline.Client
	pulse   *pulse
	phases  int
	err     error
}

// Run plays a scenario on five new hosts, and prints a line for each phase.
func Run(ctx context.Context, cluster *hosts.Cluster, options Options, out io.Writer) error {
	r := &run{Options: options, ctx: ctx, out: out, cluster: cluster}
	scenario := scenarios[options.Scenario]
	if err := r.start(pulseProgram + scenario.program); err != nil {
		return err
	}
	fmt.Fprintf(out, "%-34s %8s %11s %7s %8s %8s %8s %8s %6s\n", "phase", "seconds", "rate", "CPU s", "wrote", "RSS", "p50 ms", "max ms", "plans")
	r.rest("calm", time.Second)
	scenario.play(r)
	err := errors.Join(r.err, r.pulse.stop())
	for _, h := range cluster.Hosts() {
		for _, crash := range h.Crashes() {
			err = errors.Join(err, errors.New(crash))
		}
	}
	return err
}

func (r *run) start(program string) (err error) {
	for i, offers := range hosts.Profiles(5) {
		if i == 3 {
			offers = append(offers, far)
		}
		if _, err := r.cluster.NewHost("", offers...); err != nil {
			return err
		}
	}
	// The checker's program is never deployed, so it judges only what hosts claim of the chain.
	unused, err := workload.Generate(workload.Reference, 0, 0)
	if err != nil {
		return err
	}
	if r.body, err = r.cluster.Found(r.ctx, r.cluster.Hosts(), history.New(unused)); err != nil {
		return err
	}
	if err := r.body.Deploy(r.ctx, program); err != nil {
		return err
	}
	if err := r.settle(); err != nil {
		return err
	}
	options := bodyline.Options{Dir: r.cluster.Hosts()[0].Dir, PreferLeader: true}
	if r.client, err = r.body.Connect(options); err != nil {
		return err
	}
	apart, err := r.body.Connect(options)
	if err == nil {
		r.pulse, err = startPulse(r.ctx, apart)
	}
	return err
}

func (r *run) settle() error {
	_, err := r.body.Settle(r.ctx)
	return err
}

func (r *run) scaled(usual int) int { return max(1, int(float64(usual)*r.Factor)) }

// phase times work, which handles amount units, and reports what it cost.
func (r *run) phase(name string, amount int, unit string, work func() error) {
	if r.err != nil {
		return
	}
	r.phases++
	r.profile(true)
	meter, epoch, began := startMeter(r.cluster), r.pulse.epoch(), time.Now()
	err := work()
	took := time.Since(began).Seconds()
	typical, worst, late := r.pulse.since(began)
	used := meter.stop()
	r.profile(false)
	rate := ""
	if amount > 0 {
		rate = fmt.Sprintf("%.0f %s/s", float64(amount)/took, unit)
	}
	fmt.Fprintf(r.out, "%-34s %8.2f %11s %7.1f %4d MiB %4d MiB %8.1f %8.1f %6d\n", name, took, rate,
		used.CPU.Seconds(), used.Written>>20, used.Resident>>20, typical.Seconds()*1000, worst.Seconds()*1000, r.pulse.epoch()-epoch)
	if err = errors.Join(err, late); err != nil {
		r.err = fmt.Errorf("%s: %w", name, err)
	}
}

func (r *run) rest(name string, length time.Duration) {
	r.phase(name, 0, "", func() error {
		time.Sleep(length)
		return nil
	})
}

func (r *run) profile(on bool) {
	for _, h := range r.cluster.Hosts() {
		path := ""
		if on {
			path = filepath.Join(r.Profiles, fmt.Sprintf("%d-%s.pprof", r.phases, h.Name))
		}
		if r.Profiles != "" {
			r.err = errors.Join(r.err, h.Change(func(c *hosts.Conditions) { c.CPUProfile = path }))
		}
	}
}

// find returns the host that pick names in the status of the whole Body.
func (r *run) find(pick func(*bodyline.Status) string) (*hosts.Host, error) {
	status, err := r.client.Status(r.ctx)
	if err != nil {
		return nil, err
	}
	for _, h := range r.cluster.Hosts() {
		if h.Name == pick(status) {
			return h, nil
		}
	}
	return nil, fmt.Errorf("no host is named %q", pick(status))
}

func leader(status *bodyline.Status) string { return status.Leader }

// lose kills the leader, does work without it, and brings it back.
func (r *run) lose(name string, work func() error) {
	var lost *hosts.Host
	r.phase(name, 0, "", func() (err error) {
		if lost, err = r.find(leader); err != nil {
			return err
		}
		lost.Kill()
		return work()
	})
	r.phase("it returns", 0, "", func() error { return errors.Join(lost.Start(r.ctx), r.settle()) })
}

// join adds a host with storage, and waits until it has the state.
func (r *run) join() error {
	h, err := r.cluster.NewHost("", "storage")
	if err != nil {
		return err
	}
	return errors.Join(r.body.Admit(r.ctx, h), r.settle())
}

// meter adds up what the hosts use while it runs. Resident is the most that any one had.
type meter struct {
	done  chan struct{}
	total chan lab.Usage
}

func startMeter(cluster *hosts.Cluster) meter {
	m := meter{make(chan struct{}), make(chan lab.Usage)}
	last := map[int]lab.Usage{}
	var total lab.Usage
	sample := func() {
		for _, h := range cluster.Hosts() {
			pid := h.Pid()
			if now := lab.UsageOf(pid); pid != 0 && now.Resident > 0 {
				total.CPU += now.CPU - last[pid].CPU
				total.Written += now.Written - last[pid].Written
				total.Resident, last[pid] = max(total.Resident, now.Resident), now
			}
		}
	}
	sample()
	total = lab.Usage{}
	go func() {
		for {
			select {
			case <-time.After(50 * time.Millisecond):
				sample()
			case <-m.done:
				sample()
				m.total <- total
				return
			}
		}
	}()
	return m
}

func (m meter) stop() lab.Usage {
	close(m.done)
	return <-m.total
}
