package order

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// See journal/bugs/two-seeds-out-of-order.md.
func TestPathsMaySwapBehindAPassOnlyWhereNoOrderKeepsBothRules(t *testing.T) {
	const source, join, meeting, end, aside = 0, 1, 2, 3, 4
	type run struct {
		// passed is set if the value between was passed. It has this input at the end, and this number at the meeting.
		passed        bool
		input, number int
		ifStuck       shape.IfStuck
		// The first value has come through this component, and has that number there.
		through, turn int
	}
	for r, allowed := range map[run]bool{
		{true, 0, 1, shape.Pass, meeting, 0}:  true,
		{false, 0, 1, shape.Pass, meeting, 0}: false, {true, 1, 1, shape.Pass, meeting, 0}: false,
		{true, 0, 4, shape.Pass, meeting, 0}: false, {true, 0, 1, shape.Wait, meeting, 0}: false,
		{true, 0, 1, shape.Pass, aside, 0}: false, {true, 0, 1, shape.Pass, meeting, 2}: false,
	} {
		parting := &call{component: join, cause: &call{component: source}}
		first := &call{component: end, cause: &call{component: r.through, number: r.turn, cause: parting}}
		between := &call{component: end, number: 1, input: r.input, cause: &call{component: meeting, number: r.number, passed: r.passed}}
		later := &call{component: end, number: 2, input: 1, cause: &call{component: meeting, number: 3, cause: parting}}
		j := &Judge{graph: &graph.Graph{Program: &shape.Program{Components: []shape.Component{{}, {IfStuck: r.ifStuck}, {}, {}, {}}}}}
		j.parts = []*part{{}, {rules: rules{upstream: map[int]bool{source: true}}}, {}, {rules: rules{upstream: map[int]bool{join: true}}, calls: []*call{first, between}}}
		if j.isForcedByAPass(first, j.ancestry(later)) != allowed {
			t.Errorf("for %+v, allowed is not %v", r, allowed)
		}
	}
}

// See journal/bugs/two-seeds-out-of-order.md.
func TestAValueBeginsAtItsSourceOrALoopsTimerHoweverFarBack(t *testing.T) {
	const source, loop, delay = 0, 1, 2
	j := &Judge{graph: &graph.Graph{Program: &shape.Program{Components: []shape.Component{
		{}, {From: []shape.Link{{Component: source}, {Component: delay}}}, {From: []shape.Link{{Component: loop}}},
	}}}}
	for rings, want := range map[bool]int{false: source, true: loop} {
		for _, timers := range []int{1, 200} {
			last := &call{component: loop, rings: rings, cause: &call{component: source}}
			for range timers {
				last = &call{component: delay, rings: true, cause: last}
			}
			if got := j.beginning(j.ancestry(last)).component; got != want {
				t.Errorf("behind %d timers it began at %d, not %d", timers, got, want)
			}
		}
	}
}
