package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// edges follows sources and effects, whose values are known by number alone.
type edges struct {
	tenures map[tenureKey]*tenure
	effects map[string]*effect
}

type tenureKey struct {
	source string
	id     uint64
}

type tenure struct {
	taken, lastArrived uint64
	arrived, lost      numbers
}

type effect struct {
	handed              uint64
	done, doubt, denied numbers
}

func newEdges() edges {
	return edges{tenures: map[tenureKey]*tenure{}, effects: map[string]*effect{}}
}

func entry[K comparable, V any](entries map[K]*V, key K) *V {
	if entries[key] == nil {
		entries[key] = new(V)
	}
	return entries[key]
}

// ReadingTaken records that a source took its nth reading, from 1, during one stay on a host.
func (c *Checker) ReadingTaken(source string, stay, n uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t := entry(c.edges.tenures, tenureKey{source, stay})
	t.taken = max(t.taken, n)
}

// ReadingArrived records that an output which gets all of a source's readings delivered this one.
func (c *Checker) ReadingArrived(source string, stay, n uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.Readings++
	t := entry(c.edges.tenures, tenureKey{source, stay})
	if n <= t.lastArrived {
		c.violate(Repeated, "reading %d of %s, tenure %d, arrived after reading %d", n, source, stay, t.lastArrived)
	}
	t.lastArrived = n
	t.arrived.add(n, n)
}

// ReadingsLost records the Body's report that these readings were lost. If it knows only where
// the loss began, last is math.MaxUint64.
func (c *Checker) ReadingsLost(source string, stay, first, last uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry(c.edges.tenures, tenureKey{source, stay}).lost.add(first, last)
}

// EffectHanded records that an effect has been given its values up to number seq.
func (c *Checker) EffectHanded(name string, seq uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e := entry(c.edges.effects, name)
	e.handed = max(e.handed, seq)
}

// EffectDone records that a device saw an effect act on its value number seq.
func (c *Checker) EffectDone(name string, seq uint64, repeatable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.Effects++
	e := entry(c.edges.effects, name)
	if !repeatable && e.done.has(seq) {
		c.violate(EffectTwice, "%s acted twice on number %d", name, seq)
	}
	e.handed = max(e.handed, seq)
	e.done.add(seq, seq)
}

// EffectInDoubt records the Body's report that it cannot confirm an action. With notDone, the
// report adds that the action never happened.
func (c *Checker) EffectInDoubt(name string, seq uint64, notDone bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e := entry(c.edges.effects, name)
	if e.doubt.add(seq, seq); notDone {
		e.denied.add(seq, seq)
	}
}

func (c *Checker) finishEdges() {
	byStay := func(a, b tenureKey) int { return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.id, b.id)) }
	for _, key := range slices.SortedFunc(maps.Keys(c.edges.tenures), byStay) {
		t := c.edges.tenures[key]
		if n, ok := t.arrived.common(t.lost); ok {
			c.violate(Phantom, "reading %d of %s, tenure %d, was reported lost but arrived", n, key.source, key.id)
		}
		if n, ok := inNeither(t.arrived, t.lost, max(t.taken, t.lastArrived)); ok {
			c.violate(ReadingLost, "reading %d of %s, tenure %d, neither arrived nor was reported lost", n, key.source, key.id)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.edges.effects)) {
		e := c.edges.effects[name]
		if seq, ok := e.done.common(e.denied); ok {
			c.violate(Phantom, "%s acted on number %d, which was reported not done", name, seq)
		}
		if seq, ok := inNeither(e.done, e.doubt, e.handed); ok {
			c.violate(EffectLost, "number %d of %s was neither done nor reported in doubt", seq, name)
		}
	}
}

// numbers is a set of positive numbers, as sorted runs that do not touch.
type numbers []run

type run struct{ first, last uint64 }

// from returns the position of the first run that ends at n or later.
func (s numbers) from(n uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].last >= n })
}

func (s numbers) has(n uint64) bool {
	i := s.from(n)
	return i < len(s) && s[i].first <= n
}

func (s *numbers) add(first, last uint64) {
	if first = max(first, 1); last < first {
		return
	}
	start := s.from(first - 1)
	end := start
	for ; end < len(*s) && (*s)[end].first-1 <= last; end++ {
		first, last = min(first, (*s)[end].first), max(last, (*s)[end].last)
	}
	*s = slices.Replace(*s, start, end, run{first, last})
}

// common returns the first number that is in both sets.
func (s numbers) common(other numbers) (uint64, bool) {
	for _, r := range s {
		if i := other.from(r.first); i < len(other) && other[i].first <= r.last {
			return max(r.first, other[i].first), true
		}
	}
	return 0, false
}

// inNeither returns the first number up to limit that is in neither set.
func inNeither(a, b numbers, limit uint64) (uint64, bool) {
	both := slices.Clone(a)
	for _, r := range b {
		both.add(r.first, r.last)
	}
	covered := uint64(0)
	if both.has(1) {
		covered = both[0].last
	}
	return covered + 1, covered < limit
}
