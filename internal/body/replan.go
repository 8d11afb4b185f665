package body

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/planner"
	"github.com/hearthnet/bodyline/internal/runner"
)

const (
	// lineWait is how long a plan waits for a member that is in touch but has no line yet.
	lineWait = 250 * time.Millisecond
	// A member that returns is planned for after returnDelay, doubled for each recent loss.
	returnDelay    = 20 * time.Millisecond
	maxReturnDelay = 2 * time.Second
	// A loss within lossSpread of the last, or of an election, is planned for after lossGather.
	lossSpread = 500 * time.Millisecond
	lossGather = 120 * time.Millisecond
	maxCauses  = 4
)

// replanner decides when an epoch ends. At most one plan is in flight.
type replanner struct {
	planDue time.Duration
	causes  []string
	lostAt  time.Duration
	// placed is the program of the tip's plan, if the leader has seen it.
	placed *ledger.Graph
	// running is the epoch whose runners are being served, or 0 between epochs.
	running uint64
	// deployed is set from a deploy until its first plan has been weighed against other leaders.
	deployed bool
}

// replan asks for a new plan within delay.
func (l *leader) replan(cause string, delay time.Duration) {
	l.planDue = min(l.planDue, l.member.now+delay)
	if len(l.causes) < maxCauses && !slices.Contains(l.causes, cause) {
		l.causes = append(l.causes, cause)
	}
	l.member.wakeAt(l.planDue)
}

// replanForLoss acts on one loss at once. If another follows, more are probably being noticed,
// a heartbeat apart, and they share a plan.
func (l *leader) replanForLoss(cause string) {
	now, delay := l.member.now, time.Duration(0)
	if now-max(l.lostAt, l.openedAt) < lossSpread {
		delay = lossGather
	}
	l.lostAt = now
	l.replan(cause, delay)
}

// welcome takes a member's hello.
func (l *leader) welcome(link *downlink, h hello) {
	before, greeted := link.hello, link.greeted
	link.hello, link.greeted, l.seatsDue = h, true, 0
	switch {
	case !greeted && l.tip.View.Plan.Term != l.term && slices.Contains(l.tip.View.Plan.Hosts, link.host):
		// It has only followed the lead, and the term's first plan is on its way.
	case !greeted:
		l.replan(link.name()+" is up", min(returnDelay<<min(link.peer.losses, 16), maxReturnDelay))
	case h.Condition.Leaving && !before.Condition.Leaving:
		l.replan(link.name()+" is leaving", 0)
	case !reflect.DeepEqual(h.Condition, before.Condition):
		l.replan(link.name()+" changed what it can run", 0)
	}
	if member := l.tip.View.Member(link.host.Member); member != nil && h.Addrs != nil && !slices.Equal(*h.Addrs, member.Addrs) {
		l.decide(ledger.Command{Update: &ledger.Update{Name: member.Name, Addrs: h.Addrs}}, nil)
	}
}

// reconsider follows a continuity record at the tip.
func (l *leader) reconsider(before *ledger.View) {
	view := l.tip.View
	if view.Program != before.Program {
		l.deployed = true
		l.replan("the program changed", 0)
	}
	if view.Program != before.Program || view.Plan.Epoch != before.Plan.Epoch {
		l.running = 0
		for _, link := range l.downlinks {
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
			l.replan(member.Name+" is retiring", 0)
		case !slices.Equal(old.Offers, member.Offers):
			l.replan(member.Name+" changed its offers", 0)
		}
	}
}

func (l *leader) pollPlan() {
	m := l.member
	if l.planDue == never || !m.due(l.planDue) || l.tip.View.Plan.Epoch != l.saved.View.Plan.Epoch || l.downlink(m.me) == nil {
		return
	}
	for _, p := range m.peers {
		if p.present() && l.downlink(p) == nil && !m.due(max(p.greetedAt, l.openedAt)+lineWait) {
			return
		}
	}
	plan, links := l.makePlan()
	l.planDue, l.causes, l.placed = never, nil, l.tip.Graph
	for _, link := range l.downlinks {
		link.planned = slices.Contains(links, link)
	}
	l.decide(ledger.Command{Plan: plan}, func(ledger.Result) { l.start(plan, links) })
}

// makePlan places the tip's program on the members that have lines.
func (l *leader) makePlan() (*ledger.Plan, []*downlink) {
	m, view, graph := l.member, l.tip.View, l.tip.Graph
	plan := &ledger.Plan{
		Epoch: view.Plan.Epoch + 1, Term: l.term, Leader: m.self.Member, Program: view.Program,
	}
	if r, _ := l.retiming(); r != (ledger.Retiming{Unset: view.Clock.Unset}) {
		plan.Retiming = &r
	}
	links := slices.DeleteFunc(slices.Clone(l.downlinks), func(link *downlink) bool {
		member := view.Member(link.host.Member)
		return !link.greeted || member == nil || member.Retiring
	})
	slices.SortFunc(links, func(a, b *downlink) int { return cmp.Compare(a.host.Member, b.host.Member) })
	input := planner.Input{Components: graph.Components, Previous: l.previous(links)}
	for _, link := range links {
		plan.Hosts = append(plan.Hosts, link.host)
		input.Candidates = append(input.Candidates, link.candidate(view.Member(link.host.Member)))
	}
	plan.Cause = strings.Join(append(l.lostWithLeader(plan), l.causes...), "; ")
	placement := planner.Place(input)
	plan.Placement = make([]byte, len(graph.Components))
	refusals := map[string]int{}
	for c, on := range placement.On {
		if on != planner.Refused {
			plan.Placement[c] = byte(on + 1)
			continue
		}
		reason := placement.Reasons[c]
		if _, listed := refusals[reason]; !listed {
			refusals[reason] = len(plan.Refusals)
			plan.Refusals = append(plan.Refusals, ledger.Refusal{Reason: reason})
		}
		refusal := &plan.Refusals[refusals[reason]]
		refusal.Components = append(refusal.Components, c)
	}
	return plan, links
}

// lostWithLeader names the hosts of the last term's plan that this term's first plan lacks.
func (l *leader) lostWithLeader(plan *ledger.Plan) (causes []string) {
	view := l.tip.View
	for _, old := range view.Plan.Hosts {
		member := view.Member(old.Member)
		stays := slices.ContainsFunc(plan.Hosts, func(host ledger.Host) bool { return host.Member == old.Member })
		if view.Plan.Term != l.term && member != nil && !member.Retiring && !stays {
			causes = append(causes, member.Name+" was lost")
		}
	}
	return causes
}

// previous says which of the links ran each component last, following names across a deploy.
func (l *leader) previous(links []*downlink) []int {
	last, graph := &l.tip.View.Plan, l.tip.Graph
	previous := slices.Repeat([]int{planner.Refused}, len(graph.Components))
	if l.placed.Hash != last.Program {
		return previous
	}
	for c := range previous {
		if old, known := l.placed.Index(graph.Components[c].Name); known {
			host, _ := last.HostOf(old)
			previous[c] = slices.IndexFunc(links, func(link *downlink) bool {
				return link.host.Member == host.Member && (link.planned || !link.justLost())
			})
		}
	}
	return previous
}

// justLost reports whether the member's trouble is so recent that its work should move anyway.
func (link *downlink) justLost() bool {
	return link.hello.Shaky || link.peer.losses > 0 && link.member.now-link.peer.lostAt < maxReturnDelay
}

func (link *downlink) candidate(member *ledger.Member) planner.Candidate {
	m, condition := link.member, link.hello.Condition
	withdrawn := map[string]string{}
	offers := slices.DeleteFunc(slices.Concat(member.Offers, condition.Extra), func(offer string) bool {
		reason, is := condition.Withdrawn[offer]
		if is {
			withdrawn[offer] = reason
		}
		return is
	})
	return planner.Candidate{
		Name: member.Name, Offers: offers, Withdrawn: withdrawn, Unable: condition.Unable, Capacity: condition.Capacity,
		Leader: link.peer == m.me, Replica: link.hello.Seat != 0, Leaving: condition.Leaving,
		Unsteady: link.hello.Shaky || link.peer.losses > 0 && m.now-link.peer.lostAt < unsteadyFor,
	}
}

// start lets the hosts act on a plan that has been saved, unless another is already on its way.
func (l *leader) start(plan *ledger.Plan, links []*downlink) {
	l.member.env.Log("new plan", "epoch", plan.Epoch, "cause", plan.Cause)
	l.member.wakeAt(l.member.now)
	if l.tip.View.Plan.Epoch != plan.Epoch || !l.tip.Live(l.term) || l.tip.Graph.Hash != l.saved.Graph.Hash {
		return
	}
	l.running = plan.Epoch
	for i, link := range links {
		if !link.closed && slices.Contains(plan.Placement, byte(i+1)) {
			link.epoch, link.savedSteps, link.untold, link.held = plan.Epoch, 0, 0, nil
			link.putStart(runner.AppendStart(nil, l.saved, link.host, link.hello.Seat == 0))
		}
	}
}

// putStart sends a start in pieces, because its timers may not fit in a message.
func (link *downlink) putStart(start []byte) {
	for size := link.member.config.Tuning.PageBytes; len(start) > size; start = start[size:] {
		link.put(downStartPiece, link.epoch, start[:size])
	}
	link.put(downStart, link.epoch, start)
}
