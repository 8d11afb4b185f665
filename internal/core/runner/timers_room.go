package runner

import (
	"cmp"
	"container/heap"
	"slices"
)

// A host bounds the memory of all timers. Past that bound, the units with the most keep only their earlier ones, and leave the
// rest in the log. A call that names one of those is made again once the leader has given it, as for a key. When the first of
// them is due, the unit reads all its timers again, and keeps the earliest that fit. See journal/memory-account.md.

const (
	// timerMemory is about what a timer takes beyond its name, with its places in the map and the heap.
	timerMemory = 256
	// A unit keeps leastTimers in any case, and finds their middle from as many.
	leastTimers = 64
)

// timerRoom is a Runner's count of that memory.
type timerRoom struct {
	timersHold, timersMay int64
	// short has the units that are without some of their timers, or about to be.
	short []*unit
	// claimant is the last that has read them all for one call.
	claimant *unit
	ousted   []Ousted
}

// Ousted is a component that has a call for all its timers, which would take more Bytes than there is room for.
type Ousted struct {
	Component int
	Bytes     int64
}

// remainder is what a unit knows of the timers that it has left in the log.
type remainder struct {
	// edge, unless it is nil, stands among the pending timers for those. None is before it.
	edge *timer
	// left and leftBytes, which may be negative, bring the size of the unit's map to that of all its timers.
	left, leftBytes int
	// lacked names those that calls have missed.
	lacked []string
}

// chore is what a unit must do about its timers before it goes on. It first waits until the log has all that it has changed.
type chore uint8

const (
	noChore chore = iota
	shedsTimers
	rereadsTimers
	claimsTimers
)

// SetTimerRoom bounds the memory of all timers.
func (r *Runner) SetTimerRoom(bytes int64) {
	r.timersMay = bytes
	r.tendTimers()
}

// TimerBytes is the memory that they take.
func (r *Runner) TimerBytes() int64 { return r.timersHold }

// Ousted lists the components that cannot go on here.
func (r *Runner) Ousted() []Ousted { return r.ousted }

// AwaitsSaves reports whether a unit stands still until it hears that its steps are saved.
func (r *Runner) AwaitsSaves() bool {
	return slices.ContainsFunc(r.short, func(u *unit) bool { return u.chore != noChore && !r.hasSaved(u.composedAt) })
}

// countTimers follows whatever may have added or ended some.
func (u *unit) countTimers() {
	bytes := int64(len(u.timers))*timerMemory + int64(u.timerBytes)
	u.timersHeld, u.runner.timersHold = bytes, u.runner.timersHold+bytes-u.timersHeld
}

// allTimersNeed is the memory that the unit would take with none left out.
func (u *unit) allTimersNeed() int64 {
	return u.timersHeld + int64(u.left)*timerMemory + int64(u.leftBytes)
}

// known returns a timer that is set or has lately been, or nil. If only the log can tell, the call must be made again.
func (c *call) known(name string) *timer {
	u := c.unit
	t := u.timers[name]
	if t == nil && u.edge != nil {
		// A call that misses again may make a new name each time. What it does apart is carried out as it was.
		c.missed, u.long = true, u.long || u.readAhead && u.errand == nil
		u.lack(name)
	}
	if t == nil || t.void {
		return nil
	}
	return t
}

// take gives a unit a chore, unless it has a greater one.
func (u *unit) take(next chore) {
	r := u.runner
	if u.chore = max(u.chore, next); !slices.Contains(r.short, u) {
		r.short = append(r.short, u)
	}
	if u.disturb(); !u.mayRun() {
		r.lull(u)
	}
}

// tendTimers runs between rounds.
func (r *Runner) tendTimers() {
	if r.timersHold > r.timersMay {
		r.chooseToShed()
	}
	if r.ousted = nil; len(r.short) == 0 {
		return
	}
	for _, u := range r.short {
		need := u.allTimersNeed()
		if u.edge != nil && !u.loading && r.timersHold+need-u.timersHeld <= r.timersMay/2 {
			u.take(rereadsTimers)
		}
		switch {
		case u.chore == claimsTimers && need > r.timersMay:
			r.ousted = append(r.ousted, Ousted{u.index, need})
		case u.chore == noChore || !u.isAtRest():
		case u.chore == shedsTimers:
			u.shed()
		case u.chore == rereadsTimers:
			u.reread()
		case r.claimant == nil || r.claimant == u || !r.claimant.readAhead:
			u.reread()
			r.claimant, u.readAhead = u, true
		}
	}
	r.short = slices.DeleteFunc(r.short, func(u *unit) bool { return u.edge == nil && u.chore == noChore })
}

// chooseToShed picks the units with the most, each of which will give up about half.
func (r *Runner) chooseToShed() {
	excess := r.timersHold - r.timersMay
	var largest []*unit
	for _, u := range r.units {
		switch {
		case u == nil || len(u.timers) <= leastTimers || u.readAhead || u.chore == claimsTimers:
		case u.chore == noChore:
			largest = append(largest, u)
		default:
			excess -= u.timersHeld / 2
		}
	}
	slices.SortStableFunc(largest, func(a, b *unit) int { return cmp.Compare(b.timersHeld, a.timersHeld) })
	for ; excess > 0 && len(largest) > 0; largest = largest[1:] {
		largest[0].take(shedsTimers)
		excess -= largest[0].timersHeld / 2
	}
}

// isAtRest reports whether the log has the unit's timers as they are here, and nothing is reading them.
func (u *unit) isAtRest() bool {
	return !u.inStep && u.stops == 0 && u.runner.hasSaved(u.composedAt) &&
		u.errand == nil && !u.away && !u.seeking && u.forerunner == nil && len(u.unsorted) == 0
}

// shed keeps the earlier half of the timers.
func (u *unit) shed() {
	if len(u.pending) > leastTimers {
		sample := make([]*timer, leastTimers)
		for i := range sample {
			sample[i] = u.pending[i*len(u.pending)/leastTimers]
		}
		slices.SortFunc(sample, compareTimers)
		if middle := sample[leastTimers/2]; u.edge == nil || compareTimers(middle, u.edge) < 0 {
			u.edge = &timer{unit: u, name: middle.name, setting: middle.setting, firesAt: middle.firesAt}
		}
	}
	if u.chore = noChore; u.edge != nil {
		u.keepOnly(slices.DeleteFunc(u.pending, func(t *timer) bool { return compareTimers(t, u.edge) >= 0 }))
		heap.Push(&u.pending, u.edge)
	}
	u.runner.wake(u)
}

// keepOnly takes new memory for some of the timers, since a map gives none back.
func (u *unit) keepOnly(kept []*timer) {
	u.left, u.leftBytes = u.left+len(u.timers)-len(kept), u.leftBytes+u.timerBytes
	u.timers, u.timerBytes, u.pending = make(map[string]*timer, len(kept)), 0, slices.Clone(kept)
	for i, t := range kept {
		u.timers[t.name], u.timerBytes, t.slot = t, u.timerBytes+len(t.name), i+1
	}
	heap.Init(&u.pending)
	u.leftBytes, u.rewrites, u.fixedParts = u.leftBytes-u.timerBytes, nil, u.parts
	u.countTimers()
}

// reread has the unit read its timers as it did at the start. Its next step says which is first, since the edge may have been too early.
func (u *unit) reread() {
	u.keepOnly(nil)
	u.remainder, u.chore, u.hasRead = remainder{}, noChore, true
	u.loading, u.lacksPages, u.checksDue, u.savedDue = true, true, true, 0
	u.runner.reviewPaging()
}
