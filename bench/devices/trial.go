package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
)

const (
	// A rate is held if p99 stays within heldMillis.
	heldMillis = 250
	// The load runs at lossRate around a loss, and for lead before anything is timed.
	lossRate, lead = 1000, 500 * time.Millisecond
)

// trial is one system's turn.
type trial struct {
	*options
	system system
	home   *home
	note   func(figure string, value float64)
}

func (t *trial) run(ctx context.Context) error {
	t.home = newHome(ctx, t.system.ways(), t.seed, t.devices, t.size)
	defer t.home.close()
	// The subscriber's node is not the one that a new Body leads from.
	err := t.home.gather(1)
	for _, part := range []func(context.Context) error{t.steady, t.burst, t.lose, t.climb} {
		if err == nil {
			err = part(ctx)
		}
	}
	v := &t.home.verdict
	t.note("answers checked", float64(t.home.answered.Load()))
	t.note("  doubled", float64(v.doubled.Load()))
	t.note("  out of order", float64(v.reordered.Load()))
	if first := v.firstWrong.Load(); first != nil {
		err = errors.Join(err, fmt.Errorf("%d answers were wrong, the first %s", v.wrong.Load(), *first))
	}
	return err
}

func (t *trial) usage() (sum lab.Usage) {
	for _, pid := range t.system.pids() {
		u := lab.UsageOf(pid)
		sum.CPU, sum.Switches, sum.Written = sum.CPU+u.CPU, sum.Switches+u.Switches, sum.Written+u.Written
		sum.Resident, sum.PeakResident = max(sum.Resident, u.Resident), max(sum.PeakResident, u.PeakResident)
	}
	return sum
}

// during offers a load, and times the messages of the chosen devices that are scheduled while work runs.
func (t *trial) during(ctx context.Context, rate float64, w *window, chosen func(*device) bool, work func() error) error {
	var timed atomic.Bool
	offering, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		t.home.offer(offering, rate, func(d *device) *window {
			if timed.Load() && chosen(d) {
				return w
			}
			return nil
		})
	}()
	err := lab.Sleep(ctx, lead)
	if timed.Store(true); err == nil {
		err = work()
	}
	stop()
	<-stopped
	return err
}

func all(*device) bool { return true }

// measure runs one rate, and returns what the servers used meanwhile.
func (t *trial) measure(ctx context.Context, rate float64) (w *window, used lab.Usage, err error) {
	w = new(window)
	err = t.during(ctx, rate, w, all, func() error {
		before := t.usage()
		err := lab.Sleep(ctx, t.duration)
		used = t.usage()
		used.CPU, used.Switches, used.Written = used.CPU-before.CPU, used.Switches-before.Switches, used.Written-before.Written
		return err
	})
	return w, used, errors.Join(err, t.home.drain())
}

func (t *trial) steady(ctx context.Context) error {
	for _, rate := range t.rates {
		at := fmt.Sprintf("%.0f/s", rate)
		if t.random {
			at += fmt.Sprintf(" of %d B from %d", t.size, t.devices)
		}
		profiled, _ := t.system.(*bodyline)
		if t.profile == "" {
			profiled = nil
		} else if profiled != nil {
			if err := profiled.profile(filepath.Join(t.profile, fmt.Sprintf("%.0f", rate))); err != nil {
				return err
			}
		}
		w, used, err := t.measure(ctx, rate)
		if profiled != nil {
			err = errors.Join(err, profiled.profile(""), lab.Sleep(ctx, time.Second))
		}
		if err != nil {
			return err
		}
		t.note(at+": p50, ms", w.millis(0.5))
		t.note(at+": p99, ms", w.millis(0.99))
		t.note(at+": CPU a message, µs", float64(used.CPU.Microseconds())/float64(w.offered))
		t.note(at+": switches a message", float64(used.Switches)/float64(w.offered))
		t.note(at+": largest server, MiB", lab.MiB(used.Resident))
	}
	return nil
}

// climb doubles the rate until it is not held, and then halves the gap three times.
func (t *trial) climb(ctx context.Context) error {
	if !t.peak {
		return nil
	}
	held, failed := 0.0, math.Inf(1)
	for rate, halvings := 5000.0, 0; halvings <= 3; {
		w, _, err := t.measure(ctx, rate)
		if err != nil {
			return err
		}
		if t.log.Printf("at %.0f/s, p99 is %s ms", rate, number(w.millis(0.99))); w.millis(0.99) <= heldMillis {
			held = rate
		} else {
			failed = rate
		}
		if rate = min(2*rate, (held+failed)/2); !math.IsInf(failed, 1) {
			halvings++
		}
	}
	t.note("highest rate held", held)
	return nil
}

// lose takes one node at a time. The gap is the longest that a message from another node's device took, from just before the loss on.
func (t *trial) lose(ctx context.Context) error {
	if len(t.home.mqtt) < nodes {
		return nil
	}
	for i := range 2 * t.losses {
		name, signal := "killed", syscall.SIGKILL
		if i >= t.losses {
			name, signal = "silent", syscall.SIGSTOP
		}
		leader, err := t.system.leader(ctx)
		if err != nil {
			return err
		}
		victim := (leader + i%2*(1+t.home.random.IntN(nodes-1))) % nodes
		if err := t.home.gather(victim + 1 + t.home.random.IntN(nodes-1)); err != nil {
			return err
		}
		w := &window{patient: true}
		err = t.during(ctx, lossRate, w, func(d *device) bool { return d.number%nodes != victim }, func() error {
			time.Sleep(retryWait)
			t.system.signal(victim, signal)
			return lab.Sleep(ctx, time.Second)
		})
		lab.Await(ctx, 20*time.Second, func() bool { return w.micros.Total() >= w.offered })
		if err := errors.Join(err, t.system.revive(ctx, victim), t.home.drain()); err != nil {
			return err
		}
		t.note(name+": gap, ms", w.millis(1))
		if victim == leader {
			t.note(name+": gap if it led, ms", w.millis(1))
		}
	}
	return nil
}
