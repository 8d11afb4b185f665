package fleet

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/lab"
)

// A slow process is stopped for half of the time, as on a machine whose processors others take.
// Its disk stalls too, about once in diskStallEvery.
const (
	meanStutter, longestStutter = 60 * time.Millisecond, 400 * time.Millisecond
	diskStall, diskStallEvery   = 2500 * time.Millisecond, 15 * time.Second
)

// chooseSlow marks so many of the processes that store, in each neighbourhood.
func (l *layout) chooseSlow(random *rand.Rand) {
	for _, sites := range l.neighbourhoods {
		left := l.Slow
		for _, s := range shuffled(random, sites) {
			if s.slow = s.stores() && left > 0; s.slow {
				left--
			}
		}
	}
}

// stutter has the process stop and run in turns, for spells of these mean lengths.
func (p *process) stutter(ctx context.Context, during phase, stop, run time.Duration) error {
	random := p.run.random("stutter", p.number)
	spell := func(mean time.Duration) time.Duration {
		return min(time.Duration(random.ExpFloat64()*float64(mean)), longestStutter)
	}
	_ = p.run.await(ctx, during.from)
	for ctx.Err() == nil && p.run.now() < during.to {
		p.hold(&p.stuttering, true)
		_ = lab.Sleep(ctx, spell(stop))
		p.hold(&p.stuttering, false)
		_ = lab.Sleep(ctx, spell(run))
	}
	return nil
}

func (p *process) stallDisk(ctx context.Context) (err error) {
	random := p.run.random("stalls", p.number)
	for at := p.run.phases[warmPhase].from; err == nil; at += diskStall {
		if at += diskStallEvery/2 + time.Duration(random.Int64N(int64(diskStallEvery))); at+diskStall > p.run.end() {
			return nil
		}
		for i, stalled := range []bool{true, false} {
			if err = p.run.await(ctx, at+time.Duration(i)*diskStall); err == nil {
				err = p.impose(func(c *host.Conditions) { c.DiskStalled = stalled })
			}
		}
	}
	return err
}

// hold sets one of the reasons for the process to be stopped.
func (p *process) hold(reason *bool, on bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*reason = on
	signal := syscall.SIGCONT
	if p.asleep || p.stuttering {
		signal = syscall.SIGSTOP
	}
	if p.boot != nil {
		_ = p.boot.Signal(signal) // it can only have exited, which is reported
	}
}
