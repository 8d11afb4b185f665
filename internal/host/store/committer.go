package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/loop"
)

const (
	// groupBytes ends a group early, so that one sync holds a bounded amount of bulk.
	groupBytes = 4 << 20
	// patience is how long work that nobody waits for hopes to share another's sync.
	patience = time.Second
)

// committer commits queued work in order, as much at once as gathered during the commit
// before. Unless it is on a loop, it has a goroutine while there is work.
type committer[T any] struct {
	commit func([]T) error

	mu      sync.Mutex
	queue   []job[T]
	awaited int // queued jobs with a done
	running bool
	task    *loop.Task
	timer   *time.Timer // set while only unawaited jobs are queued

	// Scratch space of the running goroutine.
	group []job[T]
	work  []T
}

type job[T any] struct {
	work    T
	size    int
	barrier bool // no work, only a done
	done    func(error)
}

// submit queues work. If done is nil, the work may linger.
func (c *committer[T]) submit(work T, size int, done func(error)) {
	c.enqueue(job[T]{work: work, size: size, done: done})
}

// wait commits work.
func (c *committer[T]) wait(work T, size int) error {
	result := make(chan error, 1)
	c.submit(work, size, func(err error) { result <- err })
	return <-result
}

// flush waits for everything that is queued.
func (c *committer[T]) flush() {
	c.mu.Lock()
	idle := !c.running && len(c.queue) == 0
	c.mu.Unlock()
	if idle {
		return
	}
	finished := make(chan struct{})
	c.enqueue(job[T]{barrier: true, done: func(error) { close(finished) }})
	<-finished
}

func (c *committer[T]) enqueue(j job[T]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = append(c.queue, j)
	if j.done != nil {
		c.awaited++
	}
	c.scheduleLocked()
}

func (c *committer[T]) scheduleLocked() {
	switch {
	case c.running:
	case c.awaited > 0:
		if c.timer != nil {
			c.timer.Stop()
			c.timer = nil
		}
		if c.running = true; c.task != nil {
			c.task.Wake()
		} else {
			go c.run()
		}
	case len(c.queue) > 0 && c.timer == nil:
		c.timer = time.AfterFunc(patience, c.flush)
	}
}

// moveTo has all commits run in a task of l. It must come before any work.
func (c *committer[T]) moveTo(l *loop.Loop) (_ *loop.Task, leave func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var leaving atomic.Bool
	task := l.Go(func(t *loop.Task) {
		for c.run(); !leaving.Load() || !c.leave(); c.run() {
			t.Wait()
		}
	})
	c.task = task
	return task, func() {
		leaving.Store(true)
		task.Wake()
		<-task.Done()
	}
}

// leave reports false if there is work, which has then woken the task.
func (c *committer[T]) leave() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.running {
		c.task = nil
	}
	return !c.running
}

func (c *committer[T]) run() {
	for c.takeGroup() {
		for _, j := range c.group {
			if !j.barrier {
				c.work = append(c.work, j.work)
			}
		}
		var err error
		if len(c.work) > 0 {
			err = c.commit(c.work)
		}
		for _, j := range c.group {
			if j.done != nil {
				j.done(err)
			}
		}
		clear(c.group)
		clear(c.work)
		c.group, c.work = c.group[:0], c.work[:0]
	}
}

// takeGroup moves the next jobs to c.group, or reports that the goroutine must end.
func (c *committer[T]) takeGroup() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.awaited == 0 {
		c.running = false
		c.scheduleLocked()
		return false
	}
	size := 0
	for _, j := range c.queue {
		if size > 0 && size+j.size > groupBytes {
			break
		}
		c.group = append(c.group, j)
		size += j.size
		if j.done != nil {
			c.awaited--
		}
	}
	left := copy(c.queue, c.queue[len(c.group):])
	clear(c.queue[left:])
	c.queue = c.queue[:left]
	return true
}
