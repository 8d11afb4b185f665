package loop

import (
	"iter"
	"sync/atomic"
	"time"
)

// Task is a Job that is written as ordinary code which waits. It is a coroutine, so the loop
// switches to it and back without Go's scheduler. Only Wake may be called from elsewhere.
type Task struct {
	*Job
	yield func(struct{}) bool
	done  chan struct{}
	aside bool
}

// Go starts a Task. It runs after the ordinary jobs of a pass and their flushes, but before the late ones,
// so that the disk works while clients are written to.
func (l *Loop) Go(run func(*Task)) *Task {
	t := l.newTask(run)
	t.stage = saving
	t.Wake()
	return t
}

func (l *Loop) newTask(run func(*Task)) *Task {
	t := &Task{done: make(chan struct{})}
	resume, _ := iter.Pull(func(yield func(struct{}) bool) {
		defer close(t.done)
		t.yield = yield
		run(t)
	})
	t.Job = l.NewJob(func() { resume() }, nil)
	return t
}

// Done is closed when the task has returned.
func (t *Task) Done() <-chan struct{} { return t.done }

// Wait returns after the next Wake, or sooner.
func (t *Task) Wait() { t.yield(struct{}{}) }

// WaitBriefly is Wait for an io_uring, which finishes its work by interrupting the thread that began it.
// Go's poller answers an interruption by waking a second thread, so for a moment the loop waits without it.
func (t *Task) WaitBriefly() {
	t.loop.briefUntil.Store(int64(now() + brief))
	t.Wait()
	t.loop.briefUntil.Store(0)
}

// Sleep returns after d.
func (t *Task) Sleep(d time.Duration) {
	for until := now() + d; d > 0; d = until - now() {
		t.WakeAfter(d)
		t.Wait()
	}
}

// IsAside reports whether the caller runs off the loop, where it may block but not Wait. A nil Task always does.
func (t *Task) IsAside() bool { return t == nil || t.aside }

// Aside calls a function that may block, on another goroutine. The way back takes a pass of the loop.
func (t *Task) Aside(f func()) {
	if t.IsAside() {
		f()
		return
	}
	t.aside = true
	defer func() { t.aside = false }()
	var returned atomic.Bool
	go func() {
		f()
		returned.Store(true)
		t.Wake()
	}()
	for !returned.Load() {
		t.Wait()
	}
}

// Crowded is that of its Loop.
func (t *Task) Crowded() bool { return t.loop.Crowded() }
