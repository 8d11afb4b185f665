package report

import (
	"cmp"
	"context"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/story"
)

// Traces reports the chains behind a component's values. It needs a majority, since an old chain could pass for the last.
func Traces(ctx context.Context, b *host.Body, name string, q api.TraceQuery, voice story.Voice) (*api.Traces, error) {
	search := trace.Search{Component: name, Limit: cmp.Or(q.Limit, api.DefaultTraces)}
	if !q.Before.IsZero() {
		search.Before = max(1, int64(q.Before.Sub(time.Unix(0, 0)))) // Unlike UnixNano, this saturates.
	}
	answer, err := access.Ask(ctx, b, body.Question{Traces: &search, Current: true})
	if err != nil {
		return nil, err
	}
	found := cmp.Or(answer.Traces, &trace.Found{})
	traces := &api.Traces{Values: []api.Trace{}, Stops: []api.Trace{}, Partial: found.Partial}
	var traced uint64
	for _, arrival := range found.Arrived {
		traces.Values, traced = append(traces.Values, voice.OfArrival(arrival)), max(traced, arrival.First+arrival.Count-1)
	}
	for _, chain := range found.Stopped {
		traces.Stops = append(traces.Stops, voice.OfStop(chain))
	}
	if search.Before == 0 {
		traces.Untraced = found.Newest - min(traced, found.Newest)
	}
	return traces, nil
}
