package schedule

import (
	"container/heap"
	"time"
)

// alarms is a heap of tasks, by when each wants polling.
type alarms []*Task

func (a *alarms) set(t *Task, due time.Duration) {
	if t.due = due; t.position == 0 {
		heap.Push(a, t)
	} else {
		heap.Fix(a, t.position-1)
	}
}

func (a *alarms) remove(t *Task) {
	if t.position > 0 {
		heap.Remove(a, t.position-1)
	}
}

func (a *alarms) next() time.Duration {
	if len(*a) == 0 {
		return Never
	}
	return (*a)[0].due
}

func (a *alarms) pop() *Task { return heap.Pop(a).(*Task) }

func (a *alarms) Len() int           { return len(*a) }
func (a *alarms) Less(i, j int) bool { return (*a)[i].due < (*a)[j].due }

func (a *alarms) Swap(i, j int) {
	tasks := *a
	tasks[i], tasks[j] = tasks[j], tasks[i]
	tasks[i].position, tasks[j].position = i+1, j+1
}

func (a *alarms) Push(x any) {
	t := x.(*Task)
	t.position = len(*a) + 1
	*a = append(*a, t)
}

func (a *alarms) Pop() any {
	last := len(*a) - 1
	t := (*a)[last]
	(*a)[last], *a = nil, (*a)[:last]
	t.position = 0
	return t
}
