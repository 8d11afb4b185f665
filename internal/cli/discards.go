package cli

import (
	"context"
	"regexp"
	"slices"

	"github.com/hearthnet/bodyline/api"
)

// shownDiscards has, by component, each sort of thing that the owner has been told a deploy would discard.
type shownDiscards map[string][]string

// amount matches what differs between two accounts of the same thing: a count, or what a state holds.
var amount = regexp.MustCompile(`(?s)^its (saved )?state.*|^\d+ KiB of saved state|\b\d+\b`)

// lacks returns the changes with something that has not been shown.
func (s shownDiscards) lacks(deployment *api.Deployment) *api.Deployment {
	news := new(api.Deployment)
	for _, change := range deployment.Changes {
		if slices.ContainsFunc(change.Discards, func(what string) bool {
			return !slices.Contains(s[change.Component], amount.ReplaceAllString(what, ""))
		}) {
			news.Changes = append(news.Changes, change)
		}
	}
	return news
}

// add notes what a dry run shows, and returns what was lacking.
func (s shownDiscards) add(preview *api.Deployment) *api.Deployment {
	news := s.lacks(preview)
	for _, change := range news.Changes {
		for _, what := range change.Discards {
			s[change.Component] = append(s[change.Component], amount.ReplaceAllString(what, ""))
		}
	}
	return news
}

func (f *deployFlags) confirms(ctx context.Context, question string) bool {
	if f.owner != nil {
		return f.owner(question)
	}
	return confirm(ctx, question)
}
