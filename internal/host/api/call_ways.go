package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// A call that has failed on one path may yet be answered by another. See journal/bugs/repeated-call-changes-outcome.md.

// otherWays names, in order, the components by which a call may still go round one that has failed on it. It leaves out
// the ways through a wait or an effect, where nothing tells whose values are under way.
func otherWays(program *body.Program, input, output, failed string) (names []string) {
	at, known := program.Index(failed)
	if !known {
		return nil
	}
	reached, leads, passed := make([]bool, len(program.Nodes)), make([]bool, len(program.Nodes)), make([]bool, len(program.Nodes))
	for c := range reached {
		component := &program.Components[c]
		fed := slices.ContainsFunc(component.From, func(link shape.Link) bool { return reached[link.Component] })
		reached[c] = c != at && (component.Name == input || fed && (component.Name == output || component.Plain && component.Edge == shape.Inner))
	}
	for c := range slices.Backward(reached) {
		name := program.Components[c].Name
		if leads[c] = reached[c] && (leads[c] || name == output); leads[c] && !passed[c] {
			names = append(names, name)
		}
		for from := range program.Before(c) {
			leads[from], passed[from] = leads[from] || leads[c], passed[from] || passed[c] || c == at
		}
	}
	slices.Reverse(names)
	return names
}

// awaitPassage returns once each component in turn has taken what then waited for it.
func awaitPassage(ctx context.Context, b *host.Body, names []string) error {
	var goal uint64
	for pause := time.Duration(0); len(names) > 0; pause = min(2*pause+time.Millisecond, longestLook) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pause):
		}
		counts, err := access.Ask(ctx, b, body.Question{Traffic: true, Current: true})
		if err != nil {
			return err
		}
		for ; len(names) > 0; names, goal = names[1:], 0 {
			traffic := counts.Traffic[names[0]]
			if goal = cmp.Or(goal, traffic.In+traffic.Waiting); traffic.Waiting > 0 && traffic.In < goal {
				break
			}
		}
	}
	return nil
}
