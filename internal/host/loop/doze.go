package loop

import (
	"sync/atomic"
	"time"
)

// A sleep in Go's poller takes three more system calls than one in the loop's own, and a search through Go's scheduler.
// So a driver that is woken often only dozes: it keeps its thread and one of Go's cores while it waits. See journal/wake-ups.md.
const (
	// It begins when its waits are shorter than often, and stops when they are longer than seldom.
	// A long doze costs more than a sleep, since Go's monitor stays awake and interrupts it.
	often, seldom = 2 * time.Millisecond, 3 * time.Millisecond
	waitMemory    = 200 * time.Millisecond
	longestDoze   = 20 * time.Millisecond
	// leastSpareCores are left for the other goroutines.
	leastSpareCores = 2
)

// dozePermit is set while no Loop has it.
var dozePermit atomic.Bool

// AllowDozing lets one of the Loops that start from now on keep a core to itself while it is busy. That saves 3 to 16% of
// a host's CPU. It is off by default, because a program that embeds a host may need all its cores.
func AllowDozing() { dozePermit.Store(true) }

type dozing struct {
	allowed, worthwhile bool
	// meanWait weighs each wait by its length, so that the short ones within one exchange count for little.
	meanWait time.Duration
}

func newDozing() dozing { return dozing{allowed: dozePermit.Swap(false), meanWait: seldom} }

func (d *dozing) end() {
	if d.allowed {
		AllowDozing()
	}
}

func (d *dozing) note(wait time.Duration) {
	wait = min(wait, longestDoze)
	d.meanWait = min(d.meanWait+(wait-d.meanWait)*wait/waitMemory, 2*often)
	d.worthwhile = d.meanWait < often || d.worthwhile && d.meanWait < seldom
}

// limit is how long the driver may now doze, or 0. If it can, it ends before the guard is due,
// so that the guard is neither set anew for each pass nor woken for nothing. One that has lately been resting is busy, however long its waits.
func (d *dozing) limit(spareCores int, untilGuard time.Duration, resting bool) time.Duration {
	if !d.allowed || !d.worthwhile && !resting || spareCores < leastSpareCores {
		return 0
	}
	if left := untilGuard.Truncate(time.Millisecond) - time.Millisecond; left > 0 {
		return left
	}
	return longestDoze
}
