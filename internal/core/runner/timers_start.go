package runner

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A Runner gets its timers in pages, so that no turn of either loop grows with their number. Only a
// component that lacks some waits. It takes no step meanwhile, so its saved timers stand still.

const (
	// A page takes some milliseconds to read. The first comes with the start, and is smaller.
	pageBytes, firstPageBytes = 512 << 10, 128 << 10
	// Each timer counts for pagedTimerBytes, besides its name.
	pagedTimerBytes = 32
)

// appendTimers answers a list of components, each with the name to go on from. Those with few timers go first.
func appendTimers(dst []byte, saved *ledger.Ledger, wanted *wire.Reader, room int) (answer []byte, ok bool) {
	type place struct {
		c    int
		from []byte
	}
	var places []place
	for wanted.More() {
		if places = append(places, place{wanted.Small(), wanted.Bytes()}); places[len(places)-1].c >= len(saved.Accounts) {
			return nil, false
		}
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(saved.Accounts[a.c].Timers, saved.Accounts[b.c].Timers) })
	for ; len(places) > 0 && room > 0; places = places[1:] {
		timers, more := saved.TimersFrom(places[0].c, places[0].from, 1+room/pagedTimerBytes, room)
		dst = appendPairs(wire.AppendBool(wire.AppendUints(dst, uint64(places[0].c)), more), timers)
		for _, t := range timers {
			room -= pagedTimerBytes + len(t.Key)
		}
	}
	return dst, wanted.Err() == nil
}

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
	question := wire.AppendUints(nil, aboutTimers)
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
	t, saved, epoch, late := u.timer(name), stored.Int(), stored.Uint(), int64(0)
	if stored.More() {
		late = stored.Int()
	}
	t.stored, t.asked, t.inherited, u.lastLoaded = true, saved, u.corrected(saved, epoch), t
	u.pending.set(t, setting{due: t.inherited, order: t.inherited, set: true, late: late})
}

// checkDue takes a step if the leader does not know the first timer, or expects it much too soon, since others wait for that.
// Format 2 did not save it, and a step of the time can move the two apart.
func (u *unit) checkDue() {
	if u.checksDue = false; len(u.pending) > 0 && u.pending[0].order-int64(staleAfter) > u.savedDue {
		u.touch()
	}
}
