package store

import (
	"github.com/hearthnet/bodyline/internal/core/probe"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/loop"
)

const (
	// groupBytes ends a group early, so that one sync holds a bounded amount of bulk.
	groupBytes = 4 << 20
	// A share with over lightBytes queued, as when it catches up, lets the others' work pass. While there
	// is such work, a group takes only bulkBytes of the rest, or more as the queue grows: small groups
	// have a lower rate, and a log that falls 2 s behind counts as stalled.
	lightBytes, bulkBytes = 128 << 10, 512 << 10
	// patience is how long work that nobody waits for hopes to share another's sync.
	patience = time.Second
)

// committer commits each share's queued work in order, as much at once as gathered during the commit
// before. Unless it is on a loop or keeps a goroutine, it has one while there is work.
type committer[T any] struct {
	commit func([]T) error
	// shareOf may be nil, and all work then keeps its order.
	shareOf func(T) uint64

	mu      sync.Mutex
	queue   []job[T]
	awaited int // queued jobs with a done
	running bool
	task    *loop.Task
	nudge   chan struct{}
	wake    chan struct{} // of the goroutine that it keeps
	timer   *time.Timer   // set while only unawaited jobs are queued

	// Scratch space of the running goroutine.
	group []job[T]
	work  []T
	// queued has the bytes of each share, and is negative for one that has had to leave a job.
	queued map[uint64]int
}

type job[T any] struct {
	work    T
	size    int
	barrier bool // no work, only a done
	done    func(error)
	at      time.Time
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
	j.at = time.Now()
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
			select {
			case c.nudge <- struct{}{}:
			default:
			}
		} else if c.wake != nil {
			c.wake <- struct{}{} // Only the run that this starts ends running, so there is room.
		} else {
			go c.run()
		}
	case len(c.queue) > 0 && c.timer == nil:
		c.timer = time.AfterFunc(patience, c.flush)
	}
}

// keepGoroutine has one goroutine do all commits, since a new one for each would have to grow its stack again.
// After leave, it finishes the work in hand and ends.
func (c *committer[T]) keepGoroutine() (leave func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wake := make(chan struct{}, 1)
	c.wake = wake
	go func() {
		for range wake {
			c.run()
		}
	}()
	return sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.wake = nil
		close(wake)
	})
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
	c.task, c.nudge = task, make(chan struct{}, 1)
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
		size := 0
		for _, j := range c.group {
			size += j.size
		}
		switch {
		case c.task.IsAside():
			c.commitGroup()
		case probe.On('T') && c.task.Crowded():
			c.task.Aside(func() {
				for c.commitGroup(); probe.On('T') && c.task.Crowded(); {
					if c.takeGroup() {
						c.commitGroup()
					} else {
						select {
						case <-c.nudge:
						case <-time.After(200 * time.Millisecond):
							return
						}
					}
				}
			})
		case size < maxDirectFrame:
			c.commitGroup()
		default:
			c.task.Aside(func() {
				for c.commitGroup(); (probe.On('S') || probe.On('T')) && c.takeGroup(); {
					c.commitGroup()
				}
			})
		}
	}
}

func (c *committer[T]) commitGroup() {
	for _, j := range c.group {
		if !j.barrier {
			c.work = append(c.work, j.work)
		}
	}
	var err error
	if len(c.work) > 0 {
		began := time.Now()
		err = c.commit(c.work)
		if c.shareOf != nil {
			for _, j := range c.group {
				probe.Note("commit", time.Since(began))
				probe.Note("queued", began.Sub(j.at))
			}
		}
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

// takeGroup moves the next jobs to c.group, or reports that the goroutine must end.
func (c *committer[T]) takeGroup() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.awaited == 0 {
		c.running = false
		c.scheduleLocked()
		return false
	}
	waiting := 0
	for i := range c.queue {
		waiting += c.queue[i].size
	}
	size, bulk, left, contended := 0, 0, 0, waiting > bulkBytes && c.contended()
	mostBulk := min(max(waiting/2, bulkBytes), groupBytes-bulkBytes)
	closed := false
	for _, j := range c.queue {
		closed = closed || size > 0 && size+j.size > groupBytes || j.barrier && left > 0
		passed := false
		if contended && !j.barrier {
			share := c.shareOf(j.work)
			queued := c.queued[share]
			if passed = queued < 0 || queued > lightBytes && bulk > 0 && bulk+j.size > mostBulk; passed {
				c.queued[share] = -1
			} else if queued > lightBytes {
				bulk += j.size
			}
		}
		if closed || passed {
			c.queue[left], left = j, left+1
			continue
		}
		if c.group, size = append(c.group, j), size+j.size; j.done != nil {
			c.awaited--
		}
	}
	clear(c.queue[left:])
	c.queue = c.queue[:left]
	return true
}

// contended reports whether the queue has a share with only a little that is awaited.
func (c *committer[T]) contended() bool {
	if c.shareOf == nil {
		return false
	}
	if clear(c.queued); c.queued == nil {
		c.queued = map[uint64]int{}
	}
	for i := range c.queue {
		c.queued[c.shareOf(c.queue[i].work)] += c.queue[i].size
	}
	return slices.ContainsFunc(c.queue, func(j job[T]) bool { return j.done != nil && !j.barrier && c.queued[c.shareOf(j.work)] <= lightBytes })
}
