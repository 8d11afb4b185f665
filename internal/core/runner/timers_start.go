package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A Runner gets its timers in pages, so that no turn of either loop grows with their number. Only a
// component that lacks some waits. It takes no step meanwhile, so its saved timers stand still.

// paging is how a Runner follows its pages. The leader's own gets an answer within the turn, so it asks for one
// page at a time of the clock, which stands still during a turn.
type paging struct {
	wantsPage bool
	pagedAt   int64
}

// readTimers takes a page.
func (r *Runner) readTimers(in *wire.Reader) bool {
	for in.More() {
		u, more := r.unit(in.Small()), in.Bool()
		if u == nil {
			return false
		}
		for range in.Count() {
			name, stored := wire.View(in.Bytes()), wire.NewReader(in.Bytes())
			if u.loading {
				u.inheritTimer(name, &stored)
			}
		}
		if u.loading && !more {
			u.loading, u.lastLoaded = false, nil
			u.begun = u.begun || !u.hasFirstCall()
			r.wake(u)
		}
	}
	r.wantsPage = slices.ContainsFunc(r.units, func(u *unit) bool { return u != nil && u.loading })
	return in.Err() == nil
}

// askForPage ends a round.
func (r *Runner) askForPage() {
	if !r.wantsPage || r.pagedAt >= r.now {
		return
	}
	r.wantsPage, r.pagedAt = false, r.now
	question := wire.AppendUints(nil, briefing.AboutTimers)
	for _, u := range r.units {
		if u == nil || !u.loading {
			continue
		}
		var from string
		if u.lastLoaded != nil {
			from = u.lastLoaded.name + "\x00"
		}
		question = wire.AppendBytes(wire.AppendUints(question, uint64(u.index)), from)
	}
	r.Link.Ask(question)
}

func (u *unit) inheritTimer(name string, stored *wire.Reader) {
	t, saved, epoch, late := u.timer(name), stored.Int(), stored.Uint(), readLateness(stored)
	t.stored, t.asked, t.inherited, u.lastLoaded = true, saved, u.corrected(saved, epoch), t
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
