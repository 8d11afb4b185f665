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
	// An answer takes at most farTrips round trips: two to a leader beyond a relay, and two for its commit.
	farTrips = 4
	// crowdTime is how much longer an answer may take on a crowded host.
	crowdTime = timing.QueueTime * 3 / 2
	// A window there has at least crowdFloor. Less would save no work, and take many slow trips to grow again.
	crowdFloor = 2 * Initial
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
	// Commit is the quickest that the leader has saved anything, which tells slow disks from busy hosts.
	Commit time.Duration
	// Alone is set while a flood has the Body to itself. Otherwise small values wait behind all that is in a window.
	Alone bool
	// Crowded is set while the Bodies at either end all queue for their machine. That queue is not this window's, and a narrower one would not end it.
	Crowded bool
	// OnlySyncs is set during a drain, while nothing waits for a follower to apply the log.
	OnlySyncs bool
}

// Widest is the part of a Body's room for unsaved bytes that a runner may fill on this path. The leader holds each
// of them in several copies, so only distance earns more than a quarter. A slow disk or a starved host does not.
func (p Path) Widest(room int) int {
	quarter := max(room/4, 1)
	return min(quarter+within(farTrips*p.Distance, timing.QueueTime, quarter), room)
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

// Size returns the weight that may be unanswered. It starts at the same rate at any distance, where each widening costs two trips.
func (w *Window) Size() int {
	size := cmp.Or(w.size, Initial+w.head())
	if w.Crowded {
		return max(size, crowdFloor)
	}
	return size
}

// Narrow has the window start from its least, until an answer shows that more is possible.
func (w *Window) Narrow() { w.size = w.least() }

// head is what distance adds to the first size.
func (w *Window) head() int { return within(w.Distance, timing.QueueTime/2, Initial) }

// least carries about the same rate at any distance. One late answer to a small batch brings a window down to it.
func (w *Window) least() int { return floor * int(1+farTrips*w.Distance/timing.QueueTime) }

// horizon leaves room for a short queue, however far away the other end is.
func (w *Window) horizon() time.Duration {
	horizon := timing.QueueTime + w.base + w.base/4 + w.Precedence
	if w.Crowded {
		horizon += crowdTime
	}
	return horizon
}

// Timely reports whether an answer came within the horizon.
func (w *Window) Timely(took time.Duration) bool { return took <= w.horizon() }

// Answered takes the time that an answer took, and the weight that was unanswered when it set out.
func (w *Window) Answered(took time.Duration, ahead, most int) {
	w.base = min(cmp.Or(w.base, took), max(took, 1), timing.QueueTime/4+w.Commit+farTrips*w.Distance)
	// Past enough, it grows only to keep the path full.
	enough, queue := brisk, timing.BriskQueueTime
	if w.Alone {
		enough, queue = ample, timing.QueueTime/4+w.Precedence
	} else if w.Precedence > 0 {
		enough *= 3
	}
	size, filling := w.Size(), min(queue+3*w.base, w.horizon())
	long := adjust(size, w.least()+within(w.horizon(), took, ahead), w.Timely(took))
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

// within is the weight that passes in a horizon, at the pace of this weight in the time that it took.
func within(horizon, took time.Duration, weight int) int {
	return int(min(int64(weight)*horizon.Microseconds()/max(took.Microseconds(), 1), 1<<30))
}
