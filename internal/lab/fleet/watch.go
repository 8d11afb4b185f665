package fleet

import (
	"context"
	"fmt"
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
	lacks                   // it has none, which promise 4 needs, unless its holders changed at the last moment
	regains                 // hosts have only come back
)

// watch holds the Body to its promises through each change in its schedule.
func (h *household) watch(ctx context.Context) {
	h.takeBearings(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { h.lookOut(ctx) })
	times := append(changes(h.outages), h.run.end()+h.run.Closing/2)
	lacked := false
	for i, at := range times[:len(times)-1] {
		struck, err := h.awaitEffect(ctx, at)
		if err != nil {
			return
		}
		h.checker.Tick(at) // which counts the excused outputs that were late
		h.repair(ctx, at, &tasks)
		outlook, live := h.foresee(at, i == 0)
		next := times[i+1] - skew
		if outlook != regains && next > at+askFrom+askWithin {
			tasks.Go(func() { h.canvass(ctx, at, next, i == 0 && outlook == keeps) })
		}
		if live != nil && slices.ContainsFunc(h.outages, func(o outage) bool { return o.how == rebooted && o.to <= at }) {
			tasks.Go(func() { h.mindReboot(ctx, at, next, h.glance) })
		}
		if cutOff := h.outnumbered(at); len(cutOff) > 0 {
			h.cut(at, cutOff...)
		} else if i > 0 || h.run.actAt(at).scenario != Split {
			tasks.Go(func() { h.cutSmallerSide(ctx, at, next) })
		}
		switch outlook {
		case loses:
			h.run.digest.count(lostMajority, 1)
			if h.cut(at) {
				tasks.Go(func() { h.askSurvivors(ctx, at, next) })
			}
		case lacks:
			h.run.digest.count(lostMajority, map[bool]int64{false: 1}[lacked])
		case keeps:
			if minority := h.without(at, live); i == 0 && len(minority) > 0 && h.run.actAt(at).scenario == Split {
				h.cut(at, minority...)
			}
			h.time(ctx, recoveryTime, at, struck, next, live)
		case regains:
			h.time(ctx, map[bool]figure{false: returnTime, true: resumeTime}[lacked], at, at, next, live)
		}
		lacked = outlook == loses || outlook == lacks
	}
}

// takeBearings notes the epoch and the holders at the end of the calm.
func (h *household) takeBearings(ctx context.Context) {
	_ = h.run.await(ctx, h.run.phases[calmPhase].to-askLimit-time.Second*time.Duration(h.number)/time.Duration(h.run.Bodies))
	if status, err := h.ask(ctx, h.members[0], 0); err == nil {
		h.learn(status)
		h.epoch = status.Epoch
	}
}

// foresee also names the members that must be able to work.
func (h *household) foresee(at time.Duration, first bool) (prospect, []string) {
	live := h.majority(at, h.away(at, at))
	switch {
	case live == nil && first: // only until its first loss do a Body's holders seldom change from how they were seen
		return loses, nil
	case live == nil:
		return lacks, nil
	case !slices.ContainsFunc(h.outages, func(o outage) bool { return o.from == at }):
		return regains, h.names(live, at)
	}
	return keeps, h.names(live, at)
}

// outnumbered names the members on a side of a split that has no majority, however the holders have changed.
func (h *household) outnumbered(at time.Duration) (names []string) {
	near, far := h.sides(at, nil)
	for _, side := range [][]*site{near, far} {
		if holders := slices.DeleteFunc(slices.Clone(side), func(s *site) bool { return !h.mayHold(s) }); len(holders) < 2 {
			names = append(names, h.names(side, at)...)
		}
	}
	return names
}

// cutSmallerSide finds out which side of a split has the holders, who may have changed. The other must then save nothing.
func (h *household) cutSmallerSide(ctx context.Context, at, next time.Duration) {
	const noticed = 1500 * time.Millisecond
	near, far := h.sides(at, h.away(at, at))
	if len(near) == 0 || len(far) == 0 || at+2*noticed > next || h.run.await(ctx, at+noticed) != nil {
		return
	}
	for _, sides := range [][2][]*site{{near, far}, {far, near}} {
		status, err := h.ask(ctx, sides[0][0], at)
		if names := h.names(sides[0], at); err != nil || !status.Majority || !isMajority(names, status.Holders) || !isMajority(names, status.Outgoing) {
			continue
		}
		if h.cut(at, h.names(sides[1], at)...) {
			h.run.digest.count(sidesChecked, 1)
		}
		return
	}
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
// Promise 4 asks nothing of the others, since it "needs a host that can run the component". It gives up at the next change.
// The change is scheduled for at, and took effect at since.
func (h *household) time(ctx context.Context, kind figure, at, since, next time.Duration, live []string) {
	digest, began, loss := h.run.digest, h.run.now(), kind == recoveryTime
	kind = kind.in(h.run.actAt(since).scenario)
	recovery := h.checker.Measure(began, live)
	flowing := func() bool { _, done := recovery.Took(); return done }
	if flowing() {
		digest.count(kind+nothingCanFlow, 1)
		return
	}
	defer h.run.patrol.suspectAt(ctx, h, since+history.RecoveryLimit, fmt.Sprintf("%s: outputs have yet to flow since %v", kind, since))()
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
	if resumed, all := recovery.Resumed(); !h.waitedSince(since) && (all || took > history.RecoveryLimit) {
		digest.sampleTime(kind+untilAnyValue, map[bool]time.Duration{true: resumed + began - since, false: took}[all])
	}
	var starting time.Duration
	if !loss {
		starting = h.backAt(at) - since
	}
	switch {
	case isLate(took, starting) && !h.mayWaitAfter(at):
		late := lateRecovery{kind: kind, since: since, took: took, live: live}
		late.outputs, late.behind = recovery.Late(allowed(starting) - (began - since))
		h.late = append(h.late, late)
	case h.waitedSince(since): // that is timed apart
	case done || took > history.RecoveryLimit:
		digest.sampleTime(kind, took)
	default:
		digest.count(kind+overtaken, 1)
	}
}

// isLate allows for the time that a returning host took to begin serving, but for no more of it than a recovery may take.
// Promise 4 "needs a host that can run the component, and a majority of holders whose disks work".
func isLate(took, starting time.Duration) bool { return took > allowed(starting) }

func allowed(starting time.Duration) time.Duration {
	return min(starting, history.RecoveryLimit) + history.RecoveryLimit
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
	for _, o := range h.outages {
		if o.how == replaced && o.to == at {
			tasks.Go(func() {
				defer h.run.patrol.suspectAt(ctx, h, h.mendDeadline(at), fmt.Sprintf("host %d has yet to be replaced since %v", o.site.number, at))()
				if err := h.replace(ctx, o); err != nil {
					h.checker.Report(history.Stuck, "host %d could not be replaced: %v", o.site.number, err)
					return
				}
				h.run.digest.sampleTime(replaceTime, h.run.now()-at)
				h.mutex.Lock()
				h.replacedIn[at] = h.run.now() - at
				h.mutex.Unlock()
				if h.run.now() > h.mendDeadline(at) {
					h.checker.Report(history.Stuck, "host %d was replaced only after %v", o.site.number, h.run.now()-at)
				}
			})
		}
	}
}
