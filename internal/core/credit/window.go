package credit

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// Initial is what may be unanswered before anything is known, and floor is the least of any Window.
	Initial = 64 << 10
	floor   = 8 << 10
	// ample is a window whose batches are so large that a wider one saves no work, and brisk one that small values hardly notice.
	ample, brisk = 2 << 20, 192 << 10
	// FirstGrant is a new sender's credit. Its first answer shows what more it can have.
	FirstGrant = 2 << 10
	// LeastGrant keeps a batch worth its record, however many senders there are.
	LeastGrant = 1 << 10
	// An answer takes at most farTrips round trips: two to a leader beyond a relay, and two for its commit.
	farTrips = 4
	// A value costs time and memory beyond its bytes, and so does the record of a batch.
	valueWeight, batchWeight = 32, 128
	// Values over largeBytes are fetched at their receivers' pace, and so count as largeWeight.
	largeBytes, largeWeight = blob.LargeBytes, 4 << 10
)

// Weight is the credit that a batch of values takes.
func Weight(count, bytes int) int {
	if bytes/largeBytes > count {
		bytes = largeWeight
	}
	return batchWeight + count*valueWeight + bytes
}

// Path is what a Window cannot learn from its own answers.
type Path struct {
	// Distance is the longest round trip between hosts that are not busy.
	Distance time.Duration
	// Alone is set while a flood has the Body to itself. Otherwise small values wait behind all that is in a window.
	Alone bool
}

// Window bounds what is unanswered to what can be answered within its horizon. Each answer
// measures that, by Little's law, so it follows a change in one round trip. Its zero value is ready.
type Window struct {
	// Precedence lengthens the horizon, so that on a path that two windows share the other narrows first.
	Precedence time.Duration
	Path

	size int
	// base is the quickest answer. Slower ones must not raise it, or busy hosts would pass for distant ones.
	base time.Duration
}

// Size returns the weight that may be unanswered.
func (w *Window) Size() int { return cmp.Or(w.size, Initial) }

// horizon leaves room for a short queue, however far away the other end is.
func (w *Window) horizon() time.Duration {
	return timing.QueueTime + w.base + w.base/4 + w.Precedence
}

// Timely reports whether an answer came within the horizon.
func (w *Window) Timely(took time.Duration) bool { return took <= w.horizon() }

// Answered takes the time that an answer took, and the weight that was unanswered when it set out.
func (w *Window) Answered(took time.Duration, ahead, most int) {
	w.base = min(cmp.Or(w.base, took), max(took, 1), timing.QueueTime/2+farTrips*w.Distance)
	// Past enough, it grows only to keep the path full.
	enough, queue := brisk, timing.BriskQueueTime
	if w.Alone {
		enough, queue = ample, timing.QueueTime/4+w.Precedence
	}
	size, filling := w.Size(), min(queue+3*w.base, w.horizon())
	long := adjust(size, floor+within(w.horizon(), took, ahead), w.Timely(took))
	short := adjust(size, floor+within(filling, took, ahead), took <= filling)
	w.size = min(long, max(short, enough), most)
}

// adjust moves a size toward what fits. A timely answer shows only how much is possible at least,
// and a late one how much at most.
func adjust(size, fits int, timely bool) int {
	if timely {
		return max(size, fits)
	}
	return min(size, fits)
}

// Grant is the weight that a sender may have unanswered, in terms of the batch that was answered.
// One thus serves all the senders of a wave.
type Grant struct {
	// The batch's weight counts Times/whole times, Plus comes on top, and Most bounds the sum.
	Times, Plus, Most int
}

const whole = 1 << 10

// Exactly grants this weight, whatever was answered.
func Exactly(weight int) Grant { return Grant{Plus: weight, Most: weight} }

// For returns the credit of a sender whose batch had this weight. It is 0 for a zero Grant.
func (g Grant) For(weight int) int {
	return int(min(int64(weight)*int64(g.Times)/whole+int64(g.Plus), int64(g.Most)))
}

// Grant returns a sender's credit, given an answer to weight out of the ahead that it had unanswered. That is enough for its
// next values to be at hand. Saving may be far quicker than the work that follows, so only a very quick answer
// more than doubles it. An equal part comes on top, or one that had little in a queue that all share would never get more.
func (w *Window) Grant(took time.Duration, weight, ahead, most int) Grant {
	own := int(min(int64(ahead)*whole/int64(weight), 1<<29))
	return Grant{min(within(w.horizon()*3/2, took, own), max(2*own, within(timing.QueueTime/8, took, own))), LeastGrant, most + LeastGrant}
}

// within is the weight that passes in a horizon, at the pace of this weight in the time that it took.
func within(horizon, took time.Duration, weight int) int {
	return int(min(int64(weight)*horizon.Microseconds()/max(took.Microseconds(), 1), 1<<30))
}
