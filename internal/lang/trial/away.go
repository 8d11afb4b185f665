package trial

import (
	"container/heap"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// While a block has no host, what depends on it waits, by the rules of package stall. On its return all that has
// waited is taken in order, and sees its own time. See journal/late-timers.md.

// absence is a time for which one block has no host.
type absence struct {
	block int
	until time.Time
	// sources has those that each component's values may stem from. One that is strict takes all its values in order.
	sources []set
	strict  []bool
	// unseen marks the waits whose end nobody can see.
	unseen []bool

	// stuck has, for each component, those whose values wait in front of it. coming adds all that may yet reach it.
	stuck, coming []set
	// values are in the order of their origins.
	values []delivery
	timers []alarm
	// over is set while those are taken.
	over bool
}

// set holds positions of components.
type set map[int]bool

var errAway = errors.New("a block is still away; wait until it is back")

func (s *script) away(step *hclsyntax.Block) func(*machine) error {
	allow(step.Body, "for")
	if len(step.Body.Attributes) != 1 || len(step.Labels) != 1 {
		reject(step.DefRange(), `write away "name" { for = "2m" }`)
	}
	span := s.constant(step.Body.Attributes["for"].Expr, value.DurationType).Duration()
	g, err := graph.Decode(graph.EncodeProgram(s.program))
	if err != nil {
		reject(step.DefRange(), "%v", err)
	}
	block := findAbsentee(g, step.Labels[0], step.LabelRanges[0])
	return func(m *machine) error {
		until := m.now.Add(span)
		if m.away != nil {
			return errAway
		} else if span <= 0 || !value.TimeFits(until) {
			return fmt.Errorf("a block cannot be away for %v", span)
		}
		a := m.newAbsence(g, block, until)
		if err := a.checkOrder(m, g); err != nil {
			return err
		}
		m.away = a
		return nil
	}
}

func findAbsentee(g *graph.Graph, name string, at hcl.Range) int {
	block, found := g.Index(name)
	if !found {
		var names []string
		for _, c := range g.Components {
			names = append(names, c.Name)
		}
		reject(at, "there is no block %q%s", name, expr.Suggest(name, names))
	}
	if c := &g.Components[block]; len(c.From) == 0 || c.Edge == shape.Input || c.FollowsOnly() {
		reject(at, "only a block that takes its values from others can be away")
	}
	return block
}

func (m *machine) newAbsence(g *graph.Graph, block int, until time.Time) *absence {
	a := &absence{block: block, until: until, strict: shape.Judged(g.Components)}
	is := func(c int, kinds ...string) bool {
		return slices.Contains(kinds, g.Components[c].Kind) && !m.instances[c].Live
	}
	nextWaits := g.NextWaits(func(c int) bool { return is(c, "delay", "debounce") })
	for c := range g.Components {
		described, sources := &g.Components[c], set{}
		for input, link := range described.From {
			if described.Edge != shape.Effect && link.Component < c && !described.IsSetting(input) {
				maps.Copy(sources, a.sources[link.Component])
			}
		}
		a.strict[c] = a.strict[c] || len(sources) == 1
		if len(sources) == 0 { // An effect is the source of its answers.
			sources[c] = true
		}
		a.sources, a.stuck, a.coming = append(a.sources, sources), append(a.stuck, set{}), append(a.coming, set{})
		a.unseen = append(a.unseen, nextWaits[c] != graph.None && is(c, "delay", "debounce", "held", "watchdog"))
	}
	for c, meets := range g.Meetings() {
		a.strict[c] = a.strict[c] || meets && a.hasOneSource(g, c)
	}
	return a
}

func (a *absence) hasOneSource(g *graph.Graph, c int) bool {
	sources := set{}
	for from := range g.Before(c) {
		maps.Copy(sources, a.sources[from])
	}
	return len(sources) == 1
}

// checkOrder refuses an absence after which a case could not tell the order that a Body would take.
func (a *absence) checkOrder(m *machine, g *graph.Graph) error {
	reached, meets := set{a.block: true}, g.Meetings()
	for c := range g.Components {
		for from := range g.Before(c) {
			if reached[from] && g.Components[from].Edge != shape.Effect {
				reached[c] = true
			}
		}
		if !reached[c] {
			continue
		}
		var why string
		switch described, bypass := &g.Components[c], g.Bypass(c); {
		case described.Twin || c+1 < len(g.Components) && g.Components[c+1].Twin:
			why = "is a join that serves both a gate and other readers"
		case bypass.Strict || bypass.Open || meets[c] && !a.strict[c]:
			why = "joins several sources whose paths also meet"
		case m.isLive(c) && described.Edge == shape.Inner:
			why = "always sees the present"
		default:
			continue
		}
		return fmt.Errorf("a case cannot play the absence of %s, since %s %s", g.Components[a.block].Name, g.Components[c].Name, why)
	}
	return nil
}

// holdsValue keeps a value that must wait for the block's return.
func (m *machine) holdsValue(d delivery) bool {
	a := m.away
	if a == nil || a.over || d.component != a.block && !m.followsStuck(d.reader) {
		return false
	}
	a.values, m.lastSaved = insertInOrder(a.values, d), max(m.lastSaved, d.origin.Now)
	from := d.component
	if d.input >= 0 {
		from = m.program.Components[d.component].From[d.input].Component
	}
	m.noteStuck(d.component, from)
	return true
}

// followsStuck reports whether a value that reaches an input must wait for a stuck one. It is ahead of those that will come by the same input.
func (m *machine) followsStuck(at reader) bool {
	a, all := m.away, m.program.Components
	follows := len(a.stuck[at.component]) > 0
	for input, link := range all[at.component].From {
		from := link.Component
		follows = follows || input != at.input && from < at.component && all[from].Edge != shape.Effect && len(a.coming[from]) > 0
	}
	return follows && a.strict[at.component]
}

// holdsTimer keeps one that a stuck value may cancel.
func (m *machine) holdsTimer(due alarm) bool {
	a, c := m.away, due.component
	if a == nil || a.over {
		return false
	}
	holds := c == a.block
	for from := range a.coming[c] {
		holds = holds || a.strict[c] || maps.Equal(a.sources[from], a.sources[c])
	}
	if holds {
		a.timers = append(a.timers, due)
	}
	if c == a.block {
		m.noteStuck(c, c)
	}
	return holds
}

func (m *machine) noteStuck(at, from int) {
	a := m.away
	if a.stuck[at][from] {
		return
	}
	a.stuck[at][from] = true
	for c, described := range m.program.Components {
		maps.Copy(a.coming[c], a.stuck[c])
		for _, link := range described.From {
			switch before := link.Component; {
			case before >= c || len(a.coming[before]) == 0 || m.program.Components[before].Edge == shape.Effect:
			case a.strict[before]: // All its sources now wait.
				a.coming[c][before] = true
			default:
				maps.Copy(a.coming[c], a.coming[before])
			}
		}
	}
}

func insertInOrder(all []delivery, d delivery) []delivery {
	at := len(all)
	for at > 0 && all[at-1].origin.Compare(&d.origin) > 0 {
		at--
	}
	return slices.Insert(all, at, d)
}

// comeBack ends the absence, and takes all that has waited, turn by turn.
func (m *machine) comeBack() error {
	a := m.away
	a.over = true
	for _, due := range a.timers {
		heap.Push(&m.alarms, due)
	}
	err := m.run(m.now)
	m.away = nil
	return err
}

// takesTurn makes the values of the oldest turn that has waited pending, unless a timer goes first.
func (m *machine) takesTurn() bool {
	a := m.away
	if a == nil || !a.over || len(a.values) == 0 {
		return false
	}
	first := a.values[0].origin
	if len(m.alarms) > 0 {
		if timer := m.alarms[0].origin(); timer.Compare(&first) < 0 {
			return false
		}
	}
	for len(a.values) > 0 && a.values[0].origin.Turn() == first.Turn() {
		m.pending, a.values = append(m.pending, a.values[0]), a.values[1:]
	}
	return true
}

// seenBy is the time that a timer's call sees, unless its component has seen a later one.
func (m *machine) seenBy(due alarm) time.Time {
	if a := m.away; a != nil && a.over && (a.unseen[due.component] || nanos(due.due) <= m.lastSaved) {
		return due.due
	}
	return m.now
}
