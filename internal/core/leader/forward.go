package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// forwardedBacklog is the values of an outbox, up to one.
type forwardedBacklog struct {
	outbox      int
	id, through uint64
}

// noteForwarded follows the proposal of a plan.
func (l *Leader) noteForwarded(outputs []int) {
	for _, c := range outputs {
		outbox := l.speculative.Graph.Nodes[c].Outbox
		flow := &l.speculative.Flows[outbox]
		l.forwarded, l.forwardedAt = append(l.forwarded, forwardedBacklog{outbox, flow.ID, flow.Head}), l.member.Now
	}
}

// readsForwarded reports whether readers are taking backlogs that a plan has just forwarded.
func (l *Leader) readsForwarded() bool {
	l.forwarded = slices.DeleteFunc(l.forwarded, func(b forwardedBacklog) bool {
		kept := b.outbox < len(l.saved.Flows) && l.saved.Flows[b.outbox].ID == b.id && l.saved.Gone(b.outbox) < b.through
		if !kept { // A follower that ends its wait before it hears of this would apply and fetch what has gone.
			l.member.Replica.HurryCommit()
		}
		return !kept || l.member.Now >= l.forwardedAt+timing.PostponeTime
	})
	return slices.ContainsFunc(l.forwarded, func(b forwardedBacklog) bool { return l.byStream[ofFollowers].first(b.outbox) != nil })
}

// toForward lists the outputs that get a host by a plan, and whose backlogs that plan can hand them by number.
// What is few enough to be traced goes through the runner, which notes it. So does what would take the Body past its
// limit, since a runner can be paused: each outbox lists the large values that it has.
func (l *Leader) toForward(plan *view.Plan) []int {
	if l.speculative.View.Held {
		return nil
	}
	room := l.storage.Room()
	return slices.DeleteFunc(l.speculative.Forwardable(trace.Burst), func(c int) bool {
		if _, placed := plan.HostOf(c); !placed {
			return true
		}
		adds := l.speculative.ForwardingAdds(c)
		if adds > room {
			return true
		}
		room -= adds
		return false
	})
}
