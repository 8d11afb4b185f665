package leader

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// To find what has outlived its keep takes a search of each output's backlog. So a sweep goes through the outputs over several
// turns, and a plan or a deploy waits only for the searches that it would make pointless.

const (
	// expiryBytes of log at most pass between sweeps.
	expiryBytes = 4 << 20
	// sweptOutputs that have a keep are searched in one turn.
	sweptOutputs = 32
)

// sweep is a look for what has outlived its keep. The components before sweptTo have had it.
type sweep struct {
	sweeping bool
	sweptTo  int
}

// beginSweep leaves one that is under way as it is.
func (l *Leader) beginSweep() {
	l.expiredAt, l.sinceExpiry, l.sweeping = l.member.Now, 0, true
}

func (l *Leader) pollExpiry() {
	if l.sinceExpiry >= expiryBytes || l.sinceExpiry > 0 && l.member.Now-l.expiredAt >= timing.ExpiryInterval {
		l.beginSweep()
	}
	if !l.sweeping || !l.hasSavedPlan() {
		return
	}
	components, from := l.saved.Graph.Components, l.sweptTo
	if from == 0 {
		l.expire(graph.ErrorStream)
	}
	for left := sweptOutputs; left > 0 && l.sweptTo < len(components); l.sweptTo++ {
		if hasKeep(&components[l.sweptTo]) {
			l.expire(l.saved.Graph.Nodes[l.sweptTo].Outbox)
			left--
		}
	}
	l.expireQueues(func(c int) bool { return from <= c && c < l.sweptTo })
	if l.sweptTo < len(components) {
		l.member.WakeAt(l.member.Now)
	} else {
		l.sweep = sweep{}
	}
}

func hasKeep(c *shape.Component) bool { return c.KeepCount > 0 || c.KeepFor > 0 }

// hasSavedPlan reports whether the saved ledger has the newest program and plan.
func (l *Leader) hasSavedPlan() bool {
	return l.speculative.View.Plan.Epoch == l.saved.View.Plan.Epoch && l.speculative.View.Program == l.saved.View.Program
}

// expireBeforeDeploy keeps another keep from bringing values back. No queue can expire from then until the next plan.
func (l *Leader) expireBeforeDeploy(deploy *record.Deploy) {
	next := map[string]*shape.Component{}
	if program := deploy.Program; program != nil {
		for c := range program.Components {
			next[program.Components[c].Name] = &program.Components[c]
		}
		for name := range l.saved.EditOf(program).Was { // It does not continue its namesake.
			delete(next, name)
		}
	}
	l.expire(graph.ErrorStream)
	for c := range l.saved.Graph.Components {
		old := &l.saved.Graph.Components[c]
		if same := next[old.Name]; hasKeep(old) && (same == nil || same.Kind != old.Kind || same.KeepCount != old.KeepCount || same.KeepFor != old.KeepFor) {
			l.expire(l.saved.Graph.Nodes[c].Outbox)
		}
	}
	l.expireQueues(nil)
	l.beginSweep()
}

// expireBeforePlan keeps an output that gets a host from taking old values for new.
func (l *Leader) expireBeforePlan(plan *view.Plan) {
	l.expireQueues(func(c int) bool {
		_, placed := plan.HostOf(c)
		return placed
	})
	l.beginSweep()
}

// expireQueues applies keep to the values that wait for some of the outputs without a host.
func (l *Leader) expireQueues(among func(c int) bool) {
	if !l.hasSavedPlan() {
		return
	}
	if expiries := l.saved.OutlivedInQueues(l.savedTime(), among); len(expiries) > 0 {
		l.decide(record.Command{Expire: expiries}, nil)
	}
}

// savedTime has taken the same steps as the ages in the saved ledger.
func (l *Leader) savedTime() int64 { return l.clock.TimeFor(&l.saved.View.Clock, l.speculative) }

// expire has the log drop what a saved stream no longer keeps, and returns the last such value.
func (l *Leader) expire(stream int) uint64 {
	return l.expireThrough(stream, l.saved.Outlived(stream, l.savedTime()))
}

func (l *Leader) expireThrough(stream int, gone uint64) uint64 {
	id := l.saved.Flows[stream].ID
	if gone > l.saved.Gone(stream) && slices.ContainsFunc(l.speculative.Flows, func(f judge.StreamProgress) bool { return f.ID == id && f.Dropped < gone }) {
		l.decide(record.Command{Expire: []record.Expiry{{Flow: id, Through: gone}}}, nil)
	}
	return gone
}
