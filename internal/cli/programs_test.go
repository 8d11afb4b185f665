package cli

import (
	"context"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// busyBody has nothing waiting at a dry run, and then has values wait for good at one component, if any.
type busyBody struct {
	waitsAt   string
	confirmed []string
}

func (b *busyBody) Deploy(_ context.Context, request api.DeployRequest) (*api.Deployment, error) {
	if b.confirmed = request.Discard; !request.DryRun && b.waitsAt != "" && !slices.Contains(request.Discard, b.waitsAt) {
		return nil, api.Errorf(api.Unconfirmed, "values wait at %s", b.waitsAt)
	}
	return &api.Deployment{Kept: []string{"kept"}, Changes: []record.Change{{Component: "edited", Action: "edited"}}}, nil
}

func TestYesCoversValuesThatComeAfterThePreview(t *testing.T) {
	for _, waitsAt := range []string{"kept", "edited"} {
		for _, yes := range []bool{true, false} {
			if err := new(app).deployTo(t.Context(), &busyBody{waitsAt: waitsAt}, api.DeployRequest{}, deployFlags{yes: yes}); (err == nil) != yes {
				t.Errorf("with values at %s and --yes=%t, the deploy gave %v", waitsAt, yes, err)
			}
		}
	}
}

func TestYesStillLetsTheOldProgramFinish(t *testing.T) {
	var body busyBody
	if err := new(app).deployTo(t.Context(), &body, api.DeployRequest{}, deployFlags{yes: true}); err != nil || len(body.confirmed) > 0 {
		t.Errorf("the deploy would not have waited for %q: %v", body.confirmed, err)
	}
}
