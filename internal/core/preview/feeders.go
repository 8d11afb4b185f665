package preview

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Feeders marks the present components whose values a deploy waits for, given its changes. It returns nil if there are none,
// or if one has no host, since those would not pass even if no more came.
func Feeders(b *judge.Metadata, deploy *record.Deploy, changes []record.Change) map[int]bool {
	named := map[string]bool{}
	for _, change := range changes {
		if change.Unfinished && !slices.Contains(deploy.Discard, change.Component) {
			named[change.Name()], named[change.Component] = true, true
		}
	}
	if len(named) == 0 {
		return nil
	}
	next := deploy.Program.Components
	for _, component := range slices.Backward(next) {
		for _, link := range component.From {
			if named[component.Name] {
				named[next[link.Component].Name] = true
			}
		}
	}
	feeders, placed := map[int]bool{}, true
	for c := range b.Graph.Components {
		if named[b.Graph.Components[c].Name] {
			b.Graph.Upstream(c, func(c int) bool {
				_, hosted := b.View.Plan.HostOf(c)
				seen := feeders[c]
				feeders[c], placed = true, placed && hosted
				return !seen
			})
		}
	}
	if !placed {
		return nil
	}
	// What gathered in front of an input that the deploy changes might not fit the new one.
	for _, change := range changes {
		if c, found := b.Graph.Index(change.Component); found && change.Action != "kept" {
			feeders[c] = false
		}
	}
	return feeders
}
