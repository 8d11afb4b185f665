package graph

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Before gives the components that one reads, except round a loop.
func (g *Graph) Before(c int) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		for _, link := range g.Components[c].From {
			if link.Component < c && !yield(link.Component) {
				return
			}
		}
	}
}

// Meetings marks the components where paths from one source meet again.
func (g *Graph) Meetings() []bool {
	// sources has a bit for each component that reads no other.
	sources, count, meets := make([][]uint64, len(g.Nodes)), 0, make([]bool, len(g.Nodes))
	for c := range g.Nodes {
		for from := range g.Before(c) {
			if sources[c] == nil {
				sources[c] = sources[from]
				continue
			}
			sources[c] = append(slices.Clone(sources[c]), make([]uint64, max(0, len(sources[from])-len(sources[c])))...)
			for i, word := range sources[from] {
				meets[c], sources[c][i] = meets[c] || sources[c][i]&word != 0, sources[c][i]|word
			}
		}
		if sources[c] == nil {
			sources[c] = append(make([]uint64, count/64), 1<<(count%64))
			count++
		}
	}
	return meets
}

// FreeDelays marks the delays whose timers may pass a stuck value. No value can cancel them, and theirs meet no other
// path of their source at or before a block whose timers they could so fire early. Nor do they go ahead of another source that waits there.
func (g *Graph) FreeDelays() []bool {
	free, meets, guarded := make([]bool, len(g.Nodes)), g.Meetings(), g.Guarded()
	// Only on the way to a meeting does a timer go ahead. joins marks the components that lead to a guarded join.
	ahead, joins := g.Siblings(), make([]bool, len(g.Nodes))
	// reaches marks the components that have such timers or lead to them, and races those that do so through a meeting.
	reaches, races := make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes))
	for c := range slices.Backward(free) {
		spec := &g.Components[c]
		isDelay := spec.Delays && !spec.Steered
		free[c], reaches[c] = isDelay && !races[c] && (!ahead[c] || !joins[c]), reaches[c] || spec.Edge == shape.Inner && !spec.Plain && !isDelay
		for from := range g.Before(c) {
			reaches[from], races[from] = reaches[from] || reaches[c], races[from] || races[c] || meets[c] && reaches[c]
			ahead[from], joins[from] = ahead[from] || ahead[c] || meets[c], joins[from] || joins[c] || guarded != nil && guarded[c] && spec.Joins()
		}
	}
	return free
}

// guardsSince is the first language whose hosts all know the waits of guarded components.
const guardsSince = 7

// Guarded is shape.Guarded, or nil if the program's language is too old for that.
func (g *Graph) Guarded() []bool {
	if g.Language < guardsSince {
		return nil
	}
	return shape.Guarded(g.Components)
}

// Timed marks the components that values can reach which stem from another's timers.
func (g *Graph) Timed() []bool {
	timed := make([]bool, len(g.Nodes))
	for c := range timed {
		for from := range g.Before(c) {
			timed[c] = timed[c] || timed[from] || g.Components[from].Edge == shape.Inner && !g.Components[from].Plain
		}
	}
	return timed
}

// StartsMeet marks the components that start values can reach by several inputs.
func (g *Graph) StartsMeet() []bool {
	reached, meet := make([]bool, len(g.Nodes)), make([]bool, len(g.Nodes))
	for c := range meet {
		for from := range g.Before(c) {
			meet[c], reached[c] = meet[c] || reached[c] && reached[from], reached[c] || reached[from]
		}
		reached[c] = reached[c] || g.Components[c].Begins
	}
	return meet
}

// findOrder works out where the order of several sources matters.
func (g *Graph) findOrder() {
	bypasses, matters := shape.Bypasses(g.Components), shape.Judged(g.Components)
	g.sorts = slices.ContainsFunc(bypasses, func(b shape.Bypass) bool { return b.Strict || b.Open })
	if g.sorts || g.Language >= ChoicesSince && slices.ContainsFunc(bypasses, func(b shape.Bypass) bool { return b.Bypassed }) {
		g.bypasses = bypasses
	}
	g.sorts = g.sorts || slices.Contains(matters, true)
	compared := slices.Clone(matters)
	for c := range slices.Backward(matters) {
		sorts := g.Kin.Has(c) || g.Components[c].IfStuck == shape.Wait
		if g.Language >= ChoicesSince && (sorts || bypasses[c].Tied && g.Nodes[c].Ins > 1) {
			matters[c], compared[c], g.sorts = true, true, g.sorts || sorts
		}
		for from := range g.Before(c) {
			edge := g.Components[from].Edge
			compared[from] = compared[from] || matters[c]
			matters[from] = matters[from] || matters[c] && (edge == shape.Inner || edge == shape.Input)
		}
	}
	if slices.Contains(compared, true) {
		g.compared = compared
	}
}

// ChoicesSince is the first language in which a join that a path goes round must keep the order, unless it says otherwise.
const ChoicesSince = 6

// IsCompared reports whether a component's values can reach one that tells its sources' values apart by when they were saved.
func (g *Graph) IsCompared(c int) bool { return g.compared != nil && g.compared[c] }

// SortsSources reports whether any component takes all its sources' values in the order of their saving.
func (g *Graph) SortsSources() bool { return g.sorts }

// HasBypasses is false only if no component's Bypass is Strict or Open.
func (g *Graph) HasBypasses() bool { return g.bypasses != nil }

// Bypass returns that of a component, or nothing if no join of the program is bypassed.
func (g *Graph) Bypass(c int) shape.Bypass {
	if g.bypasses == nil {
		return shape.Bypass{}
	}
	return g.bypasses[c]
}
