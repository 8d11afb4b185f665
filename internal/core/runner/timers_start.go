package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A Runner gets its timers in pages, so that no turn of either loop grows with their number. Only a
// component that lacks some waits. It takes no step meanwhile, so its saved timers stand still.

// paging is how a Runner follows its pages. The leader's own gets an answer within the turn, so it asks for one
// page at a time of the clock, which stands still during a turn.
type paging struct {
	wantsPage, awaitsPage bool
	pagedAt               int64
}

// readTimers takes the answer to askForPage, or the page of a start.
func (r *Runner) readTimers(in *wire.Reader) bool {
	read := r.readPage
	if r.awaitsPage && r.sought {
		read = r.readLookup
	}
	r.awaitsPage = false
	ok := read(in)
	r.tendTimers()
	r.reviewPaging()
	return ok
}

func (r *Runner) readPage(in *wire.Reader) bool {
	for in.More() {
		u, more := r.unit(in.Small()), in.Bool()
		if u == nil {
			return false
		}
		wanted, name, count := u.wantsPage(), "", in.Count()
		for range count {
			name = wire.View(in.Bytes())
			if stored := wire.NewReader(in.Bytes()); wanted {
				u.inheritTimer(name, &stored)
			}
		}
		if wanted && !more {
			u.endLoading()
		} else if wanted && count > 0 {
			u.loadFrom = name + "\x00"
		}
		u.countTimers()
	}
	return in.Err() == nil
}

func (u *unit) wantsPage() bool { return u != nil && u.loading && len(u.unsorted) == 0 }

func (u *unit) endLoading() {
	u.loading, u.lacksPages, u.loadFrom, u.hasRead = false, false, "", true
	u.begun = u.begun || !u.hasFirstCall()
	u.runner.wake(u)
}

func (r *Runner) reviewPaging() {
	r.wantsPage = len(r.seeking) > 0 && !r.awaitsPage ||
		slices.ContainsFunc(r.units, func(u *unit) bool { return u.maySort() || u.wantsPage() && !r.awaitsPage })
}

// askForPage ends a round.
func (r *Runner) askForPage() {
	if !r.wantsPage || r.pagedAt >= r.now {
		return
	}
	r.pagedAt = r.now
	defer r.reviewPaging()
	if c := slices.IndexFunc(r.units, (*unit).maySort); c >= 0 {
		r.units[c].sortTimers()
		r.units[c].countTimers()
		return
	}
	r.awaitsPage = true
	if r.sought = len(r.seeking) > 0 && (!r.sought || !slices.ContainsFunc(r.units, (*unit).wantsPage)); r.sought {
		r.lookUp()
		return
	}
	question := wire.AppendUints(nil, briefing.AboutTimers)
	for _, u := range r.units {
		if u.wantsPage() {
			question = wire.AppendBytes(wire.AppendUints(question, uint64(u.index)), u.loadFrom)
		}
	}
	r.Link.Ask(question)
}

// inheritTimer leaves one in the log that is not before the unit's edge.
func (u *unit) inheritTimer(name string, stored *wire.Reader) {
	read := timer{unit: u, name: name}
	if read.readSaved(stored); u.edge != nil {
		if read.adopt(read.asSaved()); compareTimers(&read, u.edge) >= 0 {
			u.left, u.leftBytes = u.left+1, u.leftBytes+len(name)
			return
		}
	}
	t := u.timer(name)
	t.stored, t.saved = true, read.saved
	u.placeTimer(t)
}

func (t *timer) readSaved(stored *wire.Reader) {
	t.stored, t.saved = true, saveTimer(stored.Int(), stored.Uint(), readLateness(stored))
}

// placeTimer sets a timer as an earlier epoch has saved it.
func (u *unit) placeTimer(t *timer) { u.pending.set(t, t.asSaved()) }

// asSaved works out that setting.
func (t *timer) asSaved() setting {
	var late record.Lateness
	if t.saved.late != nil {
		late = *t.saved.late
	}
	t.asked, t.inherited = t.saved.due, t.unit.corrected(t.saved.due, t.saved.epoch)
	if end, fromBefore := late.End(); fromBefore {
		t.inherited = t.unit.runner.Clock.Corrected(end.At, end.Epoch)
	}
	return setting{due: t.inherited, order: t.inherited, set: true, late: late}
}

// checkDue takes a step if the leader does not know the first timer, or expects it at quite another time, since others wait for that.
// Format 2 did not save it, and a step of the time can move the two apart.
func (u *unit) checkDue() {
	u.checksDue = false
	if len(u.pending) == 0 {
		return
	}
	first := u.pending[0]
	_, fromBefore := first.late.End()
	if first.order-int64(stall.StaleAfter) > u.savedDue || fromBefore && first.order+int64(stall.StaleAfter) < u.savedDue {
		u.touch()
	}
}
