package web

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host/access"
	hostapi "github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/report"
)

// explanation is what "Why?" shows. A value that no component has taken has no trace yet, so Waits tells of those.
type explanation struct {
	*api.Traces
	Waits []wait `json:"waits,omitempty"`
	// Labels has those of the components that have tiles.
	Labels map[string]string `json:"labels,omitempty"`
}

type wait struct {
	Component string `json:"component"`
	Why       string `json:"why"`
}

func why(r *hostapi.Request, h *home, t *boardTile) (any, error) {
	if r.Grant.Role == api.Family && !t.Why { // A trace shows components that have no tile.
		return nil, api.Errorf(api.Forbidden, "the family may not see what led to %s, unless its tile has why = true and that shows nothing which is hidden from them", t.Label)
	}
	voice, labels := h.tiles().shownTo(r.Grant).voice()
	return hostapi.Traces(r, cmp.Or(t.traced, t.From), voice, func(r *hostapi.Request, traces *api.Traces) (any, error) {
		if t.causes != nil {
			hides := func(trace api.Trace) bool { return !showsOnly(trace.Steps, t.causes) }
			traces.Values, traces.Stops = slices.DeleteFunc(traces.Values, hides), slices.DeleteFunc(traces.Stops, hides)
		}
		told := explanation{Traces: traces, Labels: labels}
		if r.URL.Query().Get("before") != "" { // What waits now says nothing of then.
			return told, nil
		}
		values, err := report.Why(r.Context(), r.Body, t.From)
		if err != nil {
			return nil, err
		}
		for i := range values.Components {
			s := &values.Components[i]
			c, err := access.Find(r.Body.Program(), s.Name)
			unacted := err == nil && c.Edge == shape.Effect && s.Flow.Unacknowledged > 0
			if s.Why != "" && (hasBacklog(s, values.Time) || s.Stopped || unacted) {
				told.Waits = append(told.Waits, wait{s.Name, s.Why})
			}
		}
		return told, nil
	})
}
