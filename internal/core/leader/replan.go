package leader

import (
	"reflect"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// maxCauses bounds the causes that one plan names.
const maxCauses = 4

// wasLost ends the cause that a lost session gives.
const wasLost = " was lost"

// replanner decides when an epoch ends. At most one plan is in flight.
type replanner struct {
	planDue, plannedAt time.Duration
	causes             []string
	lostAt             time.Duration
	// placed is the program of the speculative state's plan, if the leader has seen it.
	placed *graph.Graph
	// running is the epoch whose runners are being served, or 0 between epochs.
	running uint64
	// startedAt is the Body's version as those started. They write for no later one.
	startedAt version.Number
	// deployed is set from a deploy until its plan has been weighed against every member that could lead, or a host is lost.
	deployed bool
	idle     idlePlan
	// preparations counts those of deploys.
	preparations uint64
}

// Replan asks for a new plan within delay.
func (l *Leader) Replan(cause string, delay time.Duration) {
	l.planDue = min(l.planDue, l.member.Now+delay)
	l.causes = withCauses(l.causes, cause)
	l.member.WakeAt(l.planDue)
}

func withCauses(causes []string, more ...string) []string {
	for _, cause := range more {
		if len(causes) < maxCauses && !slices.Contains(causes, cause) {
			causes = append(causes, cause)
		}
	}
	return causes
}

// replanForLoss acts on one loss at once. If another follows, more are probably being noticed,
// a heartbeat apart, and they share a plan.
func (l *Leader) replanForLoss(cause string) {
	now, delay := l.member.Now, time.Duration(0)
	if now-max(l.lostAt, l.openedAt) < timing.LossSpread {
		delay = timing.LossGather
	}
	l.lostAt, l.deployed = now, false
	l.Replan(cause, delay)
}

// welcome takes a member's hello.
func (l *Leader) welcome(link *streamServer, h msg.Hello) {
	member := l.speculative.View.Member(link.host.Member)
	if member == nil {
		return
	}
	before, greeted := link.abilities(member), link.greeted
	wentOutside := h.Condition.Outside && !link.hello.Condition.Outside
	link.hello, link.greeted, l.steward.Due, l.newsDue = h, true, 0, 0
	l.screensDue = true
	l.noteDisks()
	switch {
	case member.Remote: // it is in no plan
	case !greeted && l.speculative.View.Plan.Term != l.term && slices.Contains(l.speculative.View.Plan.Hosts, link.host):
		// It has only followed the lead, and the term's first plan is on its way.
	case !greeted && link.Peer.Resumed && slices.Contains(l.causes, link.name()+wasLost):
		l.causes[slices.Index(l.causes, link.name()+wasLost)] = link.name() + " reconnected"
	case !greeted:
		l.replanForReturn(member, link.Peer, timing.Never)
	case h.Condition.Leaving && !before.Leaving:
		l.Replan(link.name()+" is leaving", 0)
	case wentOutside && l.speculative.View.Plan.Employs(link.host): // It came in through a tunnel first, and passed for one at home.
		l.Replan(link.name()+" is outside", 0)
	case !reflect.DeepEqual(link.abilities(member), before) && l.outdated():
		l.Replan(link.name()+" changed what it can run", 0)
	}
	if h.Addrs != nil && (!slices.Equal(*h.Addrs, member.Addrs) || h.Condition.Declines != member.Declines) {
		update := &record.Update{Name: member.Name, Addrs: h.Addrs}
		if h.Condition.Declines != member.Declines {
			update.Declines = &h.Condition.Declines
		}
		l.decide(record.Command{Update: update}, nil)
	}
	if h.Addrs != nil && h.Condition.Withholds != member.Withholds {
		l.decide(record.Command{Update: &record.Update{Name: member.Name, Withholds: &h.Condition.Withholds}}, nil)
	}
}

// reconsider follows a continuity record at the speculative state.
func (l *Leader) reconsider(before *view.View) {
	view := l.speculative.View
	if view.Program != before.Program {
		l.deployed = true
		l.Replan("the program changed", 0)
	}
	if view.Program != before.Program || view.Plan.RunnersEpoch() != before.Plan.RunnersEpoch() {
		l.running = 0
		for _, link := range l.servers {
			link.fed = false
			for _, f := range link.runnerFeeds {
				l.closeFeed(f)
			}
		}
	}
	for _, member := range view.Members {
		switch old := before.Member(member.ID); {
		case old == nil:
		case old.Retiring != member.Retiring:
			if countsOn(view, member.ID) {
				l.Replan(member.Name+" is retiring", 0)
			}
		case !slices.Equal(old.Offers, member.Offers):
			l.Replan(member.Name+" changed its offers", 0)
		case (old.Decider == 0) != (member.Decider == 0) && countsOn(view, member.ID):
			l.Replan(member.Name+"'s rights changed", 0)
		}
	}
	l.followSleepers(before)
	l.followScreens(before)
}

// countsOn reports whether a member is among the plan's hosts.
func countsOn(v *view.View, id view.MemberID) bool {
	return slices.ContainsFunc(v.Plan.Hosts, func(host view.Host) bool { return host.Member == id })
}

// awaitsStreams reports whether a member that is in touch, or about to be through a relay, will probably open its leader stream.
func (l *Leader) awaitsStreams() bool {
	return slices.ContainsFunc(l.peers.All, func(p *peers.Peer) bool {
		if member := l.speculative.View.MemberByKey(p.Key); member != nil && member.Remote {
			return false
		}
		if !p.Greeted {
			return !l.member.Due(p.ExpectedBy)
		}
		return p.Present() && l.streamServer(p) == nil && !l.member.Due(max(p.GreetedAt, l.openedAt)+timing.StreamWait(l.peers.PlausibleTrip(p)))
	})
}

// mayPlan reports whether the last plan is saved, and the members in touch have had time to open leader streams.
func (l *Leader) mayPlan() bool {
	if graph := l.speculative.Graph; graph.Hash != l.saved.Graph.Hash && graph.TellsByKind() {
		return false // toPlace needs what the deploy hands over
	}
	return l.speculative.View.Plan.Epoch == l.saved.View.Plan.Epoch && l.streamServer(l.peers.Me) != nil && !l.awaitsStreams()
}

func (l *Leader) pollPlan() {
	l.pollIdlePlan()
	if l.planDue != timing.Never && l.member.Due(l.planDue) && l.mayPlan() {
		l.openEpoch(nil, l.speculative.View.Needed(), func() {})
	}
}

// mayContinue reports whether a plan moves nothing, and each host that has work still has its runner. See journal/continued-plans.md.
func (l *Leader) mayContinue(plan *view.Plan, links []*streamServer) bool {
	v := l.speculative.View
	return v.Version == l.startedAt && l.running != 0 && plan.MovesNothing(&v.Plan) &&
		!slices.ContainsFunc(links, func(link *streamServer) bool { return link.epoch != l.running && plan.Employs(link.host) })
}

// openEpoch appends a plan for these holders, in one record with the change that brings them if there is one.
func (l *Leader) openEpoch(change *record.Reconfiguration, holders view.Holders, then func()) {
	l.causes, l.idle = withCauses(l.causes, l.idle.causes...), idlePlan{}
	plan, links := l.makePlan(holders)
	if l.mayContinue(plan, links) {
		plan.Continues = l.running
	}
	l.plannedAt = l.member.Now
	l.planDue, l.causes, l.placed = timing.Never, nil, l.speculative.Graph
	for _, link := range l.servers {
		if link.planned = slices.Contains(links, link); link.planned {
			link.plannedRank = link.rank(l.speculative.View.Member(link.host.Member))
		}
	}
	if !l.speculative.KeepsReports {
		l.decide(record.Command{KeepReports: &struct{}{}}, nil)
	}
	forward := l.toForward(plan)
	l.decide(record.Command{Plan: plan, Reconfiguration: change, Forward: forward}, func(record.Result) {
		l.member.Env.Log("new plan", "epoch", plan.Epoch, "cause", plan.Cause)
		l.start(plan, links)
		then()
	})
	l.noteForwarded(forward)
	if !l.broken && l.mayStartAhead(plan) {
		l.start(plan, links)
	}
}
