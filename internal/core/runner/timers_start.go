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

// readTimers takes a page.
func (r *Runner) readTimers(in *wire.Reader) bool {
	for in.More() {
		u, more := r.unit(in.Small()), in.Bool()
		if u == nil {
			return false
		}
		wanted := u.wantsPage()
		for range in.Count() {
			name, stored := wire.View(in.Bytes()), wire.NewReader(in.Bytes())
			if wanted {
				u.inheritTimer(name, &stored)
			}
		}
		if wanted && !more {
			u.endLoading()
		}
		u.countTimers()
	}
	r.awaitsPage = false
	r.reviewPaging()
	return in.Err() == nil
}

func (u *unit) wantsPage() bool { return u != nil && u.loading && len(u.unsorted) == 0 && !u.halted }

func (u *unit) endLoading() {
	u.loading, u.lacksPages, u.lastLoaded = false, false, nil
	u.begun = u.begun || !u.hasFirstCall()
	u.runner.wake(u)
}

func (r *Runner) reviewPaging() {
	r.wantsPage = slices.ContainsFunc(r.units, func(u *unit) bool { return u.maySort() || u.wantsPage() && !r.awaitsPage })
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
	question := wire.AppendUints(nil, briefing.AboutTimers)
	for _, u := range r.units {
		if !u.wantsPage() {
			continue
		}
		var from string
		if u.lastLoaded != nil {
			from = u.lastLoaded.name + "\x00"
		}
		question = wire.AppendBytes(wire.AppendUints(question, uint64(u.index)), from)
	}
	r.awaitsPage = true
	r.Link.Ask(question)
}

func (u *unit) inheritTimer(name string, stored *wire.Reader) {
	t := u.timer(name)
	t.stored, t.saved, u.lastLoaded = true, saveTimer(stored.Int(), stored.Uint(), readLateness(stored)), t
	u.placeTimer(t)
}

// placeTimer sets a timer as an earlier epoch has saved it.
func (u *unit) placeTimer(t *timer) {
	var late record.Lateness
	if t.saved.late != nil {
		late = *t.saved.late
	}
	t.asked, t.inherited = t.saved.due, u.corrected(t.saved.due, t.saved.epoch)
	if end, fromBefore := late.End(); fromBefore {
		t.inherited = u.runner.Clock.Corrected(end.At, end.Epoch)
	}
	u.pending.set(t, setting{due: t.inherited, order: t.inherited, set: true, late: late})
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
