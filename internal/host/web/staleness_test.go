package web

import (
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestAWatchdogIsFreshOnlyIfTheSilenceIsItsSources(t *testing.T) {
	components := []shape.Component{
		{Name: "sensor", Edge: shape.Source},
		{Name: "scaled", From: []shape.Link{{Component: 0}}},
		{Name: "quiet", Kind: "watchdog", From: []shape.Link{{Component: 1}}},
	}
	for name, c := range map[string]struct {
		refused []int
		held    bool
		trouble record.Trouble
		waiting uint64
		want    staleness
	}{
		"a dead sensor":          {refused: []int{0}, want: fresh},
		"a dead board":           {refused: []int{0, 1}, want: fresh},
		"a board with backlog":   {refused: []int{0, 1}, waiting: 1, want: stuck},
		"a map without a host":   {refused: []int{1}, want: cut},
		"a held Body":            {held: true, want: cut},
		"a paused map":           {trouble: record.Trouble{Kind: record.Paused, Component: "scaled"}, waiting: 1, want: stuck},
		"too many waits to list": {trouble: record.Trouble{Kind: record.Waiting}, waiting: 1, want: stuck},
		"a busy map":             {waiting: 1, want: fresh},
	} {
		plan := view.Plan{Refusals: []view.Refusal{{Reason: "no host", Components: c.refused}}}
		status := body.Status{View: &view.View{Held: c.held, Plan: plan}, Troubles: record.Troubles{c.trouble}}
		values := &api.Values{Components: []api.Standing{{Name: "scaled", Flow: api.Flow{Waiting: c.waiting}}}}
		if got := stalenessOf(components, status, values)["quiet"]; got != c.want {
			t.Errorf("with %s, its staleness is %d, want %d", name, got, c.want)
		}
	}
}
