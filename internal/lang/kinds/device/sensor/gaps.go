package sensor

import (
	"errors"
	"time"
)

var errGap = errors.New("the port lost bytes while its machine slept or was too busy, so the lines around them were dropped")

// lapses is what a kernel knows of the bytes that a port may have missed.
type lapses struct {
	// overruns is the driver's count, if it keeps one.
	overruns uint32
	// asleep is for how long the machine has been suspended in all.
	asleep time.Duration
}

// shortestSleep is less than any suspension takes, and more than the error in reading two clocks in turn.
const shortestSleep = 100 * time.Millisecond

// gaps tells which of a port's bytes cannot be trusted. Two halves of lines that meet look like a whole one, and
// nothing says where in the kernel's buffer that is. So all is dropped from a lapse until the buffer has been empty.
type gaps struct {
	known    lapses
	draining bool
}

// after follows each read, and reports whether to drop what that got, and whether a gap has only now been found.
func (g *gaps) after(now lapses, empty bool) (drop, found bool) {
	found = now.overruns != g.known.overruns || now.asleep-g.known.asleep >= shortestSleep
	drop = found || g.draining
	g.known, g.draining = lapses{now.overruns, max(now.asleep, g.known.asleep)}, drop && !empty
	return drop, found
}
