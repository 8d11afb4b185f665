package cli

import (
	"context"
	"regexp"
	"slices"

	"github.com/hearthnet/bodyline/api"
)

// shownDiscards has, by component, what the owner has been told that a deploy would discard.
type shownDiscards map[string][]string

// These match what differs between two accounts of one thing: how a state is described, and also any count.
var (
	stateText    = regexp.MustCompile(`(?s)^its (saved )?state.*|^\d+ KiB of saved state`)
	stateOrCount = regexp.MustCompile(stateText.String() + `|\b\d+\b`)
)

// lacks returns the changes with something that has not been shown, apart from what a pattern matches.
func (s shownDiscards) lacks(deployment *api.Deployment, apart *regexp.Regexp) *api.Deployment {
	news := new(api.Deployment)
	for _, change := range deployment.Changes {
		if slices.ContainsFunc(change.Discards, func(what string) bool {
			return !slices.ContainsFunc(s[change.Component], func(shown string) bool {
				return apart.ReplaceAllString(shown, "") == apart.ReplaceAllString(what, "")
			})
		}) {
			news.Changes = append(news.Changes, change)
		}
	}
	return news
}

// add notes and returns the changes of a dry run that have a new sort of thing.
func (s shownDiscards) add(preview *api.Deployment) *api.Deployment {
	news := s.lacks(preview, stateOrCount)
	for _, change := range news.Changes {
		s[change.Component] = append(s[change.Component], change.Discards...)
	}
	return news
}

func (f *deployFlags) confirms(ctx context.Context, question string) bool {
	if f.owner != nil {
		return f.owner(question)
	}
	return confirm(ctx, question)
}
