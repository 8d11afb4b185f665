package api

import (
	"context"

	"github.com/hearthnet/bodyline/internal/client/protocol"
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
				return nil, protocol.Errorf(body.Unavailable, "too many reports are being asked of this member; another may do")
			}
			defer r.places.reports.Release(1)
		}
		return report(r)
	}
}

func (s *Server) routeValues() {
	look := func(r *Request) (any, error) {
		look := ledger.Look{Component: r.PathValue("component")}
		if key := r.PathValue("key"); key != "" {
			look.Key = &key
		}
		values, _, err := report.Values(r.Context(), r.Body, look)
		return values, err
	}
	for _, path := range []string{"", "/{component}", "/{component}/{key...}"} {
		s.Handle("GET /v1/values"+path, protocol.Watch, inTurn(look))
	}
	s.Handle("GET /v1/why/{component}", protocol.Watch, inTurn(func(r *Request) (any, error) {
		return report.Why(r.Context(), r.Body, r.PathValue("component"))
	}))
}
