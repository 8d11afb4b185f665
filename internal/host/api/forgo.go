package api

import (
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// forgo lets the upgrade that is under way go on without a member that is away.
func forgo(r *Request) (any, error) {
	var request api.Forgo
	if err := r.Decode(&request); err != nil {
		return nil, err
	}
	status, err := access.MemberStatus(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	switch member := status.View.MemberByName(request.Name); {
	case member == nil:
		return nil, api.Errorf(body.Rejected, "no member is named %q", request.Name)
	case !slices.Contains(status.Rollout.Awaited, member.ID):
		return nil, api.Errorf(body.Rejected, "no upgrade waits for %s", member.Name)
	case slices.Contains(status.Rollout.InTouch, member.ID):
		return nil, api.Errorf(body.Rejected, "%s is running, and version %d would stop it; upgrade it or remove it", member.Name, status.Rollout.Target)
	}
	_, err = access.Submit(r.Context(), r.Body, record.Command{Update: &record.Update{Name: request.Name, Forgone: status.Rollout.Target}})
	return request, err
}
