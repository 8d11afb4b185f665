package shape

import (
	"iter"
	"math/big"
	"slices"
)

// A join of several sources may let one overtake another, and those behind it then keep to the order that it chose.
// That fails if the join is bypassed: a path of one of its sources goes round it, and meets one that comes out of it.
// See journal/bugs/join-and-bypass-swap.md.

// Bypass says what a component must do so that the paths of each source keep their order further on.
type Bypass struct {
	// Bypassed is set for such a join, and for a gate that a path goes round.
	Bypassed bool
	// Strict is set for a bypassed join at which the values of all sources keep their order.
	Strict bool
	// Open is set for a bypassed join at which the values of Loose inputs may overtake, if they say so.
	Open bool
	// Mixed is set for an Open join and all behind it. The origins of one stream may go back there.
	Mixed bool
	// Tied is set if the paths of one of its sources meet further on.
	Tied bool
	// Awaited is set for a Strict join that waits for what is stuck, and for all in front of it.
	Awaited bool
	// Exposed is set in front of a bypassed join that keeps its inputs in order, for what is Tied. A value that it let
	// others pass would fall behind on that path only.
	Exposed bool
	// Timed is set for a component that may have timers, and for all in front of one.
	Timed bool
	// Reenters is set for an input that leads to no timers, and to nothing at which all sources wait. No join need wait while that
	// has no host, since its values can take a later turn on all their paths at once.
	Reenters bool
	// Inputs is nil unless it is Mixed. It has the links, and then the inbox.
	Inputs []Freedom
	// Carries is set if nothing depends on the order in which it emits but its one reader: it has no state, and no other.
	Carries bool
	// Unties is nil unless it is Open and Carries. It marks the links whose values may pass the Bound ones' on a later connection.
	Unties []bool
}

// Freedom says where the sources of an input have paths that meet.
type Freedom uint8

// Those of a Bound input meet further on, those of a Loose one at most at its reader, and those of a Lone one not even there.
const (
	Bound Freedom = iota
	Loose
	Lone
)

// Bypasses returns those of a program's components.
func Bypasses(components []Component) []Bypass {
	return bypassesOf(withBroker(components))[:len(components)]
}

func bypassesOf(components []Component) []Bypass {
	found, ways := make([]Bypass, len(components)), traceWays(components)
	bypassed, judged := ways.bypassed(), Judged(components)
	beforeStrict, beforeWait, funnels := make([]bool, len(components)), make([]bool, len(components)), Funnels(components)
	for c := range slices.Backward(found) {
		b := &found[c]
		if b.Tied, b.Bypassed = overlap(&ways.sources[c], &ways.tied[c]), bypassed[c]; b.Bypassed {
			loose, unlike := ways.compareInputs(c)
			b.Strict = unlike || loose && (judged[c] || beforeStrict[c] || overlap(&ways.sources[c], &ways.timed[c]))
			b.Open = loose && !b.Strict
		}
		b.Timed = b.Timed || mayHaveTimers(&components[c]) && !components[c].Untimed
		beforeWait[c] = beforeWait[c] || judged[c] || funnels[c] != NoFunnel
		b.Reenters = components[c].Edge == Input && len(components[c].From) == 0 && !b.Timed && !beforeWait[c]
		b.Awaited = b.Awaited || b.Strict && funnels[c] == PlainFunnel
		orders := b.Bypassed && (b.Strict || funnels[c] != NoFunnel) && components[c].IfStuck != Pass
		for from := range ways.into(c) {
			found[from].Exposed = found[from].Exposed || (orders || b.Exposed && components[c].Edge != Effect) && overlap(&ways.sources[from], &ways.tied[c])
		}
		for from := range ways.into(c) { // Nothing may be marked as passing at a join that was told to wait.
			beforeStrict[from], beforeWait[from] = beforeStrict[from] || components[c].IfStuck == Wait, beforeWait[from] || beforeWait[c]
		}
		for from := range ways.through(c) {
			beforeStrict[from] = beforeStrict[from] || beforeStrict[c] || b.Strict
			found[from].Awaited = found[from].Awaited || b.Awaited
			found[from].Timed = found[from].Timed || b.Timed
		}
	}
	readers := make([]int, len(components))
	for c := range components {
		for _, link := range components[c].From {
			readers[link.Component]++
		}
	}
	for c := range found {
		b := &found[c]
		b.Mixed, b.Carries = b.Open, components[c].IsStateless() && readers[c] == 1
		for from := range ways.into(c) {
			b.Mixed = b.Mixed || found[from].Mixed && components[from].Edge != Effect
		}
		if b.Mixed {
			b.Inputs = ways.freedoms(c)
		}
		if b.Open && b.Carries {
			b.Unties = ways.unties(c, b.Inputs)
		}
	}
	return found
}

func mayHaveTimers(c *Component) bool { return c.Edge == Inner && !c.Plain }

// ways has sets of sources, by component. An effect is the source of its answers, and no value stems from a setting.
type ways struct {
	components []Component
	// sources are those of its own values, and own is the one that it is itself, if any.
	sources, own []big.Int
	// met reach it by several inputs, and tied so reach a component behind it. Those in timed pass one with timers on that way.
	met, tied, timed []big.Int
}

func overlap(a, b *big.Int) bool { return new(big.Int).And(a, b).Sign() != 0 }

// into gives the components whose values one takes, except round a loop.
func (w *ways) into(c int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for input, link := range w.components[c].From {
			if link.Component < c && !w.components[c].IsSetting(input) && !yield(link.Component) {
				return
			}
		}
	}
}

// through gives the components whose values go on through one.
func (w *ways) through(c int) iter.Seq[int] {
	if w.components[c].Edge == Effect {
		return func(func(int) bool) {}
	}
	return w.into(c)
}

func traceWays(components []Component) *ways {
	sets := func() []big.Int { return make([]big.Int, len(components)) }
	w, count := &ways{components, sets(), sets(), sets(), sets(), sets()}, 0
	for c := range components {
		sources := &w.sources[c]
		for from := range w.into(c) {
			w.met[c].Or(&w.met[c], new(big.Int).And(sources, &w.sources[from]))
			sources.Or(sources, &w.sources[from])
		}
		if components[c].Edge == Effect {
			sources.SetInt64(0)
		}
		if sources.Sign() == 0 || components[c].Inbox != "" {
			sources.Or(sources, w.own[c].SetBit(&w.own[c], count, 1))
			count++
		}
	}
	for c := range slices.Backward(w.tied) {
		if mayHaveTimers(&components[c]) {
			w.timed[c].Or(&w.timed[c], &w.tied[c])
		}
		for from := range w.into(c) {
			w.tied[from].Or(&w.tied[from], &w.met[c])
		}
		for from := range w.through(c) {
			w.tied[from].Or(&w.tied[from], &w.tied[c])
			w.timed[from].Or(&w.timed[from], &w.timed[c])
		}
	}
	return w
}

// bypassed marks the joins that a path of one of their sources goes round, to meet one that comes out of them.
func (w *ways) bypassed() []bool {
	// These are sets of joins: those that a component's values have passed, and those that share a source with it.
	passed, related := make([]big.Int, len(w.components)), make([]big.Int, len(w.components))
	var joins []int
	for c := range slices.Backward(related) {
		if inputs := len(w.components[c].From) + w.own[c].Sign(); inputs > 1 && overlap(&w.sources[c], &w.tied[c]) {
			related[c].Or(&related[c], passed[c].SetBit(&passed[c], len(joins), 1))
			joins = append(joins, c)
		}
		for from := range w.through(c) {
			related[from].Or(&related[from], &related[c])
		}
	}
	var found, reached, missed big.Int
	for c := range w.components {
		reached.SetInt64(0)
		for from := range w.into(c) {
			reached.Or(&reached, &passed[from])
		}
		for from := range w.into(c) {
			found.Or(&found, missed.And(&reached, missed.AndNot(&related[from], &passed[from])))
		}
		for from := range w.through(c) {
			passed[c].Or(&passed[c], &passed[from])
			related[c].Or(&related[c], &related[from])
		}
	}
	bypassed := make([]bool, len(w.components))
	for bit, c := range joins {
		bypassed[c] = found.Bit(bit) == 1
	}
	return bypassed
}

// compareInputs reports whether some input brings no source that is tied, and whether two others differ in those that they bring.
func (w *ways) compareInputs(c int) (loose, unlike bool) {
	all := new(big.Int).And(&w.sources[c], &w.tied[c])
	compare := func(sources *big.Int) {
		if tied := new(big.Int).And(sources, all); tied.Sign() == 0 {
			loose = true
		} else if tied.Cmp(all) != 0 {
			unlike = true
		}
	}
	for from := range w.through(c) {
		compare(&w.sources[from])
	}
	if w.own[c].Sign() != 0 {
		compare(&w.own[c])
	}
	return loose, unlike
}

func (w *ways) freedoms(c int) (inputs []Freedom) {
	add := func(sources *big.Int) {
		freedom := Lone
		if overlap(sources, &w.tied[c]) {
			freedom = Bound
		} else if overlap(sources, &w.met[c]) {
			freedom = Loose
		}
		inputs = append(inputs, freedom)
	}
	for _, link := range w.components[c].From {
		add(&w.sources[link.Component])
	}
	add(&w.own[c])
	return inputs
}

// unties leaves out the Loose links if a source of theirs has a Bound one too, since all of a source's values must be marked alike.
func (w *ways) unties(c int, inputs []Freedom) (marked []bool) {
	var sources [Lone + 1]big.Int
	for i, link := range w.components[c].From {
		sources[inputs[i]].Or(&sources[inputs[i]], &w.sources[link.Component])
	}
	for i := range w.components[c].From {
		marked = append(marked, inputs[i] == Lone || inputs[i] == Loose && !overlap(&sources[Loose], &sources[Bound]))
	}
	return marked
}

// IsStateless reports whether what the component emits for a value is all that it does, and depends on no other value.
func (c *Component) IsStateless() bool {
	return c.Edge == Inner && c.Plain && c.State == "" && len(c.Slots) == 0
}
