package sensor

import (
	"errors"
	"time"
)

var errGap = errors.New("the port lost bytes, or may have, while its machine slept or was too busy, so the lines around them were dropped")

// lapses is what a kernel knows of the bytes that a port may have missed.
type lapses struct {
	// overruns is the driver's count, if it keeps one.
	overruns uint32
	// uncounted is set if the port may lose bytes without that.
	uncounted bool
	// asleep is for how long the machine has been suspended in all.
	asleep time.Duration
}

// shortestSleep is less than any suspension takes, and more than the error in reading two clocks in turn.
const shortestSleep = 100 * time.Millisecond

const (
	// fullBytes in the kernel's buffer of 4 KiB make it stop taking more from the port.
	fullBytes = 4096 - 128
	// adapterTime is more than an adapter then takes to hand over what it has held, behind which the gap lies.
	adapterTime = 100 * time.Millisecond
)

// gaps tells which of a port's bytes cannot be trusted. Two halves of lines that meet look like a whole one, and
// nothing says where in the kernel's buffer that is. So all is dropped from a lapse until the buffer has been empty.
type gaps struct {
	known    lapses
	draining bool
	// fullAt is when the buffer of a port that counts no overruns was last found full.
	fullAt time.Time
}

// after follows each read, and reports whether to drop what that got, and whether a gap has only now been found.
func (g *gaps) after(now lapses, bytes int, empty bool) (drop, found bool) {
	found = now.overruns != g.known.overruns || now.asleep-g.known.asleep >= shortestSleep
	if now.uncounted && bytes >= fullBytes {
		found, g.fullAt = found || !g.draining, time.Now()
	}
	drop = found || g.draining || time.Since(g.fullAt) < adapterTime
	g.known, g.draining = lapses{overruns: now.overruns, asleep: max(now.asleep, g.known.asleep)}, drop && !empty
	return drop, found
}
