package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// A unit with more timers than a start holds leaves them to the next on its host, with as many pages as it has read. That one undoes
// what the log lacks, and then puts them in order again, a page in each round, just as if the leader had sent them.

// savedTimer is a timer as the log has it. late is nil if that is zero.
type savedTimer struct {
	due   int64
	epoch uint64
	late  *record.Lateness
}

func saveTimer(due int64, epoch uint64, late record.Lateness) savedTimer {
	if late == (record.Lateness{}) {
		return savedTimer{due: due, epoch: epoch}
	}
	return savedTimer{due, epoch, new(late)}
}

// timerEstate is what a unit keeps so that its timers can be handed on.
type timerEstate struct {
	// rewrites undo the parts after the first fixedParts.
	rewrites   []rewrite
	fixedParts int64
	// unsorted holds those of an earlier unit that have yet to find their places. They are the last ones unless it lacksPages.
	unsorted   []*timer
	lacksPages bool
}

// rewrite is what a part has changed in the log's timers.
type rewrite struct {
	part int64
	progress
	former []formerTimer
}

type formerTimer struct {
	timer  *timer
	saved  savedTimer
	stored bool
}

func (u *unit) hasManyTimers() bool { return len(u.timers) >= briefing.TimersInStart }

// noteRewrite comes before the unit's dirty timers join its newest part.
func (u *unit) noteRewrite() {
	if !u.hasManyTimers() {
		u.rewrites, u.fixedParts = nil, u.parts
		return
	}
	for len(u.rewrites) > 0 && u.runner.hasSaved(u.rewrites[0].progress) {
		u.fixedParts, u.rewrites[0] = u.rewrites[0].part, rewrite{}
		u.rewrites = u.rewrites[1:]
	}
	former := make([]formerTimer, len(u.dirtyTimers))
	for i, t := range u.dirtyTimers {
		former[i] = formerTimer{t, t.saved, t.stored}
	}
	u.rewrites = append(u.rewrites, rewrite{u.parts, u.composedAt, former})
}

// takeOverTimers does so if the log has some of the old unit's parts, and no others. With alone, no other Runner can have made any.
func (u *unit) takeOverTimers(old *unit, alone bool) {
	parts := int64(u.version - old.version)
	known := len(old.turns) == 0 && (parts == 0 || parts == old.parts && old.runner.hasSaved(old.composedAt))
	if !u.loading || !old.hasManyTimers() || old.edge != nil || old.parts < 0 || parts < old.fixedParts || parts > old.parts || !alone && !known {
		return
	}
	if u.forerunner == nil {
		old.abandon()
	}
	u.timers, u.timerBytes, u.loadFrom, u.lacksPages = old.timers, old.timerBytes, old.loadFrom, old.lacksPages
	u.unsorted = slices.Concat([]*timer(old.pending), old.unsorted)
	for _, rewrite := range slices.Backward(old.rewrites) {
		if rewrite.part <= parts {
			break
		}
		for _, former := range rewrite.former {
			former.timer.saved, former.timer.stored = former.saved, former.stored
			u.unsorted = append(u.unsorted, former.timer)
		}
	}
}

// maySort reports whether the unit has timers to sort, which no call is reading.
func (u *unit) maySort() bool { return u != nil && len(u.unsorted) > 0 && u.forerunner == nil }

// sortTimers gives a page of them their places.
func (u *unit) sortTimers() {
	page := u.unsorted[:min(len(u.unsorted), briefing.TimersInPage)]
	for _, t := range page {
		if t.unit != u {
			t.unit, t.slot = u, 0
		}
		if !t.stored {
			t.setting = setting{}
			u.tidyTimer(t)
			continue
		}
		if !t.set { // A part that is lost has ended it, and may have set another of that name.
			if u.timers[t.name] == nil {
				u.timerBytes += len(t.name)
			}
			u.timers[t.name] = t
		}
		u.placeTimer(t)
	}
	if u.unsorted = u.unsorted[len(page):]; len(u.unsorted) > 0 {
		return
	}
	if u.unsorted = nil; !u.lacksPages {
		u.endLoading()
	}
}
