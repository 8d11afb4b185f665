package history_test

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// skimmedRoute returns a story with a route whose stage at a position is skimmed, and the sender at its start.
func skimmedRoute(t *testing.T) (s *story, route *workload.Route, at, sender int) {
	for seed := range uint64(200) {
		s = newStory(t, workload.Mixed, seed, 80)
		for _, output := range s.program.Outputs {
			for _, route := range s.program.Oracle(output).Routes {
				at = slices.IndexFunc(route.Stages, func(stage *workload.Stage) bool { return stage.Skimmed && stage.Whole })
				isFold := func(stage *workload.Stage) bool { return s.program.Components[stage.Component].Kind == workload.Fold }
				if at >= 0 && !route.Sieved() && !slices.ContainsFunc(route.Stages[:at], isFold) {
					return s, route, at, slices.Index(s.program.Inputs, route.Input())
				}
			}
		}
	}
	t.Fatal("no program has a stage that can be skimmed")
	return nil, nil, 0, 0
}

func TestATapMustAgreeWithAnOutputThatMaySkim(t *testing.T) {
	for name, c := range map[string]struct {
		change func(seen []workload.Value)
		wrong  bool
	}{
		"the same":      {func([]workload.Value) {}, false},
		"another value": {func(seen []workload.Value) { seen[1].Hash++ }, true},
		"another order": {slices.Reverse[[]workload.Value], true},
	} {
		s, route, at, sender := skimmedRoute(t)
		sent := []workload.Value{s.send(sender, history.Saved), s.send(sender, history.Saved)}
		seen, tap := slices.Clone(sent), s.Tap(s.program.Components[route.Stages[at].Component].Name)
		for _, stage := range route.Stages[:at+1] {
			stage.ApplyAll(seen)
		}
		c.change(seen)
		for i, v := range seen {
			tap.Saw(history.Delivery{Seq: uint64(100 + i), Value: v}) // Another input's went first there.
		}
		if s.flow(sent...); s.Summary().ByRule[history.Disagreement] > 0 != c.wrong {
			t.Errorf("with %s, the violations are %v", name, s.Summary().ByRule)
		}
	}
}

func TestEveryStageWithSeveralReadersIsComparedInOrder(t *testing.T) {
	for seed := range uint64(100) {
		p, readers := newStory(t, workload.Mixed, seed, 80).program, map[int]int{}
		for _, c := range p.Components {
			for _, from := range c.From {
				readers[from]++
			}
		}
		for _, output := range p.Outputs {
			for _, route := range p.Oracle(output).Routes {
				if slices.ContainsFunc(route.Stages, func(s *workload.Stage) bool { return s.Skimmed && readers[s.Component] > 1 }) {
					t.Fatalf("seed %d: the readers of a stage may disagree", seed)
				}
			}
		}
	}
}
