package sim

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"time"
)

const ms = time.Millisecond

// timeline is virtual time and the one source of chance. Its copies are the same timeline.
type timeline struct{ *agenda }

type agenda struct {
	now    time.Duration
	random *rand.Rand
	events events
	// scheduled breaks ties, so that events of one instant run in the order of scheduling.
	scheduled uint64
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(*event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (t *timeline) after(d time.Duration, do func()) {
	t.scheduled++
	heap.Push(&t.events, &event{at: t.now + max(d, 0), order: t.scheduled, do: do})
}

// every runs do again and again, with gaps of about d.
func (t *timeline) every(d time.Duration, do func()) {
	t.after(t.between(d/2, 3*d/2), func() {
		do()
		t.every(d, do)
	})
}

func (t *timeline) step() {
	next := heap.Pop(&t.events).(*event)
	t.now = next.at
	next.do()
}

func (t *timeline) between(least, most time.Duration) time.Duration {
	return least + time.Duration(t.random.Int64N(int64(most-least)+1))
}

// about draws a delay that is mostly near typical, and now and then many times as long.
func (t *timeline) about(typical time.Duration) time.Duration {
	if t.oneIn(50) {
		return t.between(typical, 20*typical)
	}
	return t.between(typical/4, 2*typical)
}

func (t *timeline) oneIn(n int) bool { return t.random.IntN(n) == 0 }

func pick[T any](t *timeline, choices ...T) T { return choices[t.random.IntN(len(choices))] }

func shuffled[T any](t *timeline, list []T) []T {
	mixed := make([]T, len(list))
	for i, from := range t.random.Perm(len(list)) {
		mixed[i] = list[from]
	}
	return mixed
}

func filter[T any](list []T, keep func(T) bool) (kept []T) {
	for _, item := range list {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// clock is one machine's view of time.
type clock struct {
	// lag is how long the monotonic clock has stood still, and frozen since when it does now, or 0.
	lag, frozen time.Duration
	// The calendar reads origin plus the monotonic clock, or only origin if it is stuck.
	origin time.Time
	stuck  bool
	// wrong is set once the calendar has been anything but true.
	wrong bool
}

// dawn is the true date at which every run starts.
var dawn = time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC)

func (c *clock) monotonic(now time.Duration) time.Duration { return cmp.Or(c.frozen, now) - c.lag }

func (c *clock) wall(now time.Duration) time.Time {
	if c.stuck {
		return c.origin
	}
	return c.origin.Add(c.monotonic(now))
}

func (c *clock) set(now time.Duration, date time.Time, stuck bool) {
	if c.origin, c.stuck, c.wrong = date, stuck, true; !stuck {
		c.origin = date.Add(-c.monotonic(now))
	}
}
