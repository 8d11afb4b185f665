package cli

import (
	"context"
	"fmt"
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

// fillingBody gets values on a connection that goes, from one of its requests on.
type fillingBody struct{ requests, from int }

func (b *fillingBody) Deploy(_ context.Context, request api.DeployRequest) (*api.Deployment, error) {
	total := record.Change{Component: "total", Action: "edited", Discards: []string{fmt.Sprint("its state, ", b.requests)}}
	if b.requests++; b.requests >= b.from {
		total.Discards = append(total.Discards, fmt.Sprint(b.requests, " values queued from old"))
	}
	return &api.Deployment{Changes: []record.Change{total}, Deployed: !request.DryRun}, nil
}

// See journal/bugs/answer-confirms-more-than-was-asked.md.
func TestAnAnswerConfirmsOnlyWhatItsQuestionShowed(t *testing.T) {
	for from, want := range map[int]int{1: 1, 2: 2, 9: 1} {
		questions := 0
		asked := deployFlags{owner: func(string) bool { questions++; return questions == 1 }}
		if err := new(app).deployTo(t.Context(), &fillingBody{from: from}, api.DeployRequest{}, asked); questions != want || (err == nil) != (want == 1) {
			t.Errorf("with values from request %d on, it asked %d times and gave %v", from, questions, err)
		}
	}
}

func TestADeployTellsOfACountThatHasGrownSinceItsQuestion(t *testing.T) {
	discarding := func(what ...string) *api.Deployment {
		return &api.Deployment{Changes: []record.Change{{Component: "total", Discards: what}}}
	}
	seen := shownDiscards{}
	seen.add(discarding("its state, 4", "2 values queued from old"))
	for count, want := range map[int]int{2: 0, 1000: 1} {
		if news := seen.lacks(discarding("its saved state", fmt.Sprint(count, " values queued from old")), stateText); len(news.Changes) != want {
			t.Errorf("of %d values it tells %v", count, news.Changes)
		}
	}
}
