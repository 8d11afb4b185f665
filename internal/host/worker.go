package host

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/schedule"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// worker is one loop. In each round it gives the turns that its scheduler says, and then writes once to each peer.
type worker struct {
	// bodies counts those assigned here. Host.mu guards it.
	bodies int
	// steps is odd during a turn, and grows with each event. The watchdog sets stuck while it does not.
	steps atomic.Uint64
	stuck atomic.Bool

	mu        sync.Mutex
	scheduler *schedule.Scheduler
	woken     sync.Cond
	timer     *time.Timer
	// armed is when the timer will fire.
	armed    time.Duration
	quitting bool

	// The rest is used only on the loop.
	sends  transport.Round
	events []schedule.Event
}

func newWorker(busy *atomic.Int64) *worker {
	w := &worker{armed: schedule.Never, scheduler: schedule.New(busy)}
	w.woken.L = &w.mu
	w.timer = time.AfterFunc(schedule.Never, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.armed = schedule.Never
		w.woken.Signal()
	})
	return w
}

// WaveGap is how far apart this host wants a client's waves of values.
func (h *Host) WaveGap() time.Duration { return schedule.WaveGap(runtime.NumCPU(), h.busy.Load()) }

// origin is where the times of events count from. Go's clock is cheaper to read than now.
var origin = time.Now()

func (w *worker) post(l *Life, e schedule.Event) {
	e.Posted = time.Since(origin)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.scheduler.Add(&l.task, e) {
		w.woken.Signal()
	}
}

func (w *worker) schedule(l *Life) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if l.ending() && w.scheduler.Urge(&l.task) || w.scheduler.Wake(&l.task) {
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
	for {
		at, begun := w.await()
		if !begun {
			return
		}
		for w.scheduler.Rank(); w.turn(&at); {
		}
		w.sends.Flush()
		w.mu.Lock()
		restUntil := w.scheduler.End()
		w.mu.Unlock()
		if restUntil > at {
			time.Sleep(restUntil - now())
		}
	}
}

// await begins the next round and returns the time, unless the worker is to quit.
func (w *worker) await() (time.Duration, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.quitting {
		at := now()
		begun, next := w.scheduler.Gather(at)
		if begun {
			return at, true
		}
		if next != w.armed {
			w.armed = next
			w.timer.Reset(next - at)
		}
		w.woken.Wait()
	}
	return 0, false
}

// turn gives the round's next turn, if there is one, and advances the time.
func (w *worker) turn(at *time.Duration) bool {
	l, able := w.take(*at)
	if l == nil {
		return false
	}
	w.steps.Add(1)
	if able {
		l.turn(w.events)
		clear(w.events)
	}
	if l.ending() && w.retire(l) {
		l.finish()
	}
	w.steps.Add(1)
	began := *at
	*at = now()
	w.scheduler.Charge(&l.task, began, *at)
	return true
}

// take returns whose turn it is, and moves its events to w.events if it is able to handle them.
func (w *worker) take(at time.Duration) (l *Life, able bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	task := w.scheduler.Next(at)
	if task == nil {
		return nil, false
	}
	if l = task.Owner.(*Life); l.ending() || l.body.frozen.Load() {
		return l, false
	}
	w.events = w.scheduler.Take(task, w.events)
	l.body.use(w.events)
	return l, true
}

func (w *worker) retire(l *Life) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.scheduler.Retire(&l.task)
}
