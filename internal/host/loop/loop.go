// Package loop lets one goroutine read a process's sockets, do the work that they bring and write
// the results. Handing work to another goroutine wakes a thread, which costs more than a small
// round of work does.
//
// Nothing can hold the loop up for long. A job that is usually slow gets a goroutine of its own,
// and if one blocks by surprise, another goroutine carries on with the rest.
package loop

import (
	"github.com/hearthnet/bodyline/internal/core/probe"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// One job may keep the others waiting for patience, or at most twice that.
	patience = 4 * time.Millisecond
	// steadyTime without a long sleep marks a stream of work.
	steadyTime = 50 * time.Millisecond

	// brief is how long the driver may keep its thread from Go's scheduler while it has nothing to do.
	brief = time.Millisecond

	never = time.Duration(1<<63 - 1)
)

// A pass runs each job at most once, and those of an earlier stage first.
const (
	working = iota
	flushing
	saving
	last
	stages
)

var origin = time.Now()

func now() time.Duration { return time.Since(origin) }

// poller is how a Loop waits. Only the driver calls poll, sleep and rest.
type poller interface {
	// poll tells the watchers of descriptors that are ready, without waiting.
	poll()
	// sleep is poll, but waits for one of them, for interrupt or until the given time.
	sleep(until time.Duration)
	// doze is sleep for at most limit, in which the driver keeps its thread and its core from Go's scheduler.
	doze(until, limit time.Duration)
	interrupt()
	// rest lets nothing wake the thread for a while.
	rest(time.Duration)
	// guard has the Loop's relieve called after d, or never for 0. Loop.mu is held.
	guard(d time.Duration)
	close()
}

// Loop runs jobs. It is safe for concurrent use.
type Loop struct {
	poller poller
	// briefUntil is when a WaitBriefly is brief no longer.
	briefUntil atomic.Int64

	mu sync.Mutex
	// queues has the jobs of this pass, and next those that must wait for the next.
	queues [stages]queue
	next   []*Job
	pass   uint64
	timers timers
	// asleep is set while the driver must be interrupted to notice a job.
	asleep    bool
	restUntil time.Duration
	share     share
	dozing    dozing
	idleHands []hand
	// worked is how long all jobs have run.
	worked time.Duration
	// shift counts the drivers. The present one has been in a job since busySince, if that is not 0.
	shift     uint64
	busySince time.Duration
	// guardedUntil is when relieve is called, or 0. The driver has not slept long since activeSince.
	guardedUntil, activeSince time.Duration
	closed                    bool
	wokeAt                    time.Duration
}

// New starts a Loop. Where the system cannot poll for it, sockets keep their own goroutines.
func New() *Loop { return start(newPoller) }

func start(with func(*Loop) poller) *Loop {
	l := &Loop{pass: 1, dozing: newDozing(), share: share{limit: heavy, spare: runtime.GOMAXPROCS(0) - 1}}
	l.poller = with(l)
	go l.drive(0)
	return l
}

// Close ends the Loop and closes the sockets that it serves. Jobs that are woken later get a goroutine each.
func (l *Loop) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.dismissHands()
	l.rouse()
}

// Rest lets whatever arrives in the next d gather, without waking the process. Work in hand is finished first.
func (l *Loop) Rest(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.restUntil = now() + d
}

// Worked is how long all jobs have run so far, added up.
func (l *Loop) Worked() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.worked
}

func (l *Loop) rouse() {
	if l.asleep {
		l.asleep = false
		l.poller.interrupt()
	}
}

// drive runs passes until it is relieved, or the Loop is closed.
func (l *Loop) drive(shift uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.shift == shift {
		switch j := l.take(); {
		case j == nil && l.closed && len(l.next) == 0:
			l.setGuard(0)
			l.dozing.end()
			go l.poller.close()
			return
		case j == nil:
			l.await()
		case l.share.declines(j.cost) && !j.flushing || l.closed:
			l.setApart(j)
		default:
			l.runHere(j, shift)
		}
	}
}

func (l *Loop) take() *Job {
	for i := range l.queues {
		if j := l.queues[i].pop(); j != nil {
			j.queued, j.running, j.pass = false, true, l.pass
			return j
		}
	}
	return nil
}

func (l *Loop) runHere(j *Job, shift uint64) {
	began, step := now(), j.run
	if patience := l.share.patience(); l.guardedUntil < began+patience {
		l.setGuard(2 * patience)
	}
	if j.flushing {
		step = j.flush
	}
	l.busySince = began
	l.mu.Unlock()
	step()
	l.mu.Lock()
	if l.shift == shift {
		l.busySince = 0
	}
	ended := now()
	if l.share.note(began, ended); !j.flushing {
		j.charge(ended - began)
	}
	if j.flushing = !j.flushing && j.flush != nil; j.flushing {
		l.push(j, flushing)
	} else if j.running = false; j.again {
		j.again = false
		l.enqueue(j)
	}
}

// await begins the next pass, once there may be something to do.
func (l *Loop) await() {
	at := now()
	idle, until, rest := len(l.next) == 0 && l.timers.next() > at, l.timers.next(), l.restUntil-at
	l.pass++
	for range (at - l.wokeAt) / (2 * time.Millisecond) {
		probe.Note("pass", at-l.wokeAt)
	}
	for _, j := range l.next {
		l.push(j, j.stage)
	}
	clear(l.next)
	l.next = l.next[:0]
	// A loop that has been waking often, or awaits the disk or a near timer, will wake again before the guard is due.
	// Without a spare core, setting the guard anew is what lets it run.
	wakesSoon := at-l.activeSince >= steadyTime || l.share.spare > 0 && (at < time.Duration(l.briefUntil.Load()) || until < l.guardedUntil)
	dozeLimit := l.dozing.limit(l.share.spare, l.guardedUntil-at)
	if dozeLimit > 0 {
		wakesSoon = at+dozeLimit < l.guardedUntil
	}
	if l.asleep = idle && rest <= 0; idle && l.guardedUntil != 0 && !wakesSoon {
		l.setGuard(0)
	}
	l.mu.Unlock()
	switch {
	case !idle:
		l.poller.poll()
	case rest > 0:
		l.poller.rest(rest)
		l.poller.poll()
	case dozeLimit > 0:
		l.poller.doze(until, dozeLimit)
	default:
		l.poller.sleep(until)
	}
	l.mu.Lock()
	l.asleep = false
	woke := now()
	l.wokeAt = woke
	if idle {
		l.dozing.note(woke - at)
	}
	if woke-at >= patience {
		l.activeSince = woke
	}
	for l.timers.next() <= woke {
		l.enqueue(l.timers.pop())
	}
}

// awake spares the watchers that are about to be told an interrupt.
func (l *Loop) awake() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.asleep = false
}

func (l *Loop) setGuard(d time.Duration) {
	if l.guardedUntil = 0; d > 0 {
		l.guardedUntil = now() + d
	}
	l.poller.guard(d)
}

// relieve starts another driver if this one has been in a job for too long.
func (l *Loop) relieve() {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch left := l.busySince + l.share.patience() - now(); {
	case l.busySince == 0:
		l.guardedUntil = 0
	case left > 0:
		l.setGuard(left)
	default:
		l.shift, l.busySince, l.guardedUntil = l.shift+1, 0, 0
		go l.drive(l.shift)
	}
}
