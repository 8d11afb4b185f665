package api

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// A failure is a call's outcome only if nothing else that stems from the call can still reach the output.
// The program's shape decides that. See journal/bugs/repeated-call-changes-outcome.md.

// passesOnce has the kinds that emit at most one value for each that they take, and nothing of it for a later one.
var passesOnce = []string{
	"input", "map", "filter", "merge", "route", "parse", "format", "changed", "threshold", "gate",
	"delay", "debounce", "rate_limit", "during", "request", "exec", "variables",
}

// finalFailures names the components on a path at which the value of a call is certain to be its only one.
// way marks that path by position, and starts says where calls enter.
func finalFailures(program *body.Program, way map[int]bool, starts func(*shape.Component) bool) map[string]bool {
	readers := map[int][]pathEdge{}
	for c := range way {
		for input, link := range program.Components[c].From {
			readers[link.Component] = append(readers[link.Component], pathEdge{reader: c, input: input, port: link.Port})
		}
	}
	// reached has whatever a call's values can come to, and says whether they can be several.
	reached := map[int]bool{}
	var visit func(c int, several bool)
	visit = func(c int, several bool) {
		if was, seen := reached[c]; seen && (was || !several) {
			return
		}
		reached[c] = several
		several = several || forks(program, c, readers[c])
		for _, edge := range readers[c] {
			visit(edge.reader, several || program.Components[edge.reader].Slot(edge.input) != "")
		}
	}
	for c := range way {
		if starts(&program.Components[c]) {
			visit(c, false)
		}
	}
	final := map[string]bool{}
	for c, several := range reached {
		// A window also reports values that it goes on holding.
		final[reporterOf(program, c)] = !several && program.Components[c].Kind != "window"
	}
	return final
}

// pathEdge is a connection between two components on a call's path.
type pathEdge struct{ reader, input, port int }

// reporterOf names the component that reports one's failures, which for a twin is its original.
func reporterOf(program *body.Program, c int) string {
	return program.Components[shape.Link{Component: c}.Written(program.Components).Component].Name
}

// forks reports whether one value that a component takes can give these readers more than one.
func forks(program *body.Program, c int, readers []pathEdge) bool {
	ports := map[int]bool{}
	for _, edge := range readers {
		ports[edge.port] = true
	}
	return !passesEachOnce(program, c) || len(readers) > len(ports) ||
		len(ports) > 1 && !picksOnePort(&program.Components[c], instanceOf(program, c))
}

func passesEachOnce(program *body.Program, c int) bool {
	spec, state := &program.Components[c], instanceOf(program, c).State
	return spec.KindNeed() == "" && (slices.Contains(passesOnce, spec.Kind) || spec.Kind == "fold" && state != nil && !holdsText(state.String()))
}

func instanceOf(program *body.Program, c int) *component.Instance {
	if c >= len(program.Instances) { // An earlier program is not built.
		return new(component.Instance)
	}
	return &program.Instances[c]
}

// holdsText reports whether a state of this type could keep a call's id.
func holdsText(typeText string) bool {
	return strings.Contains(typeText, "string") || strings.Contains(typeText, "bytes") || strings.Contains(typeText, "map(")
}

func picksOnePort(spec *shape.Component, instance *component.Instance) bool {
	processor := instance.Processor
	if outer, wraps := processor.(interface{ Inner() component.Processor }); wraps {
		processor = outer.Inner()
	}
	route, tells := processor.(interface{ PicksOnePort() bool })
	return spec.Kind == "rate_limit" || spec.Kind == "during" || tells && route.PicksOnePort()
}
