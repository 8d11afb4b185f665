package fleet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Machine says where one machine stands in a run, and how it runs its share.
type Machine struct {
	// Addrs holds each machine's address, with the first of the ports that its processes take.
	Addrs    []netip.AddrPort
	Position int
	// Start is when the fleet must have formed. A lone machine may leave it zero.
	Start time.Time
	// Closing is how long the Bodies have to deliver and settle after the load. Machines that
	// have company keep their hosts running for all of it.
	Closing time.Duration

	Dir string
	// Command, with a folder and an address added, must run Serve.
	Command []string
	// Threads is each process's GOMAXPROCS.
	Threads int
	// Profiles, if set, is a folder for profiles of the calm.
	Profiles string
	// Stalls is the file for the statuses and stacks of Bodies in trouble.
	Stalls string
	Log    *log.Logger
}

// run is one machine's share of a run.
type run struct {
	*layout
	Machine
	keys       *keyring
	digest     *Digest
	patrol     *patrol
	processes  []*process
	households []*household
	// origin is the run's start on the lab's clock.
	origin atomic.Int64
}

// formLimit is how long a lone machine gives its fleet to form.
const formLimit = 20 * time.Minute

// Run does one machine's share of a run. A broken promise is in the digest, and is not an error.
func Run(ctx context.Context, config Config, machine Machine) (*Digest, error) {
	config.Machines = len(machine.Addrs)
	r := &run{layout: newLayout(config), Machine: machine}
	r.digest = newDigest(r.layout, machine)
	r.keys = &keyring{secret: fmt.Sprint(config.Seed, machine.Start.Unix()), dir: filepath.Join(r.Dir, "keys")}
	r.origin.Store(int64(lab.Now() + time.Until(machine.Start)))
	if machine.Start.IsZero() {
		r.keys.secret = rand.Text()
		r.origin.Store(int64(lab.Now() + formLimit))
	}
	if err := r.takeShare(); err != nil {
		return nil, err
	}
	var err error
	if r.patrol, err = newPatrol(ctx, r); err != nil {
		return nil, err
	}
	defer r.stop(ctx)
	if err := r.form(ctx); err != nil {
		return nil, err
	}
	if machine.Start.IsZero() {
		r.Start = time.Now()
		r.origin.Store(int64(lab.Now()))
	}
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	return r.digest, nil
}

func (r *run) takeShare() error {
	for _, s := range r.sites {
		if s.machine == r.Position {
			r.processes = append(r.processes, &process{site: s, run: r, dir: r.dirOf(s), bodies: map[string]ident.Body{}, effects: newEffects(s.outages)})
		}
	}
	for _, plan := range r.homes {
		if plan.members[0].machine != r.Position {
			continue
		}
		h, err := newHousehold(r, plan)
		if err != nil {
			return err
		}
		r.households = append(r.households, h)
	}
	// Bodies that form together on the same hosts share their syncs and wake-ups.
	slices.SortStableFunc(r.households, func(a, b *household) int { return a.number%len(r.neighbourhoods) - b.number%len(r.neighbourhoods) })
	return nil
}

func (r *run) dirOf(s *site) string { return filepath.Join(r.Dir, fmt.Sprint("h", s.number)) }

func (r *run) addr(s *site) string {
	first := r.Addrs[s.machine]
	return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(s.slot)).String()
}

// each does something for every item, a few at a time.
func each[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

// form starts the processes, and makes and connects the Bodies.
func (r *run) form(ctx context.Context) error {
	began := time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, -r.now(), errors.New("the start time came first"))
	defer cancel()
	if err := each(r.processes, func(p *process) error { return p.open(ctx) }); err != nil {
		return err
	}
	r.Log.Printf("%d processes are up; forming %d Bodies", len(r.processes), len(r.households))
	var formed atomic.Int64
	err := each(r.households, func(h *household) error {
		if err := h.form(ctx); err != nil {
			return fmt.Errorf("forming Body %d, after %d others: %w", h.number, formed.Load(), err)
		}
		formed.Add(1)
		return nil
	})
	r.digest.sampleTime(formTime, time.Since(began))
	r.Log.Printf("formed %d Bodies in %v", formed.Load(), time.Since(began).Round(time.Millisecond))
	return err
}

// play runs the schedule, and then the closing checks.
func (r *run) play(parent context.Context) error {
	ctx, cancel := context.WithTimeout(parent, r.end()+r.Closing-r.now())
	defer cancel()
	if err := r.await(ctx, 0); err != nil {
		return err
	}
	if err := each(r.processes, func(p *process) error { return p.takeCensus(ctx) }); err != nil {
		return fmt.Errorf("taking the census: %w", err)
	}
	go r.patrol.walk(ctx)
	var loads, watches sync.WaitGroup
	for _, h := range r.households {
		loads.Go(func() { h.load(ctx) })
		watches.Go(func() { h.watch(ctx) })
		watches.Go(func() { h.watchFamine(ctx) })
	}
	var machine errgroup.Group
	for _, p := range r.processes {
		machine.Go(func() error { return p.suffer(ctx) })
		if p.starved {
			machine.Go(func() error { return p.stutter(ctx, r.famine, starvedStop, starvedRun) })
		} else if p.slow {
			machine.Go(func() error {
				return p.stutter(ctx, phase{from: r.phases[warmPhase].from, to: r.end()}, meanStutter, meanStutter)
			})
			machine.Go(func() error { return p.stallDisk(ctx) })
		}
	}
	machine.Go(func() error { return r.meter(ctx) })
	if err := machine.Wait(); err != nil && parent.Err() == nil {
		r.digest.violate(history.Stuck, "%v", err)
	}
	loads.Wait() // the last burst can come a tick after the end
	// A Body that is in trouble must not take the others' time.
	lab.Await(ctx, r.Closing/4, func() bool { return count(r.households, (*household).owed) == 0 })
	var closing sync.WaitGroup
	_ = each(r.households, func(h *household) error {
		done := make(chan struct{})
		closing.Go(func() { h.conclude(ctx); close(done) })
		select {
		case <-done:
		case <-time.After(time.Second):
		}
		return nil
	})
	closing.Wait()
	watches.Wait()
	r.Log.Printf("checked, %v after the load", (r.now() - r.end()).Round(time.Millisecond))
	for _, p := range r.processes {
		p.audit()
	}
	if r.Machines > 1 {
		<-ctx.Done()
	}
	return context.Cause(parent)
}

func (h *household) owed() bool { return h.checker.Outstanding() > 0 }

// meter records what each phase costs.
func (r *run) meter(ctx context.Context) error {
	before := r.usage()
	for at, p := range r.phases {
		r.Log.Printf("%s, for %v", p.name, p.to-p.from)
		if err := errors.Join(r.profile(at), r.await(ctx, p.to)); err != nil {
			return err
		}
		now := r.usage()
		r.digest.Phases[at].Cost = now.minus(before)
		if before = now; at == calmPhase {
			r.digest.sample(machineBusy, int64(100*r.digest.Phases[at].Cost.Machine/(p.to-p.from))/int64(r.digest.Cores))
		}
	}
	return r.profile(len(r.phases))
}

func (r *run) usage() cost {
	total := cost{Lab: lab.UsageOf(os.Getpid()).CPU, Machine: machineCPU()}
	for _, p := range r.processes {
		usage := p.usage()
		total.Hosts, total.Written = total.Hosts+usage.CPU, total.Written+usage.Written
	}
	return total
}

// profile is called as each phase begins, and has CPU profiles taken of the calm.
func (r *run) profile(phase int) (err error) {
	if r.Profiles == "" || phase != calmPhase && phase != calmPhase+1 {
		return nil
	}
	for _, p := range r.processes {
		path := map[int]string{calmPhase: p.profile("cpu")}[phase]
		err = errors.Join(err, p.impose(func(c *host.Conditions) { c.CPUProfile = path }))
	}
	if phase != calmPhase {
		pprof.StopCPUProfile()
		return err
	}
	file, failed := os.Create(filepath.Join(r.Profiles, "lab.cpu.pprof"))
	if failed != nil {
		return failed
	}
	return errors.Join(err, pprof.StartCPUProfile(file))
}

func (r *run) stop(ctx context.Context) {
	var accounts sync.WaitGroup
	played := ctx.Err() == nil && r.now() >= r.end()
	for _, h := range r.households {
		if end := h.close(); played && (end.owed > 0 || !h.whole) {
			accounts.Go(func() { h.account(ctx, end) })
		}
	}
	if accounts.Wait(); played {
		r.patrol.lookAtTheEnd(ctx)
	}
	if played && r.Machines > 1 { // The others may still be asking this machine's hosts.
		_ = r.await(ctx, r.end()+r.Closing+2*askLimit)
	}
	r.patrol.close()
	for _, p := range r.processes {
		p.kill(ctx)
	}
}
