package host

import (
	"github.com/hearthnet/bodyline/internal/core/probe"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/schedule"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// With fewer peers than restingPeers, messages come in bunches anyway, and a rest would only delay them.
const restingPeers = 16

// worker is a job of the host's loop. In each round it gives its Bodies the turns that its scheduler
// says, and then writes once to each peer.
type worker struct {
	// bodies counts those assigned here. Host.mu guards it.
	bodies int
	// steps is odd during a turn, and grows with each event. The watchdog sets stuck while it does not.
	steps atomic.Uint64
	stuck atomic.Bool

	mu        sync.Mutex
	scheduler *schedule.Scheduler
	quitting  bool

	host *Host
	job  *loop.Job

	// The rest is used only by the job. armed is when its timer will fire.
	armed  time.Duration
	turnAt time.Duration
	sends  transport.Round
	events []schedule.Event
}

func newWorker(h *Host) *worker {
	w := &worker{host: h, armed: schedule.Never, scheduler: schedule.New(&h.census)}
	w.job = h.loop.NewJob(w.round, w.sends.Flush)
	return w
}

// Loop is where this host's sockets are read and its Bodies run.
func (h *Host) Loop() *loop.Loop { return h.loop }

// Loop is that of the Body's host.
func (b *Body) Loop() *loop.Loop { return b.host.loop }

// WaveGap is how far apart this host wants a client's writes, and how long it wants new values gathered.
func (h *Host) WaveGap() (gap, hold time.Duration) {
	h.waves.Lock()
	defer h.waves.Unlock()
	at := now()
	return h.waves.Gap(at, h.loop.Worked()), h.waves.Hold(at, &h.census)
}

// WaveAnswered takes how much longer a client's wave took than the quickest.
func (h *Host) WaveAnswered(queued time.Duration) {
	h.waves.Lock()
	defer h.waves.Unlock()
	h.waves.Answered(queued)
}

// crowded reports whether the host has many busy Bodies, and whether they queue behind each other, or behind those of other hosts on its machine.
func (h *Host) crowded(hunger lag.Hunger) (shared, crowded bool) {
	h.waves.Lock()
	defer h.waves.Unlock()
	at := now()
	if hunger >= lag.Starving {
		h.waves.StayShared(at)
	}
	hold := h.waves.Hold(at, &h.census)
	return h.waves.Shared(at), hold > 0 || hunger != lag.Fed && h.waves.Shared(at)
}

func (h *Host) holdsLongest() bool {
	h.waves.Lock()
	defer h.waves.Unlock()
	return h.waves.Longest()
}

func (w *worker) post(l *MemberRun, e schedule.Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if l.task.FirstAt == 0 {
		l.task.FirstAt = now()
	}
	if w.scheduler.Add(&l.task, e) {
		w.job.Wake()
	}
}

func (w *worker) schedule(l *MemberRun) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if l.ending() && w.scheduler.Urge(&l.task) || w.scheduler.Wake(&l.task) {
		w.job.Wake()
	}
}

func (w *worker) quit() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.quitting = true
	w.job.StopTimer()
}

func (w *worker) round() {
	at := now()
	w.mu.Lock()
	if w.quitting {
		w.mu.Unlock()
		return
	}
	begun, _ := w.scheduler.Gather(at)
	w.mu.Unlock()
	if !begun || at >= w.armed {
		w.armed = 0 // the timer has fired, or its clock differs from ours by a suspend
	}
	if begun {
		for w.scheduler.Rank(); w.turn(&at); {
		}
	}

	var restUntil time.Duration
	w.mu.Lock()
	if begun {
		restUntil = w.scheduler.End()
	}
	due := w.scheduler.Due()
	w.mu.Unlock()
	if restUntil > at && w.host.transport.Sessions() >= restingPeers {
		w.host.loop.Rest(restUntil - at)
	}
	if due <= at {
		w.job.Wake()
	} else if due != w.armed {
		w.armed = due
		w.job.WakeAfter(due - at)
	}
}

// turn gives the round's next turn, if there is one, and advances the time.
func (w *worker) turn(at *time.Duration) bool {
	l, able := w.take(*at)
	if l == nil {
		return false
	}
	w.steps.Add(1)
	if w.turnAt = *at; able {
		l.turn(w.events)
		clear(w.events)
	}
	if !l.opening.Load() && l.ending() && w.retire(l) {
		l.finish()
	}
	w.steps.Add(1)
	began := *at
	*at = now()
	w.scheduler.Charge(&l.task, began, *at)
	return true
}

// take returns whose turn it is, and moves its events to w.events if it is able to handle them.
func (w *worker) take(at time.Duration) (l *MemberRun, able bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	task := w.scheduler.Next(at)
	if task == nil {
		return nil, false
	}
	if l = task.Owner.(*MemberRun); l.opening.Load() || l.ending() || l.body.frozen.Load() {
		return l, false
	}
	if task.FirstAt != 0 {
		probe.Note("inbox", at-task.FirstAt)
		task.FirstAt = 0
	}
	w.events = w.scheduler.Take(task, w.events)
	l.body.use(w.events)
	return l, true
}

func (w *worker) retire(l *MemberRun) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.scheduler.Retire(&l.task)
}
