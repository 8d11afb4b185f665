package api

import (
	"context"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/report"
)

// inTurn has a report wait for its turn, unless the host's own key asks. Its answer is written after the turn.
func inTurn(report Handler) Handler {
	return func(r *Request) (any, error) {
		if r.Grant.Key != r.Grant.Here {
			ctx, cancel := context.WithTimeout(r.Context(), 2*access.CatchUp)
			defer cancel()
			if r.places.reports.Acquire(ctx, 1) != nil {
				return nil, api.Errorf(body.Unavailable, "too many reports are being asked of this member; another may do")
			}
			defer r.places.reports.Release(1)
		}
		return report(r)
	}
}

// readPage reads which keys a request asks for, and whether it wants large values too.
func readPage(r *Request, look *ledger.Look) error {
	if query := r.URL.Query(); query.Has("after") {
		look.After = new(query.Get("after"))
	}
	limit, err := r.number("limit")
	switch {
	case err != nil:
		return err
	case limit != nil && (*limit == 0 || *limit > api.MaxPageKeys):
		return api.Errorf(body.Rejected, "limit is from 1 to %d", api.MaxPageKeys)
	case limit != nil:
		look.Limit = int(*limit)
	}
	look.Whole, err = flag(r, "whole")
	return err
}

func (s *Server) routeValues() {
	const oneKey = "GET /v1/values/{component}/{key...}"
	look := func(r *Request) (any, error) {
		look := ledger.Look{Component: r.PathValue("component")}
		if r.Pattern == oneKey {
			look.Key = new(r.PathValue("key"))
		}
		if err := readPage(r, &look); err != nil {
			return nil, err
		}
		values, _, err := report.Values(r.Context(), r.Body, look)
		return values, err
	}
	s.Handle("GET /v1/values", api.Watch, inTurn(look))
	s.Handle("GET /v1/values/{component}", api.Watch, inTurn(look), "after", "limit", "whole")
	s.Handle(oneKey, api.Watch, inTurn(look), "whole")
	s.Handle("GET /v1/why/{component}", api.Watch, inTurn(why), "before", "limit")
}
