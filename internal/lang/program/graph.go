package program

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// ensure builds d unless that has been tried. A component's type depends on those it reads, so
// building one builds them first.
func (o *outline) ensure(d *declaration) {
	if d.progress != unbuilt {
		return
	}
	if o.hopeless() {
		d.progress = failed
		return
	}
	d.progress, o.building = underway, append(o.building, d)
	mistake := expr.Catch(func() { o.build(d) })
	d.progress, o.building = built, o.building[:len(o.building)-1]
	if mistake == nil {
		return
	}
	if d.progress = failed; mistake != errElsewhere {
		if d.scope != o.top {
			mistake.Message += " (in " + d.Name + ")"
		}
		o.mistakes = append(o.mistakes, mistake)
	}
}

// port returns the number and type of the port that l reads.
func (o *outline) port(l link) (int, *value.Type) {
	switch o.ensure(l.from); l.from.progress {
	case failed:
		panic(errElsewhere)
	case underway:
		var loop []string
		for _, d := range slices.Backward(o.building[slices.Index(o.building, l.from):]) {
			loop = append(loop, d.Name)
		}
		reject(l.at, "the connections form a loop (%s → %.200s); a loop must pass through a delay that states its type", l.from.Name, strings.Join(loop, " → "))
	}
	if number, found := l.from.portNumbers[l.port]; found {
		return number, o.catalogue.byText[l.from.Ports[number].Type]
	}
	var choices []string
	for _, port := range l.from.Ports {
		choices = append(choices, link{from: l.from, port: port.Name}.String())
	}
	if len(choices) == 0 {
		reject(l.at, "%s %q emits nothing that a component can read", l.from.Kind, l.from.Name)
	}
	panic(expr.Mistakef(l.at, "there is no port %s%s", l, expr.Suggest(l.String(), choices)))
}

// checkFeedback checks the links that were taken on trust while building.
func (o *outline) checkFeedback(d *declaration) {
	for i, l := range d.links {
		if _, of := o.port(l); !of.Equal(d.instance.From[i]) {
			reject(l.at, "%s emits %s, but %s states the type %s", l, of, d.Name, d.instance.From[i])
		}
	}
}

// order returns the components so that each follows those it reads, except that a delay in a
// loop does not wait for the rest of that loop.
func order(components []*declaration) []*declaration {
	loopOf := loops(components)
	ordered, visited := make([]*declaration, 0, len(components)), make(map[*declaration]bool, len(components))
	var visit func(d *declaration)
	visit = func(d *declaration) {
		if visited[d] {
			return
		}
		visited[d] = true
		for _, l := range d.links {
			if !d.feedback || loopOf[l.from] != loopOf[d] {
				visit(l.from)
			}
		}
		ordered = append(ordered, d)
	}
	for _, d := range components {
		visit(d)
	}
	return ordered
}

// loops maps each component to a leader of its strongly connected set, by Tarjan's algorithm.
func loops(components []*declaration) map[*declaration]*declaration {
	leader, position := map[*declaration]*declaration{}, map[*declaration]int{}
	var stack []*declaration
	var visit func(d *declaration) int
	visit = func(d *declaration) (lowest int) {
		if leader[d] != nil {
			return len(components)
		} else if at, onStack := position[d]; onStack {
			return at
		}
		position[d], lowest, stack = len(stack), len(stack), append(stack, d)
		for _, l := range d.links {
			lowest = min(lowest, visit(l.from))
		}
		if lowest == position[d] {
			for _, member := range stack[lowest:] {
				leader[member] = d
			}
			stack = stack[:lowest]
		}
		return lowest
	}
	for _, d := range components {
		visit(d)
	}
	return leader
}
