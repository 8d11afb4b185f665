package runner

import (
	"cmp"
	"slices"
)

// All of a unit's timers are in memory, and a host bounds their sum. They are counted after each turn and each page. Once they
// pass the bound, the units with the most are ousted: like cramped ones they wait, and the next plan takes them off this host.
// Until then the memory is still in use, so any other unit that adds a timer waits too. See journal/memory-account.md.

// timerMemory is about what a timer takes beyond its name, with its places in the map and the heap.
const timerMemory = 256

// timerRoom is a Runner's count of that memory.
type timerRoom struct {
	timersHold, timersMay int64
	// halted has all the units that wait for room, and ousted those of them that must go.
	halted []*unit
	ousted []Ousted
}

// Ousted is a component whose timers have no room, with the number and the bytes of those that it had here.
type Ousted struct {
	Component     int
	Timers, Bytes int64
}

// BytesOf estimates the memory of another number of its timers, whose names have at most so many bytes in all.
func (o Ousted) BytesOf(timers, names int64) int64 {
	return min(o.Bytes*timers/max(o.Timers, 1), timers*timerMemory+names)
}

// SetTimerRoom bounds the memory of all timers.
func (r *Runner) SetTimerRoom(bytes int64) {
	if r.timersMay = bytes; r.timersHold > bytes {
		r.oust()
		return
	}
	if len(r.halted) == 0 {
		return
	}
	for _, u := range r.halted {
		u.halted, u.isOusted = false, false
		r.wake(u)
	}
	r.halted, r.ousted = nil, nil
	r.reviewPaging()
}

// TimerBytes is the memory that they take, and complete is false while some have yet to be read.
func (r *Runner) TimerBytes() (bytes int64, complete bool) {
	return r.timersHold, !r.wantsPage && !r.awaitsPage
}

// Ousted lists the components that must go for the rest to fit.
func (r *Runner) Ousted() []Ousted { return r.ousted }

// countTimers follows whatever may have added or ended some.
func (u *unit) countTimers() {
	r, bytes := u.runner, int64(len(u.timers))*timerMemory+int64(u.timerBytes)
	grown := bytes - u.timersHeld
	if u.timersHeld, r.timersHold = bytes, r.timersHold+grown; grown > 0 && r.timersHold > r.timersMay {
		u.halt()
		r.oust()
	}
}

func (r *Runner) oust() {
	excess := r.timersHold - r.timersMay
	for _, o := range r.ousted {
		excess -= o.Bytes
	}
	if excess <= 0 {
		return
	}
	largest := slices.DeleteFunc(slices.Clone(r.units), func(u *unit) bool { return u == nil || u.timersHeld == 0 || u.isOusted })
	slices.SortStableFunc(largest, func(a, b *unit) int { return cmp.Compare(b.timersHeld, a.timersHeld) })
	for _, u := range largest {
		if excess <= 0 {
			break
		}
		u.halt()
		u.isOusted, excess, r.ousted = true, excess-u.timersHeld, append(r.ousted, Ousted{u.index, int64(len(u.timers)), u.timersHeld})
	}
	r.reviewPaging()
}

func (u *unit) halt() {
	if r := u.runner; !u.halted {
		u.disturb()
		u.halted, r.halted = true, append(r.halted, u)
		r.lull(u)
	}
}
