package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

const (
	// skew allows for other machines' clocks and for signals in flight. A household believes in a
	// loss that much late, which is the shortest recovery it can measure, and in a return that much early.
	skew = 100 * time.Millisecond
	// sweepEvery is how soon a sweep is repeated if values were refused.
	sweepEvery = 250 * time.Millisecond
	// A Body that is left alone for long enough is asked for its claims, from askFrom after a loss.
	askFrom, askWithin = history.RecoveryLimit + time.Second, 4 * time.Second
)

// prospect is what the schedule says must become of a Body at a change.
type prospect int

const (
	keeps   prospect = iota // it has a majority, and must recover in time
	loses                   // it has none, and must save nothing
	unsure                  // that depends on how earlier losses were made good
	regains                 // hosts have only come back
)

// watch holds the Body to its promises through each change in its schedule.
func (h *household) watch(ctx context.Context) {
	h.takeBearings(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	times := append(changes(h.outages), h.run.end()+h.run.Closing/2)
	lacked := false
	for i, at := range times[:len(times)-1] {
		if h.run.await(ctx, at-skew) != nil {
			return
		}
		h.checker.Heal()
		if h.run.await(ctx, at+skew) != nil {
			return
		}
		h.repair(ctx, at, &tasks)
		outlook, live := h.foresee(at, i == 0)
		next := times[i+1] - skew
		if outlook != regains && next > at+askFrom+askWithin {
			tasks.Go(func() { h.canvass(ctx, at, next, i == 0 && outlook == keeps) })
		}
		switch outlook {
		case loses:
			h.run.digest.count(lostMajority, 1)
			h.checker.Cut(h.run.now())
		case keeps:
			if minority := h.without(at, live); i == 0 && len(minority) > 0 && h.run.Scenario == Split {
				h.checker.Cut(h.run.now(), minority...)
			}
			h.time(ctx, recoveryTime, at, next, live)
		case unsure:
			h.time(ctx, overlapTime, at, next, live)
		case regains:
			h.time(ctx, map[bool]figure{false: returnTime, true: resumeTime}[lacked], at, next, live)
		}
		lacked = lacked || outlook == loses
	}
}

// takeBearings notes the epoch and the holders during the warm-up, once forming is long over.
func (h *household) takeBearings(ctx context.Context) {
	warm := h.run.phases[warmPhase]
	_ = h.run.await(ctx, warm.from+(warm.to-warm.from)*time.Duration(h.number)/time.Duration(h.run.Bodies))
	if status, err := h.ask(ctx, h.members[0], 0); err == nil {
		h.formed.Epoch, h.formed.Holders = status.Epoch, status.Holders
	}
}

// foresee also names the members that must be able to work.
func (h *household) foresee(at time.Duration, first bool) (prospect, []string) {
	away := func(from, to time.Duration) (sites []*site) {
		for _, o := range h.outages {
			if o.from <= to && o.to > from && o.how != severed && !slices.Contains(sites, o.site) {
				sites = append(sites, o.site)
			}
		}
		return sites
	}
	names := func(but []*site, side func(*site) bool) (names []string) {
		for _, s := range h.members {
			if !slices.Contains(but, s) && side(s) {
				names = append(names, h.name(s, s.generation(at)))
			}
		}
		return names
	}
	everyone := func(*site) bool { return true }
	near := func(s *site) bool { return s.across != nil }
	sides := []func(*site) bool{everyone}
	if slices.ContainsFunc(h.outages, func(o outage) bool { return o.how == severed && o.covers(at) }) {
		sides = []func(*site) bool{near, func(s *site) bool { return !near(s) }}
	}
	now, about := away(at, at), away(at-history.RecoveryLimit, at+history.RecoveryLimit)
	if !slices.ContainsFunc(h.outages, func(o outage) bool { return o.from == at }) {
		if len(sides) > 1 || len(now) > 0 && offering(now, "storage") > 1 {
			return regains, nil // but there is no telling whether it is enough
		}
		return regains, names(now, everyone)
	}
	if !first {
		if offering(about, "storage") <= 1 && h.repairedBy(at-history.RecoveryLimit) {
			return keeps, names(about, everyone)
		}
		return unsure, names(now, everyone)
	}
	// Only until its first loss are a Body's holders known without asking.
	majority := func(live []string) bool {
		return 2*count(h.formed.Holders, func(name string) bool { return slices.Contains(live, name) }) > len(h.formed.Holders)
	}
	for _, side := range sides {
		if live := names(about, side); majority(live) {
			return keeps, live
		} else if live = names(now, side); majority(live) {
			return unsure, live
		}
	}
	return loses, nil
}

// without names the members that are not in live.
func (h *household) without(at time.Duration, live []string) (others []string) {
	for _, s := range h.members {
		if name := h.name(s, s.generation(at)); !slices.Contains(live, name) {
			others = append(others, name)
		}
	}
	return others
}

// time measures from a change until every output that live can run has delivered something new.
// It gives up at the next change.
func (h *household) time(ctx context.Context, kind figure, since, next time.Duration, live []string) {
	digest, began := h.run.digest, h.run.now()
	if len(live) == 0 {
		return
	}
	recovery := h.checker.Measure(began, live)
	flowing := func() bool { _, done := recovery.Took(); return done }
	if flowing() {
		digest.count(kind+nothingCanFlow, 1)
		return
	}
	for h.unsaved.Store(true); ctx.Err() == nil && h.run.now() < next && !flowing(); {
		if h.unsaved.Load() {
			h.sweep()
		}
		lab.Await(ctx, min(sweepEvery, next-h.run.now()), flowing)
	}
	took, done := recovery.Took()
	if took += began - since; !done {
		took = h.run.now() - since
	}
	late := kind == recoveryTime && took > history.RecoveryLimit
	if late {
		h.checker.Report(history.SlowRecovery, "%v after the loss at %v, its outputs had yet to flow", took.Round(time.Millisecond), since)
	}
	if done || late {
		digest.sampleTime(kind, took)
	} else {
		digest.count(kind+overtaken, 1)
	}
}

// canvass asks every member that is running what it makes of a loss.
func (h *household) canvass(ctx context.Context, since, next time.Duration, countPlans bool) {
	delay := time.Duration(h.run.random("canvass", h.number).Int64N(int64(askWithin) * 3 / 4))
	if h.run.await(ctx, since+askFrom+delay) != nil {
		return
	}
	var epoch uint64
	for _, s := range h.members {
		away := slices.ContainsFunc(h.outages, func(o outage) bool { return o.site == s && o.how != severed && o.covers(since) })
		if away || h.run.now() > next-time.Second {
			continue
		}
		// A host that does not answer claims nothing.
		if status, err := h.ask(ctx, s, since); err == nil {
			epoch = max(epoch, status.Epoch)
			if !status.Majority && status.Reason == "" {
				h.checker.Report(history.FalseRefusal, "%s has no majority, and gives no reason", status.Host)
			}
		}
	}
	if countPlans && epoch > 0 {
		h.run.digest.sample(plansToRecover, int64(epoch-h.formed.Epoch))
	}
}

// repair starts to swap in the hosts that arrive at the given time.
func (h *household) repair(ctx context.Context, at time.Duration, tasks *sync.WaitGroup) {
	note := func(change int) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.repairs, h.repaired = h.repairs+change, h.run.now()
	}
	for _, o := range h.outages {
		if o.how == replaced && o.to == at {
			note(+1)
			tasks.Go(func() {
				defer note(-1)
				if err := h.replace(ctx, o); err != nil {
					h.checker.Report(history.Stuck, "host %d could not be replaced: %v", o.site.number, err)
					return
				}
				h.run.digest.sampleTime(replaceTime, h.run.now()-at)
			})
		}
	}
}

func (h *household) repairedBy(at time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.repairs == 0 && h.repaired <= at
}
