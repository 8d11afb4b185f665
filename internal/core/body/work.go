package body

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// work is this member's part in one epoch. It lasts no longer than the line that started it.
type work struct {
	plan *ledger.Plan
	// start waits for the program and the time, and watches and held, if not nil, with it.
	start   []byte
	watches []watch
	held    []int
	runner  *runner.Runner
	record  []byte
}

type watch struct {
	stream int
	on     bool
}

// followPlan stops work that a newer view has ended.
func (m *Member) followPlan(view *ledger.View) {
	if plan := m.work.plan; plan != nil && (view.Plan.Epoch != plan.Epoch || view.Program != plan.Program) {
		m.work = work{}
	}
}

func (m *Member) takeStart(epoch uint64, start []byte) {
	if view := m.View(); view.Plan.Epoch == epoch && view.Plan.Program == view.Program {
		m.work = work{plan: &view.Plan, start: start}
		m.wakeAt(m.now)
	}
}

// takeWork handles an item about one epoch.
func (m *Member) takeWork(kind, epoch uint64, in *wire.Reader) bool {
	w := &m.work
	if w.plan == nil || w.plan.Epoch != epoch {
		return true
	}
	if kind == downWatch {
		w.watches = append(w.watches, watch{in.Small(), in.Bool()})
		return true
	}
	if kind == downHold {
		for w.held = []int{}; in.More(); {
			w.held = append(w.held, in.Small())
		}
		m.wakeAt(m.now)
		return true
	}
	if w.runner == nil {
		return false
	}
	switch kind {
	case downFeed:
		feed, chunk := in.Uint(), ledger.ReadChunk(in)
		if err := w.runner.Feed(feed, chunk); err != nil {
			m.env.Log("ending the epoch", "reason", err.Error())
			return false
		}
	case downStepsSaved:
		w.runner.Saved(in.Uint(), in.Uint())
	case downParcelLanded:
		w.runner.Landed()
	case downParcelSaved:
		w.runner.Shipped(in.Uint())
	case downFetched:
		c := in.Small()
		var keys, stored [][]byte
		for in.More() {
			keys, stored = append(keys, in.Bytes()), append(stored, in.Bytes())
		}
		if in.Err() == nil {
			w.runner.Fetched(c, keys, stored)
		}
	}
	return true
}

// runRound gives the runner its turn, starting it first if it can be.
func (m *Member) runRound() {
	w := &m.work
	if w.plan == nil || w.runner == nil && !m.startRunner() {
		m.strain.finishedAt = m.now
		return
	}
	for _, watch := range w.watches {
		w.runner.Watch(watch.stream, watch.on)
	}
	if w.held != nil {
		w.runner.Hold(w.held)
	}
	w.watches, w.held = nil, nil
	now := m.runnerTime()
	if w.runner.Round(now); !w.runner.Ready(now) {
		m.strain.finishedAt = m.now
	}
}

func (m *Member) startRunner() bool {
	w, program, tuning := &m.work, m.Program(), m.config.Tuning
	if program == nil || program.Hash != w.plan.Program || !m.clock.checked {
		return false
	}
	started, err := runner.New(runner.Config{
		Link: runnerLink{m}, Spreader: m.env,
		Graph: program.Graph, Instances: program.Instances, Plan: w.plan, Clock: m.View().Clock, Margin: m.clock.margin(), Host: m.self,
		CacheBytes: tuning.CacheBytes, WindowBytes: tuning.WindowBytes, UnsavedBytes: tuning.UnsavedBytes, LargeBytes: tuning.largeBytes(),
	}, w.start)
	if err != nil {
		m.env.Log("ending the epoch", "reason", err.Error())
		m.hangUp()
		return false
	}
	w.runner, w.start = started, nil
	return true
}

func (m *Member) wakeForRunner() {
	r := m.work.runner
	if r == nil {
		return
	}
	now := m.runnerTime()
	if due, set := r.NextTimer(); r.Ready(now) {
		m.wakeAt(m.now)
	} else if set {
		m.wakeAt(m.now + time.Duration(min(due, now+int64(idlePoll))-now))
	}
}

// runnerLink is the Member as its runner sees it.
type runnerLink struct{ *Member }

func (l runnerLink) Now() time.Duration { return l.env.Now() }

func (l runnerLink) Open(feed uint64, stream int, next uint64, credit int) {
	l.uplink.line.putUints(upOpen, l.work.plan.Epoch, feed, uint64(stream), next, uint64(credit))
}

func (l runnerLink) Credit(feed uint64, bytes int) {
	l.uplink.line.putUints(upRefill, l.work.plan.Epoch, feed, uint64(bytes))
}

func (l runnerLink) Close(feed uint64) { l.uplink.line.putUints(upClose, l.work.plan.Epoch, feed) }

func (l runnerLink) Step(step *ledger.Step) int {
	record := step.Append(l.work.record[:0])
	if cap(record) <= 4*messageBytes {
		l.work.record = record
	}
	l.uplink.line.put(upStep, step.Epoch, record)
	return len(record)
}

func (l runnerLink) Read(c int, key string, floor uint64) ([]byte, bool) {
	saved, plan := l.saved(), l.work.plan
	if saved == nil || saved.Index < floor || saved.View.Plan.Epoch != plan.Epoch || saved.Graph.Hash != plan.Program {
		return nil, false
	}
	stored := saved.State(c, []byte(key))
	return stored, saved.Err() == nil
}

func (l runnerLink) Fetch(c int, keys []string) {
	payload := wire.AppendUints(nil, uint64(c))
	for _, key := range keys {
		payload = wire.AppendBytes(payload, key)
	}
	l.uplink.line.put(upFetch, l.work.plan.Epoch, payload)
}
