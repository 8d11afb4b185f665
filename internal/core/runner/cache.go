package runner

import (
	"github.com/hearthnet/bodyline/internal/core/keytable"
)

// A sweep gives up once it has met this many cells that must stay.
const maxPinnedLooks = 256

// cache bounds the tables of all units together.
type cache struct {
	bytes int
	// The next sweep starts at this cell of this unit.
	unit    int
	cell    int32
	missing keytable.Missing
}

// fetch asks for the keys and timers that a call has missed, if any.
func (u *unit) fetch() {
	r := u.runner
	if len(r.cache.missing.Keys) > 0 {
		u.fetching, u.askedIn = true, uint32(r.rounds)
		r.lull(u)
		r.Link.Fetch(u.index, r.cache.missing.Keys)
	}
	r.cache.missing = keytable.Missing{}
	u.seek()
}

// Fetched answers Link.Fetch with some or all of the keys and their stored forms.
func (r *Runner) Fetched(c int, keys, stored [][]byte) {
	if c >= len(r.units) || r.units[c] == nil || !r.units[c].fetching {
		return
	}
	u := r.units[c]
	for i, key := range keys {
		if u.Lookup(string(key)) == keytable.NoCell {
			u.remember(string(key), stored[i])
		}
	}
	u.fetching = false
	r.wake(u)
}

// pinned reports whether a cell is unsaved, or may be needed by a call that is leaving or waits for one more key.
func (u *unit) pinned(c *keytable.Cell) bool {
	r := u.runner
	return c.Step > r.savedSteps || c.Shipment > r.savedShipments || u.stops > 0 || u.gathered > 0 || (u.fetching || u.away) && c.Seen == u.askedIn ||
		u.whole && u.dropped > r.savedSteps
}

// evict drops saved cells that were not used since the last sweep passed them.
func (r *Runner) evict() {
	cache, pinned := &r.cache, 0
	for looks := len(r.units); looks > 0 && cache.bytes > r.CacheBytes; looks-- {
		if u := r.units[cache.unit]; u != nil && (!u.away || u.errand == nil) {
			for ; cache.cell < u.Cells; cache.cell++ {
				if cache.bytes <= r.CacheBytes || pinned >= maxPinnedLooks {
					return
				}
				if c := u.Cell(cache.cell); c.Live && u.pinned(c) {
					pinned, c.Used = pinned+1, false
				} else if c.Live && !c.Used {
					u.evict(cache.cell)
				} else {
					c.Used = false
				}
			}
			if len(u.Free) > maxPinnedLooks && len(u.Free) > 2*u.Size() {
				u.Table = u.Tightened()
			}
		}
		cache.unit, cache.cell = (cache.unit+1)%len(r.units), 0
	}
}

func (u *unit) evict(id int32) {
	r, c := u.runner, u.Cell(id)
	if c.Step > 0 || u.whole && u.dropped > 0 {
		r.readFloor = max(r.readFloor, r.savedIndex)
	}
	if u.whole = u.whole && c.Holds == keytable.Absent; c.Holds == keytable.Stale {
		delete(u.stale, u.Key(id))
	}
	u.forget(id)
}

func (u *unit) forget(id int32) {
	u.runner.cache.bytes -= u.weight(u.Cell(id))
	u.Remove(id)
}
