package api

import (
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
)

// vigil answers when this host loses a member. An idle reader asks that about its own host, which
// can then beat rarely.
func vigil(r *Request) (any, error) {
	memberRun, err := alive(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	name := r.PathValue("member")
	for _, member := range r.Body.View().Members {
		if member.Name != name {
			continue
		}
		gone := memberRun.Gone(r.Context(), member.Key)
		if gone == nil {
			break
		}
		ctx, cancel := r.Grant.While(r.Context())
		defer cancel()
		select {
		case <-gone:
			if !memberRun.Responsive() {
				return nil, protocol.Errorf(body.Unavailable, "the Body is not running on this host at present")
			}
			return struct{}{}, nil
		case <-ctx.Done():
			return nil, protocol.Errorf(body.Unavailable, "the wait for %s was ended", name)
		}
	}
	return nil, protocol.Errorf(body.Unavailable, "this host has no connection of its own to a member called %q", name)
}
