package transport

import (
	"math"
	"time"
)

// The rhythm of heartbeats. A session that wrote within the last quietEnough skips its beat,
// so a live host is never quiet for longer than longestQuiet.
const (
	beatEvery    = 100 * time.Millisecond
	quietEnough  = 25 * time.Millisecond
	longestQuiet = beatEvery + quietEnough
)

// A host with more than crowd sessions, which is more than one Body needs, makes only one beat in
// sparseStride. It says so in each write, and its peers allow it that much more silence.
const (
	crowd        = 16
	sparseStride = 3
)

// The detector's tuning; journal/failure-detection.md has the measurements behind it.
const (
	leastTolerance = 275 * time.Millisecond
	mostTolerance  = 2 * time.Second
	// harmless is lateness that any busy machine shows, and that says nothing about the link.
	harmless = 10 * time.Millisecond
	// weight turns lateness into tolerance, and memory is the time in which that fades by 1/e.
	weight = 4
	memory = 15 * time.Second
	// probation is how much punctual traffic a new session needs before its evidence is trusted.
	// Each late arrival during it adds setback. A write vouches for at most glimpse, because
	// sparse heartbeats slip between the stalls that a stream would meet.
	probation = 5 * time.Second
	setback   = time.Second
	glimpse   = 50 * time.Millisecond
)

// Detector decides how long a link may be silent before its peer counts as lost.
//
// Every write says how long its sender had been quiet, so the receiver knows how much later
// than its predecessor it arrived. The tolerance is a floor plus a fading sum of that lateness.
// A sum, unlike a maximum, treats one hiccup on a wire lightly, yet learns from the many small
// delays of a bad radio link to expect the rare long ones before it has met any.
//
// It reads no clock and is not safe for concurrent use. The zero value is ready for Start.
type Detector struct {
	// unproven is what remains of the probation.
	arrived, unproven time.Duration
	// debt is the weighted lateness as it stood at debtAt.
	debt, debtAt time.Duration
	// skipped counts the beats that the peer leaves out after each that it makes.
	skipped time.Duration
}

// Start begins a session. What earlier sessions showed about the link still counts.
func (d *Detector) Start(now time.Duration) { d.arrived, d.unproven = now, probation }

// Expect says that the peer makes one beat in stride from now on.
func (d *Detector) Expect(stride time.Duration) { d.skipped = stride - 1 }

// Arrive records a write whose sender had been quiet for the given time before it.
func (d *Detector) Arrive(now, quiet time.Duration) {
	late := now - d.arrived - min(quiet, longestQuiet+d.skipped*beatEvery)
	if late <= harmless {
		d.unproven = max(d.unproven-min(now-d.arrived, glimpse+d.skipped*glimpse), 0)
	} else if d.unproven > 0 {
		d.unproven = min(d.unproven+setback, probation)
	}
	d.charge(now, late)
	d.arrived = now
}

// GiveUp records that the session ended in silence, so that a link which only stalled
// is given longer next time.
func (d *Detector) GiveUp(now time.Duration) { d.charge(now, leastTolerance) }

// Tolerance is the silence, from the last arrival on, that counts as loss.
func (d *Detector) Tolerance() time.Duration {
	caution := time.Duration(float64(mostTolerance) * float64(d.unproven) / float64(probation))
	return min(leastTolerance+d.skipped*beatEvery+caution+d.owed(d.arrived), mostTolerance)
}

func (d *Detector) charge(now, late time.Duration) {
	if late > harmless {
		d.debt, d.debtAt = min(d.owed(now)+weight*(late-harmless), 2*mostTolerance), now
	}
}

func (d *Detector) owed(now time.Duration) time.Duration {
	return time.Duration(float64(d.debt) * math.Exp(-float64(max(0, now-d.debtAt))/float64(memory)))
}
