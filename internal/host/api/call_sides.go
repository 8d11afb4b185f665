package api

import (
	"context"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// A deploy can lead any branch to the output. So a failure does not end a call while a copy of its value may wait on one.
// See journal/bugs/repeated-call-changes-outcome.md.

// sidesOf lists the components that can have a copy of a call's value, which they got before it failed.
func sidesOf(program *body.Program, input, failedAt string) (sides []int) {
	// leads has the components at which the value failed, or through which it can have come there.
	leads, readers := map[int]bool{}, map[int][]pathEdge{}
	for c := range program.Components {
		for _, link := range program.Components[c].From {
			readers[link.Component] = append(readers[link.Component], pathEdge{reader: c, port: link.Port})
		}
		if reporterOf(program, c) == failedAt {
			program.Upstream(c, func(up int) bool {
				first := !leads[up]
				leads[up] = true
				return first
			})
		}
	}
	seen := map[int]bool{}
	var visit func(c int)
	visit = func(c int) {
		if seen[c] || reporterOf(program, c) == failedAt {
			return
		}
		if seen[c] = true; !leads[c] {
			sides = append(sides, c)
		}
		spec := &program.Components[c]
		picks := leads[c] && picksOnePort(spec, instanceOf(program, c))
		for _, edge := range readers[c] {
			taken := !picks || slices.ContainsFunc(readers[c], func(e pathEdge) bool { return e.port == edge.port && leads[e.reader] })
			if taken && holdsText(spec.Ports[edge.port].Type) {
				visit(edge.reader)
			}
		}
	}
	_, named := program.Index(input) // A deploy may have renamed it.
	for c := range program.Components {
		spec := &program.Components[c]
		if spec.Name == input || !named && spec.Edge == shape.Input && carriesCall(spec.Inbox) {
			visit(c)
		}
	}
	return sides
}

// areIdle reports whether these components hold nothing that they could yet emit.
func areIdle(ctx context.Context, b *host.Body, program *body.Program, sides []int) bool {
	if len(sides) == 0 {
		return true
	}
	counts, err := access.Ask(ctx, b, body.Question{Current: true, Traffic: true, Lineage: program.Hash})
	if err != nil || counts.LookedAt != program.Hash {
		return false
	}
	return !slices.ContainsFunc(sides, func(c int) bool {
		spec := &program.Components[c]
		if len(spec.Ports) == 0 && spec.Kind != "exec" && spec.Kind != "request" { // An edit can give those two a port.
			return counts.Traffic[spec.Name].Waiting > 0
		}
		return holdsValues(program, c, &counts)
	})
}
