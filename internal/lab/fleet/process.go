package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// process runs the host of one of this machine's sites, and inflicts that site's outages.
type process struct {
	*site
	run *run
	dir string
	// bodies gives each Body's identity by the name of its member here.
	bodies map[string]ident.Body
	// emptyHeap and emptyResident are from before it had any Body.
	emptyHeap, emptyResident int64
	// effects has one for each change in its schedule.
	effects map[time.Duration]*effect

	mutex      sync.Mutex
	boot       *boot
	conditions host.Conditions
	// It is stopped while either of these is set.
	asleep, stuttering bool
	// spent is what earlier boots used.
	spent lab.Usage
}

const niceness = 5

// boot is one execution of a host.
type boot struct {
	*os.Process
	census          chan int64
	exited          chan struct{}
	serving, doomed atomic.Bool
}

func (p *process) start(ctx context.Context) (heap int64, err error) {
	log, err := os.OpenFile(p.dir+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	cmd := exec.Command(p.run.Command[0], slices.Concat(p.run.Command[1:], []string{p.dir, p.run.addr(p.site), fmt.Sprint("--consent=", !p.wary)})...)
	cmd.Env = append(os.Environ(), "BODYLINE_MEMBERS_AT=any", fmt.Sprint("GOMAXPROCS=", p.run.Threads))
	if path := p.profile("heap"); path != "" {
		cmd.Env = append(cmd.Env, heapProfileVariable+"="+path)
	}
	cmd.Stderr, cmd.SysProcAttr = log, lab.Child()
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return 0, err
	}
	// The lab stands for hundreds of clients, and must not get the share of one process.
	_ = syscall.Setpriority(syscall.PRIO_PGRP, cmd.Process.Pid, niceness) // it can only have exited
	b := &boot{Process: cmd.Process, census: make(chan int64, 2), exited: make(chan struct{})}
	p.mutex.Lock()
	p.boot = b
	p.mutex.Unlock()
	go func() {
		defer close(b.exited)
		for lines, heap := json.NewDecoder(stdout), int64(0); lines.Decode(&heap) == nil; {
			b.census <- heap
		}
		if _ = cmd.Wait(); !b.doomed.Load() || cmd.ProcessState.ExitCode() > 0 {
			p.run.digest.violate(history.Crash, "host %d ended by itself (%v); see %s.log", p.number, cmd.ProcessState, p.dir)
		}
	}()
	if heap, err = b.heap(ctx); err != nil {
		return 0, err
	}
	b.serving.Store(true)
	return heap, p.impose(func(*host.Conditions) {}) // they may have changed since it read them
}

func (b *boot) heap(ctx context.Context) (int64, error) {
	select {
	case heap := <-b.census:
		return heap, nil
	case <-b.exited:
		return 0, errors.New("it ended")
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// profile returns where to write a kind of profile, or nothing if none is wanted of this process.
func (p *process) profile(kind string) string {
	const profiled = 5 // which covers hosts with storage and without
	if p.run.Profiles == "" || p.slot >= profiled {
		return ""
	}
	return filepath.Join(p.run.Profiles, fmt.Sprintf("h%d.%s.pprof", p.number, kind))
}

// open starts the site's first host.
func (p *process) open(ctx context.Context) (err error) {
	if err := p.furnish(0); err != nil {
		return err
	}
	if err := p.impose(func(c *host.Conditions) { c.MarkerDir = p.memory() }); err != nil {
		return err
	}
	if p.emptyHeap, err = p.start(ctx); err != nil {
		return fmt.Errorf("starting host %d: %w; see %s.log", p.number, err, p.dir)
	}
	p.emptyResident = p.usage().Resident
	return nil
}

// memory stands for what the site's machine forgets when it reboots.
func (p *process) memory() string { return p.dir + ".memory" }

// furnish gives the site a new folder, with nothing but a key.
func (p *process) furnish(generation int) error {
	c, err := p.run.keys.credential(p.site, generation)
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(p.dir), c.install(p.dir))
}

// signal returns the boot that it signalled, if any.
func (p *process) signal(signal syscall.Signal) *boot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	b := p.boot
	if b == nil {
		return nil
	}
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
		p.spent, p.boot = p.usageLocked(), nil
		b.doomed.Store(true)
	}
	_ = b.Signal(signal) // it can only have exited, which is reported
	return b
}

func (p *process) kill(ctx context.Context) { p.signal(syscall.SIGKILL).awaitExit(ctx) }

// awaitExit waits until the boot, which may be nil, is gone.
func (b *boot) awaitExit(ctx context.Context) {
	if b != nil {
		defer context.AfterFunc(ctx, func() { _ = b.Kill() })()
		<-b.exited
	}
}

// impose changes the host's lab conditions.
func (p *process) impose(change func(*host.Conditions)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change(&p.conditions)
	err := lab.WriteConditions(p.dir, p.conditions)
	// The signal would kill one that has yet to listen for it.
	if p.boot != nil && p.boot.serving.Load() {
		_ = p.boot.Signal(syscall.SIGUSR1) // it can only have exited, which is reported
	}
	return err
}

// usage sums all boots so far, but gives the memory of the present one.
func (p *process) usage() lab.Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usageLocked()
}

func (p *process) usageLocked() (now lab.Usage) {
	if p.boot != nil {
		now = lab.UsageOf(p.boot.Pid)
	}
	now.CPU, now.Written, now.PeakResident = now.CPU+p.spent.CPU, now.Written+p.spent.Written, max(now.PeakResident, p.spent.PeakResident)
	return now
}

// takeCensus notes which Bodies the host has joined, and what they cost it while idle.
func (p *process) takeCensus(ctx context.Context) error {
	identity, err := hostdir.Inspect(p.dir)
	if err != nil {
		return err
	}
	for _, view := range identity.Views {
		if member := view.MemberByKey(identity.Key); member != nil {
			p.bodies[member.Name] = view.Body
		}
	}
	resident := p.usage().Resident
	heap, err := p.signal(syscall.SIGUSR2).heap(ctx)
	if members := int64(len(p.bodies)); err == nil && members > 0 {
		p.run.digest.sample(idleResident, resident)
		p.run.digest.sample(memberResident, (resident-p.emptyResident)/members)
		p.run.digest.sample(memberHeap, (heap-p.emptyHeap)/members)
	}
	return err
}

// suffer follows the site's schedule to its end.
func (p *process) suffer(ctx context.Context) error {
	for _, at := range changes(p.outages) {
		if err := p.run.await(ctx, at); err != nil {
			return err
		}
		p.announce(at)
		p.effects[at].at = p.run.now()
		if err := p.impair(at); err != nil {
			return err
		}
		var retiring *boot
		for _, o := range p.outages {
			if o.from == at && o.how == retired {
				retiring = p.signal(syscall.SIGTERM)
			} else if o.from == at {
				p.lose(ctx, o.how)
			}
		}
		if slices.ContainsFunc(p.outages, func(o outage) bool { return o.from == at }) {
			if !lab.Await(ctx, lab.Patience, p.impaired) {
				return fmt.Errorf("host %d did not apply its faults", p.number)
			}
			p.run.digest.sampleTime(faultLateness, p.run.now()-at)
		}
		close(p.effects[at].done)
		retiring.awaitExit(ctx) // its Bodies are timed meanwhile
		for _, o := range p.outages {
			if o.to == at {
				if err := p.restore(ctx, o); err != nil {
					return fmt.Errorf("bringing back host %d: %w", p.number, err)
				}
			}
		}
		p.effects[at].back.Store(int64(p.run.now()))
	}
	return nil
}

// impair puts in force the outages that the host inflicts on itself.
func (p *process) impair(at time.Duration) error {
	var frozen []ident.Body
	var cut []string
	for _, o := range p.outages {
		if o.how == stopped && o.covers(at) {
			frozen = append(frozen, p.bodies[o.home.name(p.site, 0)])
		}
		if o.how == severed && o.covers(at) {
			for _, s := range o.across {
				for generation := range s.generation(o.to) + 1 {
					c, err := p.run.keys.credential(s, generation)
					if err != nil {
						return err
					}
					cut = append(cut, c.key.String())
				}
			}
		}
	}
	return p.impose(func(c *host.Conditions) { c.Stopped, c.Cut, c.Deaf = frozen, cut, cut })
}

func (p *process) lose(ctx context.Context, how harm) {
	switch how {
	case killed, rebooted, wiped, replaced:
		p.kill(ctx)
	case paused:
		p.hold(&p.asleep, true)
	}
}

func (p *process) restore(ctx context.Context, o outage) (err error) {
	switch o.how {
	case stopped, severed:
		return nil
	case paused:
		p.hold(&p.asleep, false)
		return nil
	case rebooted:
		err = os.RemoveAll(p.memory())
	case wiped:
		err = os.RemoveAll(filepath.Join(p.dir, "data"))
	case replaced:
		err = p.furnish(p.generation(o.to))
	}
	if err == nil {
		_, err = p.start(ctx)
	}
	return err
}

// audit looks at what the host has left behind.
func (p *process) audit() {
	digest := p.run.digest
	digest.sample(peakResident, p.usage().PeakResident)
	if log, _ := os.ReadFile(p.dir + ".log"); bytes.Contains(log, []byte(" panic=")) {
		digest.violate(history.Crash, "a member of host %d panicked; see %s.log", p.number, p.dir)
	}
	_ = filepath.WalkDir(p.dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil { // the host removes files as it goes
			if info, err := entry.Info(); err == nil {
				digest.count(diskBytes, info.Size())
			}
		}
		return nil
	})
}
