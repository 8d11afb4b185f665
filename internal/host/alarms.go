package host

import (
	"container/heap"
	"time"
)

// alarms is a heap of Lives, by when each wants polling.
type alarms []*Life

func (a *alarms) set(l *Life, due time.Duration) {
	if l.due = due; l.position < 0 {
		heap.Push(a, l)
	} else {
		heap.Fix(a, l.position)
	}
}

func (a *alarms) remove(l *Life) {
	if l.position >= 0 {
		heap.Remove(a, l.position)
	}
}

func (a *alarms) next() time.Duration {
	if len(*a) == 0 {
		return never
	}
	return (*a)[0].due
}

func (a *alarms) pop() *Life { return heap.Pop(a).(*Life) }

func (a *alarms) Len() int           { return len(*a) }
func (a *alarms) Less(i, j int) bool { return (*a)[i].due < (*a)[j].due }

func (a *alarms) Swap(i, j int) {
	lives := *a
	lives[i], lives[j] = lives[j], lives[i]
	lives[i].position, lives[j].position = i, j
}

func (a *alarms) Push(x any) {
	l := x.(*Life)
	l.position = len(*a)
	*a = append(*a, l)
}

func (a *alarms) Pop() any {
	last := len(*a) - 1
	l := (*a)[last]
	(*a)[last], *a = nil, (*a)[:last]
	l.position = -1
	return l
}
