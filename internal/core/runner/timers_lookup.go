package runner

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A unit that has left timers in the log looks up those that its calls name. Such questions take turns with those for pages.

// seekers follows the lookups of a Runner's units.
type seekers struct {
	// seeking has the units that wait for one, oldest first. sought is set if the last question was for one.
	seeking []*unit
	sought  bool
}

// lack notes the name of a timer for the next lookup.
func (u *unit) lack(name string) {
	if n := len(u.lacked); n < timersAhead && (n == 0 || u.lacked[n-1] != name) {
		u.lacked = append(u.lacked, strings.Clone(name))
	}
}

// seek has the unit wait for the timers that its calls have missed, if any.
func (u *unit) seek() {
	if r := u.runner; len(u.lacked) > 0 && !u.seeking {
		u.seeking, r.seeking = true, append(r.seeking, u)
		r.lull(u)
		r.reviewPaging()
	}
}

// lookUp asks for the timers of the first unit that waits.
func (r *Runner) lookUp() {
	u := r.seeking[0]
	slices.Sort(u.lacked)
	r.Link.Ask(briefing.AskForTimers(u.index, u.lacked))
}

// readLookup takes the answer, which has a page for each of the first few names. That begins with its timer, if there is one.
// A leader of an earlier release gives whole pages, and those settle all the names that they span.
func (r *Runner) readLookup(in *wire.Reader) bool {
	u := r.seeking[0]
	for first := 0; first < len(u.lacked) && in.More(); first++ {
		c, more := in.Small(), in.Bool()
		if c != u.index {
			return false
		}
		names := u.lacked[first:]
		for range in.Count() {
			name, stored := wire.View(in.Bytes()), in.Bytes()
			for ; len(names) > 0 && names[0] < name; names = names[1:] {
				u.recall(names[0], nil)
			}
			if len(names) > 0 && names[0] == name {
				u.recall(name, stored)
			}
		}
		if u.recall(u.lacked[first], nil); !more {
			for _, name := range names {
				u.recall(name, nil)
			}
		}
	}
	r.seeking, u.seeking, u.lacked, u.readAhead = slices.Delete(r.seeking, 0, 1), false, nil, true
	u.countTimers()
	r.wake(u)
	return in.Err() == nil
}

// recall brings a timer back from the log, or notes that there is none, unless the unit knows already.
func (u *unit) recall(name string, stored []byte) {
	if u.timers[name] != nil {
		return
	}
	t := u.timer(name)
	if stored == nil {
		u.tidyTimer(t)
		return
	}
	u.left, u.leftBytes = u.left-1, u.leftBytes-len(name)
	t.readSaved(new(wire.NewReader(stored)))
	u.placeTimer(t)
}
