package view

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// keptOutages bounds the list. Times from before an older one count as from before the next.
const keptOutages = 16

// Outage is a time for which nobody kept the Body's time. Only calendars say how long it was, and they may be
// wrong at first, so its length is the sum of all that the time has jumped since it began, and never less than none.
// It counts for what was noted between the outage before it and Before.
type Outage struct {
	Before uint64 `json:"before"`
	Jumped int64  `json:"jumped,omitempty"`
	// Unset and Behind say that the time was already wrong as it began: without a calendar, or by so much at least.
	// The jumps that put that right say nothing of this outage. They are Repaid.
	Unset  bool  `json:"unset,omitempty"`
	Behind int64 `json:"behind,omitempty"`
	Repaid int64 `json:"repaid,omitempty"`
	// Soon says that it may have been: a board that restores the time of its shutdown looks as if it had been off
	// for a moment. Stepped then sums the steps, which count as Repaid if they go forward.
	Soon    bool  `json:"soon,omitempty"`
	Stepped int64 `json:"stepped,omitempty"`
	// Lag is the Clock's as it began, and a margin. So much of the jumps may only have caught up with the calendars.
	Lag int64 `json:"lag,omitempty"`
	// Last is the latest time that was noted before it.
	Last int64 `json:"last,omitempty" since:"6"`
	// Later is how much further later outages move its times. Their margins count here too, and it lasts at least as long as
	// they do, or older times would change places with newer ones. See journal/bugs/timer-between-two-outages.md.
	Later int64 `json:"later,omitempty" since:"6"`
}

// length is how much the outage, with all later ones, adds to an age.
func (o Outage) length() int64 { return o.Jumped + o.Repaid - o.moves() }

// moves is the part of the jumps that was not time passing.
func (o Outage) moves() int64 {
	if o.Unset {
		return o.Jumped + o.Later
	}
	return o.Repaid + max(o.Stepped, 0) + min(o.Jumped, 0) + o.margin() + o.Later
}

// Caution is the part of what it moves times by that only keeps waits from ending early.
func (o Outage) Caution() int64 { return max(o.margin()+o.Later, 0) }

func (o Outage) margin() int64 {
	if o.Unset {
		return 0
	}
	return min(o.Lag, max(o.Jumped-max(o.Stepped, 0), 0))
}

// EpochAt returns the last epoch before an outage that began at a time or after it, if there is one.
func (c *Clock) EpochAt(at int64) (epoch uint64, past bool) {
	for _, o := range slices.Backward(c.Outages) {
		if o.Last == 0 || at > c.Corrected(o.Last, o.Before-1) {
			break
		}
		epoch, past = o.Before-1, true
	}
	return epoch, past
}

// LastBefore returns the corrected Last of the outage before an epoch, if that was recorded.
func (c *Clock) LastBefore(epoch uint64) (at int64, known bool) {
	for _, o := range slices.Backward(c.Outages) {
		if o.Before <= epoch {
			return c.Corrected(o.Last, o.Before-1), o.Last != 0
		}
	}
	return 0, false
}

// Offline reports whether the Body has run without its time service since an outage that its calendars
// made out to be short, as those do that only restore the time of their shutdown.
func (c *Clock) Offline() bool {
	n := len(c.Outages)
	return c.Unsynced && n > 0 && c.Outages[n-1].Jumped+c.Outages[n-1].Repaid < int64(timing.LoneJumpDelay)
}

// untimedSince reports whether there has been an outage since an epoch whose length the calendars have not shown.
func (c *Clock) untimedSince(epoch uint64) bool {
	return epoch < c.Since && (c.Unset || c.Offline()) ||
		slices.ContainsFunc(c.Outages, func(o Outage) bool { return epoch < o.Before && o.Jumped < -int64(timing.ClockTolerance) })
}

// withoutOldestOutage makes room for another. What it did to its times beyond the next one, and beyond its margin, becomes a Correction.
// See journal/bugs/old-outages-move-times.md.
func (c Clock) withoutOldestOutage() Clock {
	oldest := c.Outages[0]
	c.Outages = c.Outages[1:]
	by := oldest.moves() - c.Outages[0].moves()
	if by -= min(max(by, 0), oldest.margin()); by != 0 {
		corrections := slices.Clone(c.Corrections)
		at, _ := slices.BinarySearchFunc(corrections, oldest.Before, func(c Correction, before uint64) int { return cmp.Compare(c.Before, before) })
		c.Corrections = slices.Insert(corrections, at, Correction{Before: oldest.Before, By: by})
	}
	return c
}

// outagesAfter returns the outages as of a plan. The Clock is that from before it.
func (c *Clock) outagesAfter(plan *Plan) []Outage {
	r, outages := plan.Retiming, slices.Clone(c.Outages)
	if r.Gap != 0 {
		// A founding time that no calendar has confirmed is no mark to be behind.
		begun := Outage{Before: plan.Epoch, Unset: c.Unset || plan.Epoch == 1 && r.Unset, Soon: r.Soon, Lag: c.Lag + r.Margin, Last: r.Last}
		if r.Mixed {
			begun.Stepped = r.Gap
		}
		for i := range outages {
			earlier := &outages[i]
			if i == 0 && earlier.Behind > 0 { // The one that it was behind is gone.
				begun.Behind = max(earlier.Behind-earlier.Jumped, 0)
			}
			if begun.Behind = max(begun.Behind, -earlier.Jumped); !r.Soon {
				repaid := max(earlier.Stepped, 0)
				earlier.Repaid, earlier.Jumped, earlier.Soon, earlier.Stepped = earlier.Repaid+repaid, earlier.Jumped-repaid, false, 0
			}
		}
		if outages = append(outages, begun); len(outages) > keptOutages { // only before version 6
			outages[0].Before, outages[0].Last, outages[0].Lag = outages[1].Before, outages[1].Last, max(outages[0].Lag, outages[1].Lag)
			outages = slices.Delete(outages, 1, 2)
		}
	}
	inOrder := len(outages) > 0 && outages[len(outages)-1].Last != 0
	for i := range outages {
		o := &outages[i]
		if o.Soon {
			o.Stepped += r.By
		}
		if o.Jumped += r.Gap + r.By; !r.Unset && (o.Unset || o.Behind > 0 && o.Jumped >= o.Behind-int64(timing.ClockTolerance)) {
			if inOrder { // Before version 6, what had been repaid already was forgotten.
				o.Jumped += o.Repaid
			}
			*o = Outage{Before: o.Before, Last: o.Last, Repaid: o.Jumped}
		}
	}
	for i := len(outages) - 2; i >= 0 && inOrder; i-- {
		o, next := &outages[i], outages[i+1]
		o.Later = 0
		o.Later = min(next.Caution(), o.length()-next.length())
	}
	return outages
}
