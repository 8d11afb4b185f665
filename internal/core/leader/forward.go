package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// toForward lists the outputs that get a host by a plan, and whose backlogs that plan can hand them by number.
// What is few enough to be traced goes through the runner, which notes it.
func (l *Leader) toForward(plan *view.Plan) []int {
	if v := l.speculative.View; v.Version < record.ForwardVersion || v.Held {
		return nil
	}
	return slices.DeleteFunc(l.speculative.Forwardable(trace.Burst), func(c int) bool {
		_, placed := plan.HostOf(c)
		return !placed
	})
}
