package host

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/transport"
)

// These keep Bodies that are flooded, or catching up, from holding up the others on their worker.
const (
	eventsPerTurn = 512
	bytesPerTurn  = 1 << 20
	// A round gives no more turns after roundTime, so that what has come meanwhile can go first.
	roundTime = 10 * time.Millisecond
)

const never = time.Duration(math.MaxInt64)

// worker is one loop. In each round it gives a turn to every Life that has events or is due,
// and then writes once to each peer. A Life with nothing to do costs it nothing.
type worker struct {
	// bodies counts those assigned here. Host.mu guards it.
	bodies int
	// steps is odd during a turn, and grows with each event. The watchdog sets stuck while it does not.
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
	budget budget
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

var origin = time.Now()

func (w *worker) post(l *Life, e event) {
	e.posted = time.Since(origin)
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

// round gives out turns, first to those who have had least, and returns the Lives that it had
// no time for.
func (w *worker) round(lives []*Life, began time.Duration) (passed []*Life) {
	for _, l := range lives {
		l.account.rate(began)
	}
	slices.SortFunc(lives, func(a, b *Life) int { return cmp.Compare(a.account.rank, b.account.rank) })
	at := began
	for i, l := range lives {
		if at-began > roundTime {
			return lives[i:]
		}
		bytes := bytesPerTurn
		if w.budget.binds(&l.account, at) {
			if due := w.budget.due(&l.account); at < due && w.putOff(l, due) {
				continue
			}
			bytes /= 4
		}
		w.steps.Add(1)
		w.pacer.count(&l.activity, began)
		w.turn(l, bytes)
		w.steps.Add(1)
		ended := now()
		w.budget.charge(&l.account, at, ended)
		at = ended
	}
	return nil
}

// putOff has a Life wait for its turn until the given time, unless it is ending.
func (w *worker) putOff(l *Life, until time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if l.ending() {
		return false
	}
	l.scheduled = false
	w.alarms.set(l, until)
	return true
}

// putBack has Lives that are still scheduled take part in the next round.
func (w *worker) putBack(lives []*Life) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ready = append(w.ready, lives...)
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

func (w *worker) turn(l *Life, bytes int) {
	if w.take(l, bytes) {
		l.turn(w.events)
		clear(w.events)
	}
	if l.ending() && w.retire(l) {
		w.alarms.remove(l)
		l.finish()
	}
}

// take moves a turn's worth of events out of the inbox. It reports false if l gets no turn.
func (w *worker) take(l *Life, bytes int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	l.scheduled = false
	if l.ending() || l.body.frozen.Load() {
		return false
	}
	n := 0
	for ; n < min(len(l.inbox), eventsPerTurn) && bytes > 0; n++ {
		bytes -= len(l.inbox[n].message)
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
