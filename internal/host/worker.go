package host

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/transport"
)

// These keep Bodies that are flooded, or catching up, from holding up the others on their worker.
const (
	eventsPerTurn = 512
	bytesPerTurn  = 1 << 20
	// Of the Lives whose last turn took longer than longTurn, one runs in each round.
	longTurn = 5 * time.Millisecond
)

const never = time.Duration(math.MaxInt64)

// worker is one loop. In each round it gives a turn to every Life that has events or is due,
// and then writes once to each peer. A Life with nothing to do costs it nothing.
type worker struct {
	// bodies counts those assigned here. Host.mu guards it.
	bodies int
	// steps is odd during a turn. The watchdog sets stuck while it stays so.
	steps atomic.Uint64
	stuck atomic.Bool

	mu    sync.Mutex
	ready []*Life
	woken sync.Cond
	timer *time.Timer
	// armed is when the timer will fire.
	armed    time.Duration
	quitting bool

	// The rest is used only on the loop.
	alarms alarms
	sends  transport.Round
	pacer  pacer
	events []event
}

func newWorker(busy *atomic.Int64) *worker {
	w := &worker{armed: never, pacer: pacer{busy: busy}}
	w.woken.L = &w.mu
	w.timer = time.AfterFunc(never, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.armed = never
		w.woken.Signal()
	})
	return w
}

func (w *worker) post(l *Life, e event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !l.over {
		l.inbox = append(l.inbox, e)
		w.scheduleLocked(l)
	}
}

func (w *worker) schedule(l *Life) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.scheduleLocked(l)
}

func (w *worker) scheduleLocked(l *Life) {
	if !l.scheduled && !l.over {
		l.scheduled = true
		w.ready = append(w.ready, l)
		w.woken.Signal()
	}
}

func (w *worker) quit() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.quitting = true
	w.timer.Stop()
	w.woken.Signal()
}

func (w *worker) run() {
	var lives []*Life
	for {
		var began time.Duration
		if lives, began = w.await(lives); lives == nil {
			return
		}
		passed := w.round(lives, began)
		w.sends.Flush()
		if len(passed) > 0 {
			w.putBack(passed)
		} else {
			w.pacer.rest(began)
		}
		clear(lives)
	}
}

// round gives out turns, and returns the Lives that it passed over, in the memory of lives.
func (w *worker) round(lives []*Life, began time.Duration) (passed []*Life) {
	passed, indulged := lives[:0], false
	for _, l := range lives {
		if l.laboured && indulged {
			passed = append(passed, l)
			continue
		}
		start := time.Now()
		w.steps.Add(1)
		w.pacer.count(&l.activity, began)
		w.turn(l)
		w.steps.Add(1)
		l.laboured = time.Since(start) > longTurn
		indulged = indulged || l.laboured
	}
	return passed
}

// putBack makes Lives that are still scheduled the first of the next round.
func (w *worker) putBack(lives []*Life) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ready = slices.Insert(w.ready, 0, lives...)
}

// await returns the Lives of the next round and the time, or nil if the worker is to quit.
// It takes the last round's slice in exchange.
func (w *worker) await(spare []*Life) ([]*Life, time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.quitting {
		at := now()
		for w.alarms.next() <= at {
			w.scheduleLocked(w.alarms.pop())
		}
		if lives := w.ready; len(lives) > 0 {
			w.ready = spare[:0]
			return lives, at
		}
		if next := w.alarms.next(); next != w.armed {
			w.armed = next
			w.timer.Reset(next - at)
		}
		w.woken.Wait()
	}
	return nil, 0
}

func (w *worker) turn(l *Life) {
	if w.take(l) {
		l.turn(w.events)
		clear(w.events)
	}
	if l.ending() && w.retire(l) {
		w.alarms.remove(l)
		l.finish()
	}
}

// take moves a turn's worth of events out of the inbox. It reports false if l gets no turn.
func (w *worker) take(l *Life) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	l.scheduled = false
	if l.ending() || l.body.frozen.Load() {
		return false
	}
	n := 0
	for bytes := 0; n < min(len(l.inbox), eventsPerTurn) && bytes < bytesPerTurn; n++ {
		bytes += len(l.inbox[n].message)
	}
	w.events = append(w.events[:0], l.inbox[:n]...)
	clear(l.inbox[:n])
	switch {
	case n < len(l.inbox):
		l.inbox = l.inbox[n:]
		w.scheduleLocked(l)
	case cap(l.inbox) > eventsPerTurn:
		l.inbox = nil
	default:
		l.inbox = l.inbox[:0]
	}
	return true
}

// retire shuts l's inbox, and reports whether it was still open.
func (w *worker) retire(l *Life) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	open := !l.over
	l.over, l.inbox = true, nil
	return open
}
