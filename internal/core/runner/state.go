package runner

const (
	// A sweep gives up once it has met this many cells that must stay.
	maxPinnedLooks = 256
	// fetchBytes bounds the keys that are asked for in one trip.
	fetchBytes = 1 << 20
)

// cache holds every cell, in the order in which they are considered for eviction.
type cache struct {
	cells   []*cell
	bytes   int
	missing missing
}

// missing is the keys of the next fetch, in the order in which calls wanted them.
type missing struct {
	keys  []string
	has   map[string]bool
	bytes int
}

func (m *missing) add(key string) {
	if m.has == nil {
		m.has = map[string]bool{}
	}
	if !m.has[key] && m.bytes+len(key) < fetchBytes {
		m.keys, m.has[key], m.bytes = append(m.keys, key), true, m.bytes+len(key)+1
	}
}

// find brings a key into memory, or notes it as missing and returns nil.
func (u *unit) find(key string) *cell {
	r := u.runner
	if c := u.cells[key]; c != nil {
		c.used, c.seen = true, r.rounds
		return c
	}
	if u.whole {
		return u.remember(key, nil)
	}
	r.work += readSteps
	if stored, ok := r.Link.Read(u.index, key, r.readFloor); ok {
		return u.remember(key, stored)
	}
	r.cache.missing.add(key)
	return nil
}

// remember caches a key's stored form, which is empty if the key is absent.
func (u *unit) remember(key string, stored []byte) *cell {
	c := newCell(u, key)
	if len(stored) > 0 && u.instance.State != nil {
		c.hold(stored)
		c.stored = int32(len(key) + len(stored))
	}
	if u.cells == nil {
		u.cells = map[string]*cell{}
	}
	u.cells[c.key] = c
	u.runner.cache.cells = append(u.runner.cache.cells, c)
	u.runner.cache.bytes += c.weight()
	return c
}

// fetch asks for the keys that a call has missed, if any.
func (u *unit) fetch() {
	r := u.runner
	if len(r.cache.missing.keys) > 0 {
		u.fetching, u.askedIn = true, r.rounds
		r.lull(u)
		r.Link.Fetch(u.index, r.cache.missing.keys)
	}
	r.cache.missing = missing{}
}

// Fetched answers Link.Fetch with some or all of the keys and their stored forms.
func (r *Runner) Fetched(c int, keys, stored [][]byte) {
	if c >= len(r.units) || r.units[c] == nil || !r.units[c].fetching {
		return
	}
	u := r.units[c]
	for i, key := range keys {
		if u.cells[string(key)] == nil {
			u.remember(string(key), stored[i])
		}
	}
	u.fetching = false
	u.unpark()
	r.wake(u)
}

// pinned reports whether a cell is unsaved, or may be needed by a call that is apart or waits for one more key.
func (c *cell) pinned() bool {
	u := c.unit
	return c.step > u.runner.savedSteps || c.shipments > 0 || u.stops > 0 || (u.fetching || u.away) && c.seen == u.askedIn ||
		u.away && u.errand != nil
}

// evict drops saved cells that were not used since the last sweep passed them.
func (r *Runner) evict() {
	cache := &r.cache
	for looks, pinned := len(cache.cells), 0; looks > 0 && pinned < maxPinnedLooks && cache.bytes > r.CacheBytes; looks-- {
		c := cache.cells[0]
		cache.cells[0], cache.cells = nil, cache.cells[1:]
		if c.pinned() {
			pinned++
		}
		if c.used || c.pinned() {
			c.used = false
			cache.cells = append(cache.cells, c)
			continue
		}
		delete(c.unit.cells, c.key)
		cache.bytes -= c.weight()
		c.unit.whole = c.unit.whole && !c.present
		if c.step > 0 {
			r.readFloor = max(r.readFloor, r.savedIndex)
		}
	}
}
