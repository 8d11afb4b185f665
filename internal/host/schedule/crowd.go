package schedule

import "time"

const (
	// A hold changes by holdStep, up to longestHold. A longer one saves little more.
	holdStep, longestHold = 100 * time.Millisecond, 300 * time.Millisecond
	// A wave is late if it has queued for longQueue, and early if for less than shortQueue, which its own work may take.
	longQueue, shortQueue = 60 * time.Millisecond, 30 * time.Millisecond
	// Waves are judged together over longestHold. A hold is shortened after easeTime in which most were early.
	easeTime = 2 * time.Second
	// A host is shared for sharedTime after it last had enough busy Bodies to rest between rounds.
	sharedTime = 5 * time.Second
)

// Crowd decides how long a host with many busy Bodies has its clients gather values. On a full machine, or a full disk,
// all their waves queue. Credit would cut those into smaller ones, which cost more for each value, so that the queue
// never ends. Longer waves make room instead. It goes by how long waves take, since the bottleneck may be
// on another host. See journal/returns.md.
type Crowd struct {
	hold time.Duration
	// Since began there have been so many waves, some late and some early.
	waves, late, early int
	began              time.Duration
	// neededAt is when the hold was last found not to be too long.
	neededAt, sharedUntil time.Duration
}

// Answered takes how much longer a wave took than the quickest.
func (c *Crowd) Answered(queued time.Duration) {
	if c.waves++; queued >= longQueue {
		c.late++
	} else if queued < shortQueue {
		c.early++
	}
}

// Hold takes the time, and the host's count of Bodies. It returns the present hold, or 0.
func (c *Crowd) Hold(at time.Duration, bodies *Bodies) time.Duration {
	// The longer waves queue, the fewer turns each Body gets, so those on the fullest hosts are not busy.
	if queues := c.hold > 0 || 2*c.late > c.waves; many(bodies.Busy.Load()) || queues && many(bodies.Active.Load()) {
		c.sharedUntil = at + sharedTime
	}
	if at-c.began < longestHold {
		return c.hold
	}
	switch {
	case !c.Shared(at):
		c.hold = 0
	case 2*c.late > c.waves:
		c.hold, c.neededAt = min(c.hold+holdStep, longestHold), at
	case 2*c.early < c.waves:
		c.neededAt = at
	case at-c.neededAt >= easeTime:
		c.hold, c.neededAt = max(c.hold-holdStep, 0), at
	}
	c.began, c.waves, c.late, c.early = at, 0, 0, 0
	return c.hold
}

func many(bodies int64) bool { return period(bodies) >= minPeriod }

// Longest reports whether the hold can grow no further.
func (c *Crowd) Longest() bool { return c.hold == longestHold }

// StayShared is for a starving host. Its Bodies get too few turns to count as busy, just when it most needs long waves.
func (c *Crowd) StayShared(at time.Duration) {
	if c.Shared(at) {
		c.sharedUntil = at + sharedTime
	}
}

// Shared reports whether Hold has lately been told of many busy Bodies.
func (c *Crowd) Shared(at time.Duration) bool { return at < c.sharedUntil }
