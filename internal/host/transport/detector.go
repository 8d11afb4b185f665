package transport

import (
	"math"
	"time"
)

// The detector's tuning; journal/failure-detection.md has the measurements behind it.
const (
	// margin is the stall that any link is allowed, beyond what its peer has pledged.
	margin        = 175 * time.Millisecond
	mostTolerance = 2 * time.Second
	// harmless is lateness that any busy machine shows, and that says nothing.
	harmless = 10 * time.Millisecond
	// absence is a silence that costs more to wait out than to replan for. It earns no patience.
	absence = 750 * time.Millisecond
	// weight turns lateness into tolerance, and memory is the time in which that fades by 1/e.
	weight = 4
	memory = 15 * time.Second
	// probation is how much punctual traffic a new link needs before its evidence is trusted.
	// Each late arrival during it adds setback. A write vouches for at most glimpse, or half the
	// time between sparse heartbeats, because they slip between the stalls that a stream would meet.
	probation = 5 * time.Second
	setback   = time.Second
	glimpse   = 50 * time.Millisecond
)

// Beat starts every write.
type Beat struct {
	// Quiet is how long the sender had nothing on its way before this write.
	Quiet time.Duration
	// Pledge is how soon it expects to write again, allowing for its own stalls.
	Pledge time.Duration
	// Throttled says that the sender has lately overfilled the link to this receiver.
	Throttled bool
}

// Detector decides how long a link may be silent before its peer counts as lost.
//
// Silence has three causes, and each host answers for its own. The sender's is in its pledge, the
// receiver's is never counted, and what remains is the link's lateness. The tolerance is the pledge,
// a margin, and a fading sum of that lateness. A sum, unlike a maximum, treats one hiccup on a wire
// lightly, yet learns from the many small delays of a bad radio link to expect the rare long ones
// before it has met any.
//
// It reads no clock and is not safe for concurrent use. The zero value is ready for Start.
type Detector struct {
	// arrived, quiet and pledge are those of the last write.
	arrived, quiet, pledge time.Duration
	// unproven is what remains of the probation.
	unproven time.Duration
	// debt is the weighted lateness.
	debt   fading
	gaveUp bool
	// throttled is what the last write said.
	throttled bool
}

// Start begins a session with a process, or at an address, that is new.
func (d *Detector) Start(now time.Duration) {
	d.Resume(now)
	d.unproven = probation
}

// Resume begins another session over the same link, which is trusted as far as it was.
// A peer that is back at once was there all along, so its link is given longer next time.
func (d *Detector) Resume(now time.Duration) {
	d.debt = fading{d.owed(), now}
	if d.gaveUp && now-d.arrived < absence {
		d.charge(now, now-d.arrived)
	}
	d.arrived, d.quiet, d.pledge, d.gaveUp, d.throttled = now, 0, beatEvery, false, false
}

// Arrive records a write, and the longest silence that was seen since the one before.
func (d *Detector) Arrive(now, silence time.Duration, beat Beat) {
	if late := silence - beat.Quiet; late <= harmless {
		vouched := max(glimpse, min(beat.Quiet, sparseBeat)/2)
		d.unproven = max(d.unproven-min(now-d.arrived, vouched), 0)
	} else {
		d.charge(now, late)
		if d.unproven > 0 {
			d.unproven = min(d.unproven+setback, probation)
		}
	}
	d.arrived, d.quiet, d.pledge, d.throttled = now, beat.Quiet, beat.Pledge, beat.Throttled
}

// GiveUp records that the session ended in silence.
func (d *Detector) GiveUp() { d.gaveUp = true }

// Tolerance is the silence, from the last arrival on, that counts as loss.
func (d *Detector) Tolerance() time.Duration {
	caution := time.Duration(float64(mostTolerance) * float64(d.unproven) / float64(probation))
	return min(d.LeastTolerance()+caution+d.owed(), mostTolerance)
}

// LeastTolerance is what Tolerance would be if the link were flawless.
func (d *Detector) LeastTolerance() time.Duration { return min(d.pledge+margin, mostTolerance) }

func (d *Detector) charge(now, late time.Duration) {
	d.debt = fading{min(d.debt.at(now)+weight*max(late-harmless, 0), 2*mostTolerance), now}
}

func (d *Detector) owed() time.Duration { return d.debt.at(d.arrived) }

// strain is a host's longest recent stall of its own.
type strain struct{ worst fading }

// strainWeight is how many times its longest recent stall a host asks its peers to wait for.
const strainWeight = 3

func (s *strain) note(now, stall time.Duration) {
	if stall < absence && stall-harmless > s.worst.at(now) {
		s.worst = fading{stall - harmless, now}
	}
}

// allowance is what the host adds to its pledges.
func (s *strain) allowance(now time.Duration) time.Duration { return strainWeight * s.worst.at(now) }

// fading is an amount as it stood at some time.
type fading struct{ amount, since time.Duration }

func (f fading) at(now time.Duration) time.Duration {
	return time.Duration(float64(f.amount) * math.Exp(-float64(max(0, now-f.since))/float64(memory)))
}
