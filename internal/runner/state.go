package runner

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/component"
)

const (
	// cellOverhead is about what a cached key costs beyond its stored bytes.
	cellOverhead = 192
	// A sweep gives up once it has met this many cells that must stay.
	maxPinnedLooks = 256
	// fetchBytes bounds the keys that are asked for in one trip.
	fetchBytes = 1 << 20
)

// cell is one cached key of a component's state. It may record that the key is absent.
type cell struct {
	unit    *unit
	key     string
	value   component.Value
	present bool
	// stored is the key's share of the component's bytes as of the last step.
	stored int
	// The cell stays in memory until the step that last wrote it is saved.
	step uint64
	// seen is the last round in which a call used the cell.
	seen  uint64
	dirty bool
	used  bool
}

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

// recall brings a key into memory, or notes it as missing and returns nil.
func (u *unit) recall(key string) *cell {
	r := u.runner
	if u.whole {
		return u.remember(key, nil)
	}
	if stored, ok := r.Link.Read(u.index, key, r.readFloor); ok {
		return u.remember(key, stored)
	}
	r.cache.missing.add(key)
	return nil
}

// remember caches a key's stored form, which is empty if the key is absent.
func (u *unit) remember(key string, stored []byte) *cell {
	c := &cell{unit: u, key: strings.Clone(key), used: true, seen: u.runner.rounds}
	if len(stored) > 0 && u.instance.State != nil {
		c.value, c.present, c.stored = u.decodeState(stored), true, len(key)+len(stored)
	}
	if u.cells == nil {
		u.cells = map[string]*cell{}
	}
	u.cells[c.key] = c
	u.runner.cache.cells = append(u.runner.cache.cells, c)
	u.runner.cache.bytes += c.weight()
	return c
}

func (c *cell) weight() int { return cellOverhead + max(c.stored, len(c.key)) }

// appendState gives a value's stored form, whose first byte keeps it from being empty.
func (u *unit) appendState(dst []byte, v component.Value) []byte {
	return u.instance.State.Append(append(dst, 1), v)
}

func (u *unit) decodeState(stored []byte) component.Value {
	if u.aliases {
		stored = bytes.Clone(stored)
	}
	v, err := u.instance.State.Decode(stored[1:])
	if err != nil {
		// Going on as if the key were absent would give wrong answers.
		panic(fmt.Sprintf("the saved state of %s does not have its type: %v", u.runner.graph.Components[u.index].Name, err))
	}
	return v
}

// fetch asks for the keys that a call has missed, unless the call was undone for its bulk.
func (u *unit) fetch() {
	r := u.runner
	if u.stops > 0 {
		return
	}
	u.fetching, u.fetchedIn = true, r.rounds
	r.Link.Fetch(u.index, r.cache.missing.keys)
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

// pinned reports whether a cell is unsaved, or may be needed by a call that waits for one more key.
func (c *cell) pinned() bool {
	u := c.unit
	return c.step > u.runner.savedSteps || u.stops > 0 || u.fetching && c.seen == u.fetchedIn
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
