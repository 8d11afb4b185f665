package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/version"
)

// describeRollout returns nil unless an upgrade is under way.
func describeRollout(s body.Status) *api.Rollout {
	if s.Rollout.Target <= s.View.Version || s.Needs != 0 {
		return nil
	}
	report := &api.Rollout{To: s.Rollout.Target, WaitsFor: []string{}}
	var steps []string
	for _, id := range s.Rollout.Awaited {
		name := s.View.NameOf(id)
		step := "upgrade " + name
		if s.Rollout.Newest[id] >= report.To {
			step = "bring back " + name
		}
		if !slices.Contains(s.Up, id) {
			step += fmt.Sprintf(", or go on without it by `bodyline forgo %s`", name)
		}
		report.WaitsFor, steps = append(report.WaitsFor, name), append(steps, step)
	}
	report.Advice = strings.Join(steps, "; ")
	return report
}

// outdated lists the members that are running, but take no part because their release is too old.
func outdated(s body.Status) (list []api.Trouble) {
	needed := max(s.View.Version, s.Needs)
	for _, member := range s.View.Members {
		if newest := s.Rollout.Newest[member.ID]; newest < needed && slices.Contains(s.Rollout.InTouch, member.ID) {
			list = append(list, api.Trouble{
				Kind: api.Outdated, Count: 1,
				Summary: fmt.Sprintf("%s takes no part, because it can run only version %d and the Body is at version %d", member.Name, newest, needed),
				Advice:  installAdvice(needed, member.Name),
			})
		}
	}
	return list
}

func installAdvice(needed version.Number, where string) string {
	return fmt.Sprintf("on %s, install a release of Bodyline that runs Bodies of version %d; its data is untouched", where, needed)
}
