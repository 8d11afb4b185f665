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
	p := path{limits: Limits{Widest: 64, Queue: 50 * ms}, each: 6 * ms, trip: ms}
	if units, queue := p.run(6 * time.Second); units < 990 || queue > 150*ms {
		t.Errorf("%d of 1000 units were carried, with a queue of up to %v", units, queue)
	}
}

func TestAWindowNarrowsWhenItsPathSlows(t *testing.T) {
	p := path{limits: Limits{Widest: 256, Queue: 100 * ms}, each: ms / 10, trip: 20 * ms}
	p.run(2 * time.Second)
	p.each = 50 * ms
	p.run(15 * time.Second)
	if _, queue := p.run(10 * time.Second); queue > 300*ms {
		t.Errorf("the queue is still %v", queue)
	}
}

func TestAStallDoesNotCloseAWindow(t *testing.T) {
	p := path{limits: Limits{Widest: 256, Queue: 100 * ms}, trip: 20 * ms}
	p.run(time.Second)
	for i := range p.answers {
		p.answers[i] += 500 * ms
	}
	for len(p.answers) > 0 {
		p.answer()
	}
	if p.Size() < p.limits.Widest*7/8 {
		t.Errorf("once the path has caught up, the window is %d", p.Size())
	}
}

func TestALongPathIsFilledWithinAFewRoundTrips(t *testing.T) {
	p := path{limits: Limits{Widest: 256, Queue: 100 * ms}, trip: 20 * ms}
	if p.run(10 * p.trip); p.Size() != p.limits.Widest {
		t.Errorf("after ten round trips the window is %d", p.Size())
	}
}

func TestAVeryLateAnswerTakesAwayTheRoomThatWasNotInUse(t *testing.T) {
	p := path{limits: Limits{Widest: 256, Queue: 100 * ms}, trip: 20 * ms}
	for p.run(time.Second); len(p.answers) > 0; {
		p.answer()
	}
	p.Sent(p.now, 4)
	p.Sent(p.now, 4)
	if p.Answered(p.now+time.Second, p.limits); p.Size() > 8 {
		t.Errorf("8 units were too many, and the window is %d", p.Size())
	}
}

func TestAWindowDoesNotGrowPastWhatItsSenderUses(t *testing.T) {
	var w Window
	for now := ms; now < time.Second; now += ms {
		w.Sent(now, 4)
		w.Answered(now+ms, Limits{Widest: 256, Queue: 100 * ms})
	}
	if w.Size() > 3*4 {
		t.Errorf("with 4 units at a time, the window is %d", w.Size())
	}
}

func TestAPathThatGrewLongerDuringARestIsFilledAgain(t *testing.T) {
	p := path{limits: Limits{Widest: 256, Queue: 100 * ms}, trip: ms}
	for p.run(time.Second); len(p.answers) > 0; {
		p.answer()
	}
	p.now, p.trip = p.now+time.Second, 300*ms
	if p.run(20 * p.trip); p.Size() != p.limits.Widest {
		t.Errorf("after twenty round trips the window is %d", p.Size())
	}
}

func TestAPathThatGrewLongerWhileBusyIsFilledAgain(t *testing.T) {
	p := path{limits: Limits{Widest: 256, Queue: 100 * ms}, trip: ms}
	p.run(time.Second)
	p.trip = 300 * ms
	if p.run(10 * time.Second); p.Size() != p.limits.Widest {
		t.Errorf("after ten seconds the window is %d", p.Size())
	}
}

func TestAPathThatHasSlowedGetsNoLongerQueueThanOneThatWasAlwaysSlow(t *testing.T) {
	p := path{limits: Limits{Widest: 256, Queue: 100 * ms}, each: ms, trip: ms}
	p.run(time.Second)
	p.each = 80 * ms
	p.run(time.Minute)
	always := path{limits: p.limits, each: p.each, trip: p.trip}
	_, want := always.run(time.Minute)
	if _, queue := p.run(time.Minute); queue > want {
		t.Errorf("the queue is up to %v, not %v", queue, want)
	}
}
