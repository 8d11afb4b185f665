package flight

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// path carries a unit in each, one after another, and answers after a further trip.
type path struct {
	Window
	limits         Limits
	each, trip     time.Duration
	now, busyUntil time.Duration
	answers        []time.Duration
}

// run keeps the window full for a while. It returns the units that were answered, and the longest
// that anything else would have waited for the path.
func (p *path) run(length time.Duration) (units int, queue time.Duration) {
	for end := p.now + length; p.now < end; units++ {
		for !p.Full() {
			p.Sent(p.now, 1)
			p.busyUntil = max(p.busyUntil, p.now) + p.each
			p.answers, queue = append(p.answers, p.busyUntil+p.trip), max(queue, p.busyUntil-p.now)
		}
		p.answer()
	}
	return units, queue
}

func (p *path) answer() {
	p.now, p.answers = p.answers[0], p.answers[1:]
	p.Answered(p.now, p.limits)
}

func TestASlowPathIsKeptBusyWithAShortQueue(t *testing.T) {
	p := path{limits: Limits{Brisk: 64, Widest: 64, Queue: 50 * ms}, each: 6 * ms, trip: ms}
	if units, queue := p.run(6 * time.Second); units < 990 || queue > 150*ms {
		t.Errorf("%d of 1000 units were carried, with a queue of up to %v", units, queue)
	}
}

func TestAWindowNarrowsWhenItsPathSlows(t *testing.T) {
	p := path{limits: Limits{Brisk: 16, Widest: 256, Queue: 100 * ms}, each: ms / 10, trip: 20 * ms}
	p.run(2 * time.Second)
	p.each = 50 * ms
	p.run(15 * time.Second)
	if _, queue := p.run(10 * time.Second); queue > 300*ms {
		t.Errorf("the queue is still %v", queue)
	}
}

func TestOnlyALongBusyPathGetsAWideWindow(t *testing.T) {
	limits := Limits{Brisk: 16, Widest: 256, Queue: 100 * ms}
	short, long := path{limits: limits, trip: ms / 2}, path{limits: limits, trip: 20 * ms}
	short.run(2 * time.Second)
	if long.run(150 * ms); short.Size() != limits.Brisk || long.Size() > 2*limits.Brisk {
		t.Errorf("a short path has a window of %d, and a long one at first of %d", short.Size(), long.Size())
	}
	if long.run(2 * time.Second); long.Size() != limits.Widest {
		t.Errorf("a long path has a window of %d", long.Size())
	}
	for len(long.answers) > 0 {
		long.answer()
	}
	if long.Rest(limits); long.Size() != limits.Brisk {
		t.Errorf("after a rest it has one of %d", long.Size())
	}
}
