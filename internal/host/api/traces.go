package api

import (
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/host/story"
)

func why(r *Request) (any, error) {
	traces, err := tracesOf(r, r.PathValue("component"), story.Voice{})
	if err != nil {
		return nil, err
	}
	values, err := report.Why(r.Context(), r.Body, r.PathValue("component"))
	if err == nil {
		values.Traces = traces
	}
	return values, err
}

// Traces answers with what add makes of those of a component. Its route takes the parameters before and limit.
func Traces(r *Request, component string, voice story.Voice, add func(*Request, *api.Traces) (any, error)) (any, error) {
	return inTurn(func(r *Request) (any, error) {
		traces, err := tracesOf(r, component, voice)
		if err != nil {
			return nil, err
		}
		return add(r, traces)
	})(r)
}

func tracesOf(r *Request, component string, voice story.Voice) (*api.Traces, error) {
	var q api.TraceQuery
	limit, err := r.number("limit")
	switch {
	case err != nil:
		return nil, err
	case limit != nil && (*limit == 0 || *limit > trace.MostKept):
		return nil, api.Errorf(body.Rejected, "limit is from 1 to %d", trace.MostKept)
	case limit != nil:
		q.Limit = int(*limit)
	}
	if text := r.URL.Query().Get("before"); text != "" {
		if q.Before, err = time.Parse(time.RFC3339, text); err != nil {
			return nil, api.Errorf(body.Rejected, "before is a time such as 2026-01-05T03:10:00Z, not %.40q", text)
		}
	}
	return report.Traces(r.Context(), r.Body, component, q, voice)
}
