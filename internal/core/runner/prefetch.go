package runner

import (
	"math"

	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
)

// With many Bodies on a host, a wave of a few values for each path spends its time waiting for memory.
// So what it will need is fetched together. See journal/waves.md.

const (
	// needsDepth windows are followed from a feed.
	needsDepth = 3
	// A table of up to warmCells stays in the cache for a wave. It is read whole for one that has a value for every sweptCells.
	warmCells, sweptCells = 4096, 6
)

func (w *window) listNeeds(l *prefetch.List, depth int) {
	if depth > needsDepth || l.Full() {
		return
	}
	prefetch.Add(l, w)
	prefetch.AddSlice(l, w.chunks)
	prefetch.AddSlice(l, w.readers)
	prefetch.AddSlice(l, w.runs)
	for _, in := range w.readers {
		if u := in.unit; !l.Full() && (u.chain == nil || u.head) {
			prefetch.Add(l, in)
			prefetch.AddSlice(l, in.branches)
			u.listNeeds(l, depth)
		}
	}
}

func (u *unit) listNeeds(l *prefetch.List, depth int) {
	prefetch.Add(l, &u.turnState)
	prefetch.Add(l, &u.inlets)
	prefetch.Add(l, &u.index)
	prefetch.AddSlice(l, u.waiting)
	if u.chain != nil && u.chain.code != nil {
		u.chain.listNeeds(l, depth)
		return
	}
	u.listState(l)
	prefetch.Add(l, u.instance)
	prefetch.AddSlice(l, u.outlets)
	for _, w := range u.outlets {
		w.listNeeds(l, depth+1)
	}
}

func (u *unit) listState(l *prefetch.List) {
	prefetch.Add(l, &u.changes)
	prefetch.Add(l, &u.state)
	prefetch.AddSlice(l, u.dirtyCells)
	prefetch.AddSlice(l, u.Shape.Layout)
}

func (c *chain) listNeeds(l *prefetch.List, depth int) {
	code := c.code
	prefetch.Add(l, c)
	prefetch.Add(l, code)
	code.ListNeeds(l)
	prefetch.AddSlice(l, code.layout)
	prefetch.AddSlice(l, code.sites)
	prefetch.AddSlice(l, code.links)
	prefetch.AddSlice(l, code.loads)
	for _, site := range code.sites {
		prefetch.AddSlice(l, site.writes)
		prefetch.AddSlice(l, site.stores)
		for _, store := range site.stores {
			prefetch.AddSlice(l, store.layout)
		}
	}
	for _, load := range code.loads {
		prefetch.Add(l, &load.unit.turnState)
		prefetch.AddSlice(l, load.layout)
		load.unit.listState(l)
	}
	for _, link := range code.links {
		if prefetch.AddSlice(l, link.layout); link.way == waits {
			link.window.listNeeds(l, depth+1)
		}
	}
}

// fetchKeys looks ahead at up to count values, for the keys that are fields of them.
func (w *wave) fetchKeys(count uint64) {
	var hashes [keytable.KeysAhead]uint32
	field, found := -1, 0
	w.fetched = math.MaxInt
	for i := range w.loads {
		l := &w.loads[i]
		if cells := uint64(l.unit.Cells); cells <= min(warmCells, sweptCells*(count+uint64(w.done))) {
			if w.done == 0 {
				l.unit.FetchAll()
			}
			continue
		} else if l.field < 0 {
			continue
		}
		if w.fetched = w.done + int(min(count, keytable.KeysAhead)); l.field != field {
			field, found = l.field, 0
			for ahead := w.from; uint64(found) < min(count, keytable.KeysAhead); found++ {
				row, _ := ahead.peek()
				hashes[found] = keytable.HashOf(w.layout.Text(field, row))
				ahead.skip()
			}
		}
		l.unit.FetchCells(hashes[:found])
	}
}
