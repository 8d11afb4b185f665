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
	lacks                   // it has none, unless its holders changed at the last moment
	unsure                  // that depends on how earlier losses were made good
	regains                 // hosts have only come back
)

// watch holds the Body to its promises through each change in its schedule.
func (h *household) watch(ctx context.Context) {
	h.takeBearings(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { h.lookOut(ctx) })
	if h.untouched(h.run.acts[0]) {
		tasks.Go(func() { h.countPlans(ctx) })
	}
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
		if live != nil && slices.ContainsFunc(h.outages, func(o outage) bool { return o.how == rebooted && o.to <= at }) {
			tasks.Go(func() { h.mindReboot(ctx, at, next) })
		}
		switch outlook {
		case loses:
			h.run.digest.count(lostMajority, 1)
			h.checker.Cut(h.run.now())
		case lacks:
			h.run.digest.count(lostMajority, map[bool]int64{false: 1}[lacked])
		case keeps:
			if minority := h.without(at, live); i == 0 && len(minority) > 0 && h.run.actAt(at).scenario == Split {
				h.checker.Cut(h.run.now(), minority...)
			}
			h.time(ctx, recoveryTime, at, next, live)
		case unsure:
			h.time(ctx, overlapTime, at, next, live)
		case regains:
			h.time(ctx, map[bool]figure{false: returnTime, true: resumeTime}[lacked], at, next, live)
		}
		lacked = outlook == loses || outlook == lacks
	}
}

// takeBearings notes the epoch and the holders during the warm-up, once forming is long over.
func (h *household) takeBearings(ctx context.Context) {
	warm := h.run.phases[warmPhase]
	_ = h.run.await(ctx, warm.from+(warm.to-warm.from)*time.Duration(h.number)/time.Duration(h.run.Bodies))
	if status, err := h.ask(ctx, h.members[0], 0); err == nil {
		h.learn(status)
		h.epoch = status.Epoch
	}
}

// countPlans is for a Body that the first act leaves alone, and asks as that ends.
func (h *household) countPlans(ctx context.Context) {
	_ = h.run.await(ctx, h.run.acts[0].to-time.Second*time.Duration(h.number)/time.Duration(h.run.Bodies))
	_ = persist(ctx, func() error { // one that never answers is reported at the end
		status, err := h.client.Status(ctx)
		if err == nil {
			h.run.digest.count(untouchedPlans, int64(status.Epoch)-int64(h.epoch))
		}
		return err
	})
}

// foresee also names the members that must be able to work.
func (h *household) foresee(at time.Duration, first bool) (prospect, []string) {
	live := h.majority(at, h.away(at, at))
	switch {
	case live == nil && first: // only until its first loss are a Body's holders sure to stay as they were seen
		return loses, nil
	case live == nil:
		return lacks, nil
	case !slices.ContainsFunc(h.outages, func(o outage) bool { return o.from == at }):
		return regains, h.names(live, at)
	}
	from, to := at-history.RecoveryLimit, at+history.RecoveryLimit
	about := h.away(from, to)
	// A split is judged only if it is the first thing to befall the Body.
	split := slices.ContainsFunc(h.outages, func(o outage) bool {
		return o.how == severed && o.from <= to && o.to > from && (!first || o.from != at)
	})
	if lasting := h.majority(at, about); lasting != nil && !split && (first || count(about, h.mayHold) <= 1 && h.repairedBy(from)) {
		return keeps, h.names(lasting, at)
	}
	return unsure, h.names(live, at)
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
	digest, began, limited := h.run.digest, h.run.now(), kind == recoveryTime
	kind = kind.in(h.run.actAt(since).scenario)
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
	late := took > history.RecoveryLimit
	if h.waitedSince(since) && !limited {
		return // that is timed apart
	}
	if late && limited {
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
		h.run.digest.sample(plansToRecover, int64(epoch-h.epoch))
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
