package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/lab"
)

// A machine that is short of processors falls behind its schedule. So a Body is judged by when each change
// took effect on this machine's processes. Of other machines only the schedule is known.

func (o outage) changesAt(at time.Duration) bool { return o.from == at || o.to == at }

// inForce is where a host's folder has its copy of the conditions that it has applied.
func inForce(dir string) string { return dir + ".in-force" }

func readConditions(dir string) (c host.Conditions, err error) {
	text, err := os.ReadFile(lab.ConditionsFile(dir))
	if err == nil {
		err = json.Unmarshal(text, &c)
	}
	return c, err
}

// impaired reports whether the host has applied the outages last imposed, or is not running.
func (p *process) impaired() bool {
	applied, err := readConditions(inForce(p.dir))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.boot == nil || p.asleep || err == nil && slices.Equal(applied.Stopped, p.conditions.Stopped) && slices.Equal(applied.Cut, p.conditions.Cut)
}

// announce is called just before the process makes a change.
func (p *process) announce(at time.Duration) {
	for _, h := range p.run.households {
		if slices.ContainsFunc(h.outages, func(o outage) bool { return o.site == p.site && o.changesAt(at) }) {
			h.begin(at)
		}
	}
}

// effect is done once a process's losses of one moment of the schedule are all in force.
// Recoveries count from at, when it began to inflict them, or after a return from back, when its host served again.
type effect struct {
	done chan struct{}
	at   time.Duration
	back atomic.Int64
}

func newEffects(outages []outage) map[time.Duration]*effect {
	effects := map[time.Duration]*effect{}
	for _, at := range changes(outages) {
		effects[at] = &effect{done: make(chan struct{})}
	}
	return effects
}

// awaitEffect waits until a change has been made, and returns when the last of its losses was inflicted.
func (h *household) awaitEffect(ctx context.Context, at time.Duration) (time.Duration, error) {
	if err := h.run.await(ctx, at-skew); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(h.outages, func(o outage) bool { return o.changesAt(at) && o.site.machine != h.run.Position }) {
		h.begin(at)
	}
	struck := at
	for _, p := range h.run.processes {
		for _, o := range h.outages {
			if o.site != p.site || !o.changesAt(at) {
				continue
			}
			select {
			case <-p.effects[at].done:
			case <-ctx.Done():
				return 0, ctx.Err()
			}
			if o.from == at {
				struck = max(struck, p.effects[at].at)
			}
		}
	}
	return struck, h.run.await(ctx, at+skew)
}

// lostAt is when the first of a change's losses began to be inflicted. Call it after awaitEffect.
func (h *household) lostAt(at time.Duration) time.Duration {
	var times []time.Duration
	for _, o := range h.outages {
		if o.from != at {
			continue
		}
		if i := slices.IndexFunc(h.run.processes, func(p *process) bool { return p.site == o.site }); i >= 0 {
			times = append(times, h.run.processes[i].effects[at].at)
		} else {
			times = append(times, at)
		}
	}
	if len(times) == 0 {
		return at
	}
	return slices.Min(times)
}

// backAt is when the last of the hosts that return at a change began to serve, or now if one has yet to.
func (h *household) backAt(at time.Duration) time.Duration {
	back := at
	for _, p := range h.run.processes {
		if slices.ContainsFunc(h.outages, func(o outage) bool { return o.site == p.site && o.to == at }) {
			back = max(back, cmp.Or(time.Duration(p.effects[at].back.Load()), h.run.now()))
		}
	}
	return back
}

// begin ends the cut of any earlier change, since this one may bring a majority back.
func (h *household) begin(at time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if at > h.begun {
		h.begun = at
		h.checker.Heal()
	}
}

// cut tells the checker who has no majority after a change, unless the next has begun. It reports whether it did.
func (h *household) cut(at time.Duration, names ...string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.begun > at {
		return false
	}
	h.checker.Cut(h.run.now(), names...)
	return true
}
