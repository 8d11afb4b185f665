package view

import (
	"math"
	"slices"
	"time"
)

const (
	// Before version 6, a step keeps so many corrections if it has Joins, and keptWithoutJoining otherwise.
	keptCorrections    = 256
	keptWithoutJoining = 64
	// easePace is how many seconds it takes to ease the time back by one.
	easePace = 20
)

// Clock relates the Body's time to the steady time that its members keep and pass on. A step is
// part of a plan, so that every host takes it between epochs, together with its timers.
type Clock struct {
	// Term is that of the leader which last had to start the steady time, and Since its first epoch.
	Term  uint64 `json:"term,omitempty"`
	Since uint64 `json:"since,omitempty"`
	// Began is the Body's time as of that start, or 0 if it was the founding, if a time service has confirmed it, or if it has been stepped forward since.
	Began int64 `json:"began,omitempty"`
	// Unset says that no calendar has had a say since then.
	Unset bool `json:"unset,omitempty"`
	// Unsynced says that most calendars were then waiting for their time service, and that none has confirmed the time since.
	Unsynced bool `json:"unsynced,omitempty"`
	// Setbacks counts the leaders that set the steady time back, since nobody in reach had it from the last.
	Setbacks uint64 `json:"setbacks,omitempty"`
	// Lag is the most that a plan has found the calendars ahead, by too little for a step, since the last step or start.
	Lag int64 `json:"lag,omitempty"`
	// Skew is what the Body's time adds to the steady time, in nanoseconds.
	Skew        int64        `json:"skew,omitempty"`
	Corrections []Correction `json:"corrections,omitempty"`
	// Outages has one for each time that the steady time was started since format 3, oldest first.
	Outages []Outage `json:"outages,omitempty"`
	// Ahead is added too, but dwindles to nothing by the steady time Until.
	Ahead int64 `json:"ahead,omitempty"`
	Until int64 `json:"until,omitempty"`
}

// At returns the Body's time at a steady time. It never runs faster than that, or backwards.
func (c *Clock) At(steady int64) int64 { return steady + c.Skew + c.aheadAt(steady) }

func (c *Clock) aheadAt(steady int64) int64 { return min(max(0, (c.Until-steady)/easePace), c.Ahead) }

// Correction moves the times that were noted in the epochs from First until Before.
type Correction struct {
	First  uint64 `json:"first,omitempty"`
	Before uint64 `json:"before"`
	By     int64  `json:"by"`
}

// Retiming is what a plan does to the Clock.
type Retiming struct {
	// Fresh says that nobody in reach had kept the steady time, so the plan's leader started another.
	Fresh bool `json:"fresh,omitempty"`
	Unset bool `json:"unset,omitempty"`
	// Gap comes with Fresh, and is how far past the log's last entry the time began. It is 0 only before format 3.
	Gap int64 `json:"gap,omitempty"`
	// Soon comes with Fresh if the calendars of the last guess may not have been set yet. Mixed adds that they now have, which Gap includes.
	Soon  bool `json:"soon,omitempty"`
	Mixed bool `json:"mixed,omitempty"`
	// Unsynced comes with Fresh, and is the Clock's until a plan has Synced.
	Unsynced bool  `json:"unsynced,omitempty"`
	Synced   bool  `json:"synced,omitempty"`
	Began    int64 `json:"began,omitempty"`
	// Trusted comes with Synced. However soon the next outage follows, this run had the right time.
	Trusted bool `json:"trusted,omitempty" since:"5"`
	// Setbacks and Lag are added to the Clock's.
	Setbacks uint64 `json:"setbacks,omitempty"`
	Lag      int64  `json:"lag,omitempty"`
	// By is a step. Ease is lost gradually instead, from the steady time From.
	By   int64 `json:"by,omitempty"`
	Ease int64 `json:"ease,omitempty"`
	From int64 `json:"from,omitempty"`
	// Keeps comes with By, and keeps all Corrections, since a time of any age may still be stored. See journal/bugs/timer-outlives-steps.md.
	Keeps bool `json:"keeps,omitempty" since:"6"`
	// Joins takes its place before version 6, and makes room by joining the oldest two. A step with neither forgets the oldest.
	Joins bool `json:"joins,omitempty"`
	// Margin comes with Gap. The outage counts for this much less, since the calendars may have gained that much unrecorded.
	Margin int64 `json:"margin,omitempty"`
	// Last comes with Gap, and is the latest time that was noted before the outage.
	Last int64 `json:"last,omitempty" since:"6"`
}

// Moves reports whether r, which may be nil, changes any reading of the time.
func (r *Retiming) Moves() bool { return r != nil && (r.By != 0 || r.Ease != 0) }

// KeptLag is the Lag that outlasts r. A step or a start makes it up.
func (c *Clock) KeptLag(r *Retiming) int64 {
	if r.Fresh || r.By != 0 {
		return 0
	}
	return c.Lag
}

// After returns the Clock as of a plan that has a Retiming.
func (c Clock) After(plan *Plan) Clock {
	r := plan.Retiming
	if r.Last != 0 && len(c.Outages) == keptOutages {
		c = c.withoutOldestOutage()
	}
	c.Setbacks, c.Outages = c.Setbacks+r.Setbacks, c.outagesAfter(plan)
	c.Lag = c.KeptLag(r) + r.Lag
	c.Unsynced = r.Unsynced || c.Unsynced && !r.Fresh && !r.Synced
	if c.Unset = r.Unset; r.Fresh {
		c.Term, c.Since, c.Began = plan.Term, plan.Epoch, r.Began
	}
	if r.By > 0 || r.Trusted {
		c.Began = 0
	}
	if r.Ease != 0 {
		c.Skew, c.Ahead = c.Skew-r.Ease, c.aheadAt(r.From)+r.Ease
		c.Until = r.From + c.Ahead*easePace
	}
	if r.By == 0 {
		return c
	}
	// For an older timer, a step changes how long the Body was down. Before format 3, only a step forward did.
	correction := Correction{Before: plan.Epoch, By: r.By}
	if r.By > 0 || len(c.Outages) > 0 {
		correction.First = c.Since
	}
	c.Skew += r.By
	c.Corrections = append(c.earlierCorrections(r), correction)
	return c
}

// earlierCorrections returns a copy of the Corrections that has room for one more.
func (c *Clock) earlierCorrections(r *Retiming) []Correction {
	all := c.Corrections
	switch {
	case r.Keeps:
		return slices.Clone(all)
	case !r.Joins:
		return slices.Clone(all[max(0, len(all)+1-keptWithoutJoining):])
	case len(all) < keptCorrections:
		return slices.Clone(all)
	}
	return append([]Correction{all[0].joined(all[1])}, all[2:]...)
}

// joined returns one correction that moves each time at least as far forward as this one and the next do together.
// That can make a timer late, but never early.
func (c Correction) joined(next Correction) Correction {
	both := Correction{First: min(c.First, next.First), Before: next.Before, By: math.MinInt64}
	for _, epoch := range []uint64{c.First, c.Before, next.First} { // their sum changes only at these
		both.By = max(both.By, moved(c.at(epoch), next.at(epoch)))
	}
	return both
}

// at is how far it moves a time that was noted in an epoch.
func (c Correction) at(epoch uint64) int64 {
	if c.First <= epoch && epoch < c.Before {
		return c.By
	}
	return 0
}

// Corrected moves a time that was noted in an epoch by the steps since, so that a wait until it, or
// an age from it, keeps its length.
func (c *Clock) Corrected(at int64, epoch uint64) int64 {
	since := len(c.Corrections) // most times are from after the last step
	for since > 0 && epoch < c.Corrections[since-1].Before {
		since--
	}
	for _, correction := range c.Corrections[since:] {
		at = moved(at, correction.at(epoch))
	}
	if n := len(c.Outages); n == 0 || c.Outages[n-1].Before <= epoch {
		return at
	}
	next := slices.IndexFunc(c.Outages, func(o Outage) bool { return epoch < o.Before })
	return moved(at, c.Outages[next].moves())
}

// moved saturates.
func moved(at, by int64) int64 {
	return int64(time.Unix(0, at).Add(time.Duration(by)).Sub(time.Unix(0, 0)))
}

// Noted is a reading of the Body's time in an epoch.
type Noted struct {
	At    int64  `json:"at"`
	Epoch uint64 `json:"epoch"`
	// Run is set if the time lay ahead at an outage, as the end of a wait. It is the Clock's Since as of that end.
	Run uint64 `json:"-"`
}
