package town

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// Signals has the ways to lose the co-op.
var Signals = map[lab.Loss]syscall.Signal{lab.Kill: syscall.SIGKILL, lab.Pause: syscall.SIGSTOP}

// ticks has the period of each group's load. A short one for hundreds of homes would take much of their CPU.
var ticks = [groups]time.Duration{favoured: lab.DefaultTick, crowd: 10 * time.Millisecond, outside: 10 * time.Millisecond, bystanders: 10 * time.Millisecond}

// Report is the result of a run.
type Report struct {
	Seed   uint64  `json:"seed"`
	Homes  int     `json:"homes"`
	Phases []Phase `json:"phases"`
	history.Summary
}

// Phase is one stretch of a run.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// OtherCores are those of the homes and the load. If theirs are full, latencies say little.
	RelayCores  float64 `json:"relay_cores"`
	HolderCores float64 `json:"holder_cores"`
	OtherCores  float64 `json:"other_cores"`
	// These are the most that each process has had resident so far.
	RelayMiB  float64 `json:"relay_peak_mib"`
	HolderMiB float64 `json:"holder_peak_mib"`
	// The clients of Favoured and Crowd are at home, and those of Outside need the relay.
	Favoured lab.Latency `json:"favoured"`
	Crowd    lab.Latency `json:"crowd"`
	Outside  lab.Latency `json:"outside"`
	// Bystanders wait as long as the Crowd if shared cores are the cause.
	Bystanders lab.Latency `json:"bystanders"`
	// Plans counts those of all homes.
	Plans int `json:"plans"`
	// Stall is the longest that the lab's own process stood still, which adds to any group's latency.
	Stall lab.Millis `json:"stall_ms"`

	windows [groups]*lab.Window
}

// Run builds the town on an empty cluster, and measures it: in the calm, through each loss and return of the
// co-op, and at last with every home's server dead, when nothing is saved without the remote holder.
func Run(ctx context.Context, cluster *hosts.Cluster, o Options) (*Report, error) {
	t := &town{Options: o, homes: make([]home, o.Homes+o.Bystanders), cpu: map[int]time.Duration{}}
	for i := range t.loads {
		t.loads[i] = lab.NewLoad(o.Seed+uint64(i), ticks[i])
	}
	defer t.close()
	if err := t.build(ctx, cluster); err != nil {
		return nil, err
	}
	if err := t.awaitWhole(ctx); err != nil {
		return nil, err
	}
	t.setRate(t.Rate)
	report := &Report{Seed: t.Seed, Homes: t.Homes}
	for i, s := range t.steps(ctx) {
		if t.Profile != "" {
			prefix := filepath.Join(t.Profile, fmt.Sprintf("%d-%s-", i, s.name))
			t.servers.profile(prefix + "servers")
			t.boards.profile(prefix + "boards")
			change := func(c *hosts.Conditions) { c.CPUProfile = prefix + "holder.pprof" }
			if err := errors.Join(t.holder.Change(change), lab.Sleep(ctx, time.Second)); err != nil { // for the last to be written
				return nil, err
			}
		}
		phase, err := t.measure(s)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.name, err)
		}
		report.Phases = append(report.Phases, phase)
	}
	t.setRate(0)
	for _, load := range t.loads {
		load.Drain(ctx, lab.Patience)
	}
	for i := range report.Phases {
		p := &report.Phases[i]
		p.Favoured, p.Crowd, p.Outside = p.windows[favoured].Latency(), p.windows[crowd].Latency(), p.windows[outside].Latency()
		p.Bystanders = p.windows[bystanders].Latency()
	}
	for _, h := range t.homes {
		report.Add(h.checker.Finish())
	}
	if crashes := append(t.holder.Crashes(), t.relay.Crashes()...); len(crashes) > 0 {
		return nil, fmt.Errorf("%q", crashes)
	}
	return report, nil
}

type step struct {
	name string
	do   func() error
}

func (t *town) steps(ctx context.Context) []step {
	steps := []step{
		{"warm-up", func() error { return lab.Sleep(ctx, t.Warmup) }},
		{"steady", func() error { return lab.Sleep(ctx, t.Duration) }},
	}
	for _, how := range t.Losses {
		steps = append(steps, step{string(how), func() error {
			t.holder.Signal(Signals[how])
			t.relay.Signal(Signals[how])
			return lab.Sleep(ctx, t.Away)
		}}, step{"return", func() error {
			return errors.Join(t.relay.Revive(ctx), t.holder.Revive(ctx), t.awaitWhole(ctx))
		}}, step{"rest", steps[0].do})
	}
	return append(steps, step{"servers die", func() error {
		t.loads[bystanders].Drain(ctx, lab.Patience) // Their servers are their only holders.
		t.servers.kill()
		return lab.Sleep(ctx, t.Warmup)
	}}, step{"without them", func() error { return lab.Sleep(ctx, t.Away) }})
}

func (t *town) measure(s step) (Phase, error) {
	p := Phase{Name: s.name}
	for i, load := range t.loads {
		p.windows[i] = load.Window(false)
	}
	others := []int{os.Getpid()}
	for _, street := range slices.Concat(t.servers.streets, t.boards.streets) {
		others = append(others, street.Process.Pid)
	}
	plans, began, stall := t.servers.plans()+t.boards.plans(), lab.Now(), watchStalls()
	t.used(append(others, t.relay.Pid(), t.holder.Pid())...)
	err := s.do()
	p.Seconds = (lab.Now() - began).Seconds()
	p.RelayCores, p.HolderCores, p.OtherCores = t.used(t.relay.Pid())/p.Seconds, t.used(t.holder.Pid())/p.Seconds, t.used(others...)/p.Seconds
	p.RelayMiB, p.HolderMiB = lab.MiB(lab.UsageOf(t.relay.Pid()).PeakResident), lab.MiB(lab.UsageOf(t.holder.Pid()).PeakResident)
	p.Stall, p.Plans = stall(), t.servers.plans()+t.boards.plans()-plans
	t.Log.Printf("%s: %.1f s, in which the holder took %.3f cores and the homes %.1f", p.Name, p.Seconds, p.HolderCores, p.OtherCores)
	return p, err
}

// watchStalls times this process's sleeps until longest is called.
func watchStalls() (longest func() lab.Millis) {
	const nap = 5 * time.Millisecond
	result := make(chan time.Duration)
	go func() {
		for worst := time.Duration(0); ; {
			due := lab.Now() + nap
			select {
			case result <- worst:
				return
			case <-time.After(nap):
				worst = max(worst, lab.Now()-due)
			}
		}
	}()
	return func() lab.Millis { return lab.InMillis(<-result) }
}

// used returns the seconds of CPU that processes have had since it was last asked about them.
func (t *town) used(pids ...int) (seconds float64) {
	for _, pid := range pids {
		if total := lab.UsageOf(pid).CPU; pid != 0 && total != 0 {
			seconds, t.cpu[pid] = seconds+(total-t.cpu[pid]).Seconds(), total
		}
	}
	return seconds
}

func (r *Report) String() string {
	var phases, verdict lab.Table
	phases.Row("phase", "seconds\tcores: relay\tholder\thomes\tpeak KiB a home: relay\tholder\tfavoured: p50\tmax\tmissing\tcrowd: p50\tmax\tmissing\tbystanders: max\toutside: p99\tplans\tlab's stall")
	for _, p := range r.Phases {
		each := 1024 / float64(r.Homes)
		phases.Row(p.Name, "%.1f\t%.3f\t%.3f\t%.1f\t%.0f\t%.0f\t%v\t%v\t%d\t%v\t%v\t%d\t%v\t%v\t%d\t%v", p.Seconds, p.RelayCores, p.HolderCores, p.OtherCores,
			p.RelayMiB*each, p.HolderMiB*each, p.Favoured.P50, p.Favoured.Max, p.Favoured.Missing, p.Crowd.P50, p.Crowd.Max, p.Crowd.Missing, p.Bystanders.Max, p.Outside.P99, p.Plans, p.Stall)
	}
	verdict.Row("homes", "%d, seed %d", r.Homes, r.Seed)
	verdict.Verdict(r.Summary)
	return phases.String() + "\n" + verdict.String()
}
