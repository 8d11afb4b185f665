package loop

import (
	"container/heap"
	"time"
)

// Job is a function that runs soon after it is woken, on one goroutine at a time. It should not block.
type Job struct {
	loop       *Loop
	run, flush func()
	stage      int

	// Loop.mu guards the rest. A job counts as running until it has flushed.
	queued, running, flushing, again bool
	pass                             uint64
	// cost is a moving average of how long it runs.
	cost time.Duration
	// position is its place among the timers, from 1.
	due      time.Duration
	position int
}

// NewJob makes a Job. If flush is not nil it follows each run, but after the other jobs that are
// ready have run, so that what they all have for one socket can share a write.
func (l *Loop) NewJob(run, flush func()) *Job { return &Job{loop: l, run: run, flush: flush} }

// NewLateJob makes one that runs after the other jobs of a pass, and their flushes.
func (l *Loop) NewLateJob(run func()) *Job { return &Job{loop: l, run: run, stage: last} }

// Wake has the job run again. From another job, that wakes no thread.
func (j *Job) Wake() {
	j.loop.mu.Lock()
	defer j.loop.mu.Unlock()
	j.loop.enqueue(j)
}

// WakeAfter replaces the job's timer. Unlike Go's timers it is exact, and wakes one thread only.
func (j *Job) WakeAfter(d time.Duration) {
	l := j.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	at, soonest := now(), l.timers.next()
	if j.position > 0 {
		heap.Remove(&l.timers, j.position-1)
	}
	if d <= 0 {
		l.enqueue(j)
	} else if d < never/2 {
		j.due = at + d
		if heap.Push(&l.timers, j); j.due < soonest {
			l.rouse()
		}
	}
}

// StopTimer undoes WakeAfter.
func (j *Job) StopTimer() { j.WakeAfter(never) }

func (l *Loop) enqueue(j *Job) {
	switch {
	case j.running:
		j.again = true
	case j.queued:
	case l.closed:
		j.running = true
		l.setApart(j)
	case j.pass == l.pass:
		j.queued, l.next = true, append(l.next, j)
	default:
		j.queued = true
		l.push(j, j.stage)
	}
}

func (l *Loop) push(j *Job, stage int) {
	if l.closed && j.flushing { // there may be no driver left
		l.setApart(j)
		return
	}
	l.queues[stage].jobs = append(l.queues[stage].jobs, j)
	l.rouse()
}

// charge takes one long run for an accident, such as the thread's being preempted, and two for a habit.
func (j *Job) charge(took time.Duration) {
	j.cost += (min(took, 3*j.loop.share.heaviest()) - j.cost) / 4
	j.loop.worked += took
	j.loop.share.ran(j, took)
}

type queue struct {
	jobs  []*Job
	taken int
}

func (q *queue) pop() (j *Job) {
	if q.taken == len(q.jobs) {
		q.jobs, q.taken = q.jobs[:0], 0
		return nil
	}
	j, q.jobs[q.taken] = q.jobs[q.taken], nil
	q.taken++
	return j
}

// timers is a heap of jobs, by when each is due.
type timers []*Job

func (t *timers) next() time.Duration {
	if len(*t) == 0 {
		return never
	}
	return (*t)[0].due
}

func (t *timers) pop() *Job { return heap.Pop(t).(*Job) }

func (t *timers) Len() int           { return len(*t) }
func (t *timers) Less(a, b int) bool { return (*t)[a].due < (*t)[b].due }

func (t *timers) Swap(a, b int) {
	jobs := *t
	jobs[a], jobs[b] = jobs[b], jobs[a]
	jobs[a].position, jobs[b].position = a+1, b+1
}

func (t *timers) Push(job any) {
	*t = append(*t, job.(*Job))
	job.(*Job).position = len(*t)
}

func (t *timers) Pop() any {
	rest, j := (*t)[:len(*t)-1], (*t)[len(*t)-1]
	(*t)[len(rest)], j.position, *t = nil, 0, rest
	return j
}
