package runner

import (
	"container/heap"
	"math"
)

// alarms orders the units that wait for a time.
type alarms []*unit

// sleep is a unit's place among them.
type sleep struct {
	wakeAt    int64
	alarmSlot int // plus one
}

// setAlarm ends a unit's turn. Whatever keeps it from a timer that is already due will wake it.
func (u *unit) setAlarm() {
	r, at := u.runner, int64(math.MaxInt64)
	timed := len(u.pending) > 0 && u.pending[0].firesAt > r.now
	if timed {
		at = u.pending[0].firesAt
	}
	if u.blocked && !u.asking && u.askAt > r.now {
		at, timed = min(at, u.askAt), true
	}
	switch u.wakeAt = at; {
	case timed && u.alarmSlot == 0:
		heap.Push(&r.alarms, u)
	case timed:
		heap.Fix(&r.alarms, u.alarmSlot-1)
	case u.alarmSlot != 0:
		heap.Remove(&r.alarms, u.alarmSlot-1)
	}
}

func (r *Runner) ringAlarms() {
	for len(r.alarms) > 0 && r.alarms[0].wakeAt <= r.now {
		r.wake(heap.Pop(&r.alarms).(*unit))
	}
}

func (h alarms) Len() int           { return len(h) }
func (h alarms) Less(i, j int) bool { return h[i].wakeAt < h[j].wakeAt }

func (h alarms) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].alarmSlot, h[j].alarmSlot = i+1, j+1
}

func (h *alarms) Push(x any) {
	*h = append(*h, x.(*unit))
	x.(*unit).alarmSlot = len(*h)
}

func (h *alarms) Pop() any {
	u := (*h)[len(*h)-1]
	*h, u.alarmSlot = (*h)[:len(*h)-1], 0
	return u
}
