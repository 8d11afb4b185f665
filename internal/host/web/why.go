package web

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/screen"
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
	if t.From == "" { // The question would be about the whole program.
		return nil, api.Errorf(api.Rejected, "%s only sends, so nothing has led to it", t.Label)
	}
	shown := h.tiles().shownTo(r.Grant)
	voice, labels := shown.voice()
	return hostapi.Traces(r, cmp.Or(t.traced, t.From), voice, func(r *hostapi.Request, traces *api.Traces) (any, error) {
		if t.causes != nil {
			hides := func(trace api.Trace) bool { return !showsOnly(trace.Steps, t.causes) }
			traces.Values, traces.Stops = slices.DeleteFunc(traces.Values, hides), slices.DeleteFunc(traces.Stops, hides)
		}
		told := explanation{Traces: traces, Labels: labels}
		if r.URL.Query().Get("before") != "" { // What waits now says nothing of then.
			return told, nil
		}
		var err error
		told.Waits, err = waitsAround(r, t, shown)
		return told, err
	})
}

// waitsAround lists what is held up on the way to a tile, and then what is held up behind it.
func waitsAround(r *hostapi.Request, t *boardTile, b *board) (waits []wait, err error) {
	before, err := report.Why(r.Context(), r.Body, t.From)
	if err != nil {
		return nil, err
	}
	all, _, err := report.Values(r.Context(), r.Body, ledger.Look{})
	if err != nil {
		return nil, err
	}
	behind := b.behind(t)
	for i, s := range slices.Concat(before.Components, all.Components) {
		if i < len(before.Components) {
			delete(behind, s.Name)
		} else if !behind[s.Name] {
			continue
		}
		c, err := access.Find(r.Body.Program(), s.Name)
		unacted := err == nil && c.Edge == shape.Effect && s.Flow.Unacknowledged > 0
		if s.Why != "" && (hasBacklog(&s, before.Time) || s.Stopped || unacted) {
			waits = append(waits, wait{s.Name, s.Why})
		}
	}
	return waits, nil
}

// behind names the components that a tile's values reach, but for those that something hidden reaches too.
func (b *board) behind(t *boardTile) map[string]bool {
	readers := make([][]int, len(b.program.Components))
	for c := range b.program.Components {
		if b.program.Components[c].Twin { // It has the values of the component before it.
			readers[c-1] = append(readers[c-1], c)
		}
		for _, link := range b.program.Components[c].From {
			readers[link.Component] = append(readers[link.Component], c)
		}
	}
	names := map[string]bool{}
	for queue := b.program.Subjects(&t.Tile); len(queue) > 0; queue = queue[1:] {
		if name := b.program.Components[queue[0]].Name; !names[name] {
			names[name], queue = true, append(queue, readers[queue[0]]...)
		}
	}
	maps.DeleteFunc(names, func(name string, _ bool) bool {
		c, _ := b.program.Index(name)
		return screen.Reveals(b.program.Graph, c, b.hidden)
	})
	return names
}
