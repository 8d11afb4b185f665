package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// allowForTravel holds a Body to what is promised: that its components run within the limit.
// A new value must then arrive as soon as its way and the backlog allow, which have no bound.
func (w *world) allowForTravel() {
	recovery, before := w.recovery, w.newest.Plan.Epoch
	// Components that have run in time may be between plans at the limit, as after a deploy. So it looks earlier too.
	for _, early := range []time.Duration{time.Second, time.Second / 2, 0} {
		w.after(history.RecoveryLimit-early, func() {
			least := before + 1
			if early == 0 {
				least = min(least, w.newest.Plan.Epoch)
			}
			if w.recovery == recovery {
				recovery.Travel(func(route *workload.Route, older int) time.Duration { return w.way(route, older, least) })
			}
		})
	}
}

// way is what the links alone cost a value: to the leader, to each further host on its route and back, a commit,
// and to the reader, behind the older values. It is at most longestWay.
// It is 0 unless each component runs now, in an epoch no older than least.
func (w *world) way(route *workload.Route, older int, least uint64) (total time.Duration) {
	var leader, last *machine
	hosts := 0
	for _, stage := range route.Stages {
		host, plan := w.runs(w.workload.Components[stage.Component].Name, least)
		if host == nil {
			w.trace("the Body", "does not run", w.workload.Components[stage.Component].Name)
			return 0
		}
		if leader = w.machine(w.names[plan.Leader]); host != last {
			total, last, hosts = total+w.roundTrip(leader, host), host, hosts+1
		}
	}
	var farthest time.Duration
	var votes []time.Duration
	for _, m := range w.fit() {
		if farthest = max(farthest, w.roundTrip(leader, m)); slices.Contains(w.holders(), m) {
			votes = append(votes, w.roundTrip(leader, m))
		}
	}
	if slices.Sort(votes); len(votes) > 0 {
		total += votes[min(len(w.newest.Holders.Voters)/2, len(votes)-1)]
	}
	drain := w.drainTime(route, hosts, older)
	w.trace("the Body", "needs", total+farthest, "for the way, and", drain, "for", older, "older values")
	return min(total+farthest+drain, longestWay)
}

// runs finds the machine that runs a component in an epoch no older than least, for a leader that can save.
func (w *world) runs(name string, least uint64) (*machine, *view.Plan) {
	for _, m := range filter(w.machines, (*machine).running) {
		status := m.process.member.Status()
		if plan := status.Running; plan != nil && plan.Epoch >= least && status.Majority {
			c, known := m.process.member.Program().Index(name)
			if host, placed := plan.HostOf(c); known && placed && host == status.Self {
				return m, plan
			}
		}
	}
	return nil, nil
}

// runsAll reports whether each component that the newest plan has placed runs, in an epoch no older than least.
func (w *world) runsAll(least uint64) bool {
	return w.newest.Plan.Epoch >= least && !slices.ContainsFunc(w.workload.Components, func(c workload.Component) bool {
		host, _ := w.runs(c.Name, least)
		return host == nil && w.refusedNow[c.Name] == ""
	})
}

// roundTrip is the longest that distance makes one, directly or through the member that passes messages on.
func (w *world) roundTrip(a, b *machine) time.Duration {
	if a == b || !a.running() {
		return 0
	}
	status := a.process.member.Status()
	if member := status.View.MemberByKey(b.key); member != nil && status.Via[member.ID] != "" {
		return 2 * (a.distance + 2*w.machine(status.Via[member.ID]).distance + b.distance)
	}
	return 2 * (a.distance + b.distance)
}
