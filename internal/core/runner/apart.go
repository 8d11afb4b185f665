package runner

import (
	"container/heap"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
)

// Work of unknown length never runs on the loop, which also serves Raft and other Bodies. A unit
// that has such work is sent away on an errand at the end of a round, and is left alone until that returns.

const (
	// A call that is not counted is given up once patience checks in a row have found it running. Counting checks, not
	// time, keeps a host that was paused from blaming a value for that.
	checkEvery = 500 * time.Millisecond
	patience   = 20
	// Such calls cannot be stopped. A unit with maxOverdue of them waits for one to end.
	maxOverdue = 16
	// errandCalls bounds the calls of one errand.
	errandCalls = 4096
)

var errOverdue = fmt.Errorf("the component took more than %v over it", patience*checkEvery)

// absence is a unit's work apart.
type absence struct {
	// needs holds keys that the next errand must have. The first gathered of them have been read in earlier turns.
	needs    []string
	gathered int
	// The last checks have found the errand at the same call, which was number seen.
	checks, seen int
	overdue      int
	// heavy is the weight of its last call, unless that was light.
	heavy int64
	// outgrown is set if its last calls were too large to skip their turn.
	outgrown bool
	succession
}

// overseer follows a Runner's errands.
type overseer struct {
	leaving, out []*unit
	checkAt      time.Duration
	hoard        hoard
	// building counts the errands that run expressions, or have taken a turn.
	building int64
}

func (u *unit) runsApart() bool {
	return u.chain == nil && u.instance.Apart || u.long || u.unprimed
}

// counted reports whether the unit's calls end by their count of steps, or of processor time. No clock may then fail one,
// or a value that passes on one host would fail on a slower or busier one.
func (u *unit) counted() bool { return (!u.instance.Apart || u.instance.LimitsItself) && !u.unprimed }

// leave has the unit go at the end of the round, once it has the keys that it is known to need.
func (u *unit) leave() {
	if !u.mayRun() || u.overdue >= maxOverdue || u.askForKeys() || !u.gather() {
		return
	}
	r, missed := u.runner, false
	for _, key := range u.needs {
		missed = u.find(key) == keytable.NoCell || missed
	}
	if missed && !u.instance.Apart && u.begun && u.dueTimer() != nil {
		u.probeTimers(&record.Origin{Now: u.clock})
	}
	if missed {
		u.fetch()
		return
	}
	if !u.takePrimer() {
		return
	}
	u.needs, u.away, u.askedIn = nil, true, uint32(r.rounds)
	r.lull(u)
	r.leaving = append(r.leaving, u)
}

// gather reads some of the needed keys from the replica, and reports whether that has no more of them.
// A window that closes can need a hundred thousand, each of which may wait for the disk.
func (u *unit) gather() bool {
	r := u.runner
	for end := r.work + quickSteps; u.gathered < len(u.needs) && !u.whole; u.gathered++ {
		key := u.needs[u.gathered]
		if r.work >= end {
			r.wake(u)
			return false
		}
		if u.Lookup(key) != keytable.NoCell {
			continue
		}
		if stored, ok := r.Link.Read(u.index, key, r.readFloor); ok {
			r.work += readSteps
			u.remember(key, stored)
		}
	}
	u.gathered = 0
	return true
}

// mayDispatch reports whether a unit that has had to stay could go now.
func (r *Runner) mayDispatch() bool {
	return slices.ContainsFunc(r.leaving, (*unit).hasCallRoom) && r.hoard.hasRoom()
}

// dispatch ends a round. Nothing that an errand reads is in the round's memory any longer.
func (r *Runner) dispatch() {
	staying := r.leaving[:0]
	for _, u := range r.leaving {
		if u.heavy > 0 && !r.hoard.hasRoom() || !u.hasCallRoom() {
			staying = append(staying, u)
			continue
		}
		e := u.planErrand()
		if e == nil {
			if u.away, u.long = false, false; !u.begun {
				r.wake(u)
			}
			u.setAlarm()
			continue
		}
		e.grant(u.heavy)
		e.notes = spareNotes.Get().(*notes)
		e.room = slices.Grow(e.room[:0], e.count)[:e.count]
		e.results = e.room[:0]
		if len(r.out) == 0 {
			r.checkAt = r.Link.Now() + checkEvery
		}
		u.errand, u.checks, u.seen = e, 0, 0
		if !u.counted() {
			r.out = append(r.out, u)
		}
		e.takeRoom()
		r.Link.Apart(e.run, func() {
			e.leaveRoom()
			if e.abandoned {
				u.overdue--
				r.wake(u)
				return
			}
			if e.toKeep != nil {
				u.keep(e.toKeep)
			}
			u.comeBack()
		})
	}
	r.leaving = staying
}

// planErrand returns nil if the unit has nothing to do.
func (u *unit) planErrand() *errand {
	e := &errand{scope: scope{unit: u}, present: u.runner.now, soonest: math.MaxInt64, paused: u.runner.paused}
	e.kept, e.version = u.runner.Keepsakes[u.index], u.nextVersion()
	if !u.begun {
		e.begins, e.first, e.count = true, u.firstCall(), 1
		e.row = fmt.Append(nil, u.unprimed, u.place, u.passive, u.settledInputs(), u.signed, u.spent) // all that shapes the call
		return e
	}
	next, any := u.choose()
	if !any || !u.begun { // for its present values it must first take the Primer
		return nil
	}
	if next.timer != nil && next.timer == u.edge {
		u.take(rereadsTimers)
		return nil
	}
	if next.timer != nil {
		e.alarms = u.dueAlarms(&next.limit)
		e.count = len(e.alarms)
		return e
	}
	in := next.inlet
	if len(u.pending) > 0 && !u.live && !stall.InFuture(in.head.Now, u.runner.now) || u.timerBeforeValues() != nil {
		e.soonest = u.pending[0].order
	}
	e.inlet, e.input, e.from, e.values, e.origins = in, in.input, in.window.valueType, in.window.after(in.cursor), in.origins(next.limit)
	e.firstSeq = in.cursor + 1
	e.origins.last, e.origins.forks = min(in.end(), in.cursor+errandCalls), nil
	for ahead := e.origins; ; {
		origin, count := ahead.peek()
		if count == 0 || u.isOverdue(e.soonest, &origin) {
			e.origins.runs = slices.Clone(e.origins.runs[:len(e.origins.runs)-len(ahead.runs)+1])
			break
		}
		ahead.skip(count, &origin)
		e.count += int(count)
	}
	e.values.chunks = slices.Clone(e.values.chunks[:min(len(e.values.chunks), e.count)])
	return e
}

// dueAlarms lists the calls for the first timer, and for those that follow it and go before an origin.
func (u *unit) dueAlarms(limit *record.Origin) (alarms []ring) {
	var taken []*timer
	for last := u.last; len(alarms) < errandCalls && len(u.pending) > 0 && u.pending[0] != u.edge && u.pending[0].firesAt <= u.runner.now; last = alarms[len(alarms)-1].origin {
		if origin := u.originOf(u.pending[0], &last); len(alarms) > 0 && (origin.Compare(limit) > 0 || last.IsAhead()) {
			break
		}
		taken = append(taken, heap.Pop(&u.pending).(*timer))
		alarms = append(alarms, u.ringOf(taken[len(taken)-1], &last, limit))
	}
	for _, t := range taken {
		heap.Push(&u.pending, t)
	}
	return alarms
}

func (u *unit) comeBack() {
	r := u.runner
	r.stopOverseeing(u)
	if u.away = false; u.held {
		u.errand.grant(0)
	}
	u.returnPrimer(u.errand)
	if r.wake(u); u.heir != nil {
		u.heir.succeed()
	}
}

func (r *Runner) stopOverseeing(u *unit) {
	r.out = slices.DeleteFunc(r.out, func(other *unit) bool { return other == u })
}

// NextCheck returns when Oversee is next due, by Link.Now.
func (r *Runner) NextCheck() (at time.Duration, any bool) { return r.checkAt, len(r.out) > 0 }

// Oversee fails the calls that have been apart for too long.
func (r *Runner) Oversee(now time.Duration) {
	if len(r.out) == 0 || now < r.checkAt {
		return
	}
	r.checkAt = now + checkEvery
	for _, u := range slices.Clone(r.out) {
		if u.check() {
			u.overdue++
			u.errand.leaveRoom()
			u.comeBack()
		}
	}
}

// check reports whether it has abandoned the unit's errand.
func (u *unit) check() bool {
	e := u.errand
	e.mu.Lock()
	defer e.mu.Unlock()
	if u.checks++; !e.running || e.started != u.seen {
		u.checks, u.seen = 0, e.started
	} else if u.outlasts() {
		e.slow.Store(true)
	}
	if u.checks < patience {
		return false
	}
	e.abandoned = true
	if len(e.needs)+len(e.lackedTimers) > 0 || e.lacks != nil || e.lacksAllTimers { // it has run on state that was not the true one
		e.needs = append(e.needs, e.lacks...)
	} else {
		e.results = append(e.results, result{err: errOverdue, origin: e.origin, now: e.now})
		u.keep(&keepsake.Result{Occasion: e.occasion(e.started - 1), Moment: e.moment(e.started - 1), Err: errOverdue})
	}
	return true
}

// takeResults carries out what an errand's calls did, and reports whether none is left.
func (u *unit) takeResults() bool {
	r, e := u.runner, u.errand
	switch {
	case e.begins:
		if len(e.results) > 0 && u.beginWith(e.results[0].replay) {
			e.results = nil
		}
	case e.alarms != nil:
		for len(e.results) > 0 && r.inTurn() && u.mayRun() {
			if u.fire(&e.alarms[e.taken], e.replay) {
				e.next()
			} else {
				u.fetchFor(e.results[1:])
				break
			}
		}
	default:
		u.takeValues(e)
	}
	if len(e.results) > 0 {
		// An inlet that has moved to a window of its own wakes the unit when its values come.
		if e.inlet == nil || e.inlet.available() > 0 {
			r.wake(u)
		} else {
			e.grant(0)
		}
		return false
	}
	e.grant(0)
	if u.heavy = 0; e.lastWeight > lightBytes {
		u.heavy = e.lastWeight
	}
	u.errand, u.needs, u.long = nil, e.needs, !u.instance.Apart && (e.long || e.cramped || len(e.needs) > 0)
	for _, name := range e.lackedTimers {
		u.lack(name)
	}
	if u.seek(); e.lacksAllTimers {
		u.take(claimsTimers)
	}
	if u.noteCramped(e); !e.abandoned {
		e.giveBack()
	}
	return true
}

func (u *unit) takeValues(e *errand) {
	r, in, done := u.runner, e.inlet, 0
	for rest, end := in.window.after(in.cursor), in.window.last(); len(e.results) > 0 && in.cursor < end && r.inTurn(); done++ {
		c, next := r.call.open(u, &e.results[0].origin), rest.next()
		if !c.close(e.replay(c), in, &next) {
			u.fetchFor(e.results[1:])
			break
		}
		e.next()
		in.cursor++
	}
	u.took(in, done)
}

// replay carries out the first of the results.
func (e *errand) replay(c *call) error {
	err := e.results[0].replay(c)
	e.misled = err != nil && e.results[0].err == nil
	return err
}

// next follows a replay that has closed. If that met a limit on timers, the later calls saw changes that are now undone.
func (e *errand) next() {
	if e.results, e.taken = e.results[1:], e.taken+1; e.misled {
		e.results = nil
	}
}

// fetchFor is probe for results, which lack the keys that they wrote without reading them.
func (u *unit) fetchFor(later []result) {
	for _, o := range later[:min(len(later), lookAhead)] {
		if u.stops == 0 {
			c := u.runner.call.open(u, &o.origin)
			_ = o.replay(c) // the call is undone whatever it gives
			c.undo()
		}
	}
	u.fetch()
}
