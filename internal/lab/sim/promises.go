package sim

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// observe passes what a process believes to the checker.
func (w *world) observe(p *process) {
	if w.outsidePromises {
		return
	}
	status := p.member.Status()
	if status.Removed {
		w.after(0, p.leave)
		return
	}
	v, program := status.View, p.member.Program()
	for _, member := range v.Members {
		if !v.Outlined {
			w.names[member.ID] = member.Name
		}
	}
	if status.Leader != 0 && slices.Contains(v.Plan.Hosts, status.Self) {
		p.keptTime = v.Clock.Term
	}
	claim := history.Claim{
		Host: p.name, Boot: status.Self.Boot, Body: v.Body.String(), Majority: status.Majority,
		Height: v.Height, Head: v.Head.String(), Epoch: v.Plan.Epoch,
		Holders: view.Names(v.Roster().Holders), Outgoing: view.Names(v.Roster().Outgoing),
	}
	if v.Outlined { // It has no names.
		claim.Holders, claim.Outgoing = nil, nil
	}
	if v != p.shown && program != nil && program.Hash == v.Plan.Program {
		p.shown = v
		w.describePlan(&claim, &v.Plan, program.Graph)
	}
	w.checker.Claimed(claim, w.now)
	if status.Disk != "" && !p.suspect && !p.diskless && !strings.Contains(status.Disk, "stalled") {
		w.fail("%s distrusts a healthy disk: %s", p.name, status.Disk)
	}
	if status.Rebooted && !p.rebooted {
		w.fail("%s doubts its disk, though only its process has restarted", p.name)
	}
	// A replica that is cleared doubts its disk again if it restarts before that is written.
	p.rebooted = p.rebooted && (status.Rebooted || p.diskless || len(p.drive.queue) > 0 || p.drive.failure != nil)
	if status.Forked {
		w.checker.Report(history.Fork, "%s has met another history", p.name)
	}
	if v.Height > w.newest.Height && !v.Outlined {
		w.advance(v)
	}
}

func (w *world) describePlan(claim *history.Claim, plan *view.Plan, graph *graph.Graph) {
	claim.Placement, claim.Refused = map[string]string{}, map[string]string{}
	for _, host := range plan.Hosts {
		claim.Live = append(claim.Live, w.names[host.Member])
	}
	calm := w.recovery != nil && len(w.fit()) == len(w.members()) && w.now > w.reviewedAt+history.RecoveryLimit
	for _, m := range w.fit() {
		if plan.Epoch > w.newest.Plan.Epoch && w.newest.MemberByKey(m.key) != nil && !m.retiring && !m.remote {
			claim.Live = append(claim.Live, m.name)
			if calm && w.now >= m.restartingUntil && slices.Contains(w.recoveringOn, m.name) {
				claim.Undisturbed = append(claim.Undisturbed, m.name)
			}
		}
	}
	for c, component := range graph.Components {
		if host, placed := plan.HostOf(c); placed {
			claim.Placement[component.Name] = w.names[host.Member]
		} else {
			claim.Refused[component.Name] = plan.Reason(c)
		}
	}
	for _, c := range plan.Relays {
		claim.Relays = append(claim.Relays, graph.Components[c].Name)
	}
	if plan.Epoch > w.refusedEpoch {
		w.refusedEpoch, w.refusedNow = plan.Epoch, claim.Refused
	}
}

// advance notes the newest view that any host has.
func (w *world) advance(view *view.View) {
	before := w.newest
	w.newest = view
	w.noteBlobSecret()
	w.trace("the Body", "is at height", view.Height, "epoch", view.Plan.Epoch, view.Plan.Cause, "holders", view.Holders, "leader", w.names[view.Plan.Leader])
	if !slices.Equal(before.Holders.Voters, view.Holders.Voters) || len(before.Needed().Outgoing) != len(view.Needed().Outgoing) {
		w.reviewHolders()
	}
}

// reviewHolders is review for the Body's own change of holders, which gives it no more time for a recovery that is under way.
func (w *world) reviewHolders() {
	if w.recovery != nil && slices.Equal(w.reliable(), w.recoveringOn) && len(w.outcasts()) == 0 && !w.anyOutcasts {
		if _, done := w.recovery.Took(); !done {
			return
		}
	}
	w.review()
}

func (m *machine) leave() {
	if !m.gone {
		if !m.retiring {
			m.fail("%s believes that it was removed", m.name)
		}
		m.gone = true
		m.stop(false)
		m.review()
	}
}

// oldestLanguage is that of the programs which the serving hosts have.
func (w *world) oldestLanguage() version.Number {
	oldest := w.language()
	for _, m := range w.machines {
		if m.serves() && m.process.member.Program() != nil && len(m.process.member.Program().Nodes) > 0 {
			oldest = min(oldest, m.process.member.Program().Language)
		}
	}
	return oldest
}

// review tells the checker what is promised from now on. It is called after every change.
func (w *world) review() {
	w.timeRecovery()
	w.checker.Heal()
	w.refusedBefore, w.reviewedAt, w.copyAwaited = w.refusedNow, w.now, 0
	outcasts := w.outcasts()
	if w.anyOutcasts = len(outcasts) > 0; w.anyOutcasts {
		w.checker.Cut(w.now, outcasts...)
	}
	w.checker.Excuse()
	if w.recovery = nil; w.draining || w.excused != noExcuse || len(w.senders) == 0 {
		return
	}
	if live := w.reliable(); len(live) > 0 {
		w.trace("the Body", "must recover on", live)
		w.checker.Language(w.oldestLanguage())
		w.recovery, w.recoveringOn = w.checker.Disturbed(w.now, live), live
		w.allowForTravel()
	}
}

// outcasts names the hosts from which no chain of links leads to a majority of the holders.
func (w *world) outcasts() (names []string) {
	present := filter(w.machines, (*machine).running)
	for _, m := range w.machines {
		side := reach(m, present, w.linked)
		// Half of a joint majority is enough, as the other half may be about to go.
		majority := view.Holders{Voters: w.newest.Holders.Voters}.Majority(func(replicaID uint64) bool {
			member := w.newest.MemberByReplica(replicaID)
			// A replica that its member has given up may live on in a clone, or in its original.
			return slices.ContainsFunc(side, func(other *machine) bool {
				return member == nil && other.suspect || member != nil && other.key == member.Key
			})
		})
		if !majority && !m.cloned {
			names = append(names, m.name)
		}
	}
	return names
}

// reach returns m and those of among that are joined to it, directly or not.
func reach(m *machine, among []*machine, joined func(a, b *machine) bool) []*machine {
	side := []*machine{m}
	for i := 0; i < len(side); i++ {
		for _, other := range among {
			if joined(side[i], other) && !slices.Contains(side, other) {
				side = append(side, other)
			}
		}
	}
	return side
}

// fit returns the machines that the promises count on.
func (w *world) fit() []*machine {
	return filter(w.machines, func(m *machine) bool {
		return m.running() && m.shaky == 0 && !m.process.diskless && !m.process.condition.Leaving && !m.cloned
	})
}

// awaitCopies starts the time for recovery again while a majority needs a long copy of the state,
// provided that the copy has advanced since the last survey, and for at most longestCopyWait in all.
func (w *world) awaitCopies() {
	fit := w.fit()
	copying := filter(fit, func(m *machine) bool {
		before := m.process.copied
		m.process.copied = m.process.member.Status().Copied
		return before > 0 && m.process.copied > before
	})
	if len(copying) > 0 && !w.canDecide(without(fit, copying...)) {
		awaited := w.copyAwaited
		if w.recovery != nil {
			awaited += w.now - w.reviewedAt
		}
		if awaited > longestCopyWait {
			return
		}
		w.trace("the Body", "is waiting for a copy to", copying[0].name)
		w.review()
		w.copyAwaited = awaited
	}
}

// reliable names the hosts that any leader must be able to use, if there must be a leader.
func (w *world) reliable() (names []string) {
	running, fit := filter(w.machines, (*machine).running), w.fit()
	for _, m := range fit {
		side := reach(m, fit, w.linked)
		// An unfit machine may lead all the same.
		central := !slices.ContainsFunc(reach(m, running, w.linked), func(other *machine) bool { return !w.inReach(m, other) })
		if central && !m.retiring && !m.remote && w.canDecide(side) {
			names = append(names, m.name)
		}
	}
	return names
}

// canDecide reports whether these machines hold a majority of intact replicas that all reach each
// other. The holders are those that status shows, so a swap counts as done once it is reported done.
func (w *world) canDecide(side []*machine) bool {
	var clique []*machine
	for _, m := range side {
		if !slices.ContainsFunc(clique, func(other *machine) bool { return !w.inReach(m, other) }) {
			clique = append(clique, m)
		}
	}
	intact := func(replicaID uint64) bool {
		member := w.newest.MemberByReplica(replicaID)
		return member != nil && slices.ContainsFunc(clique, func(m *machine) bool {
			return m.key == member.Key && slices.Contains(m.sound, member.ReplicaBoot) && !m.mayWait(clique)
		})
	}
	return w.newest.Needed().Majority(intact)
}

// replicatesAsDue reports whether a member has a replica if it offers storage, and otherwise only as a holder that is needed.
// A blind holder always has one. A sleeper holds only for want of members that stay on.
func replicatesAsDue(v *view.View, member *view.Member) bool {
	wakeful := filter(v.Members, func(m view.Member) bool { return m.MayHold() && !v.Sleeps(&m) })
	storers, votes := v.Storers(), v.Holders.Votes(member.ReplicaID)
	switch sleeps := v.Sleeps(member); {
	case v.KeepsOneSeat():
		return standsAsChosen(v, member)
	case sleeps && votes && len(wakeful) >= len(v.Holders.Voters) && (len(v.Holders.Voters) > 1 || storers > 0 || !member.Stores()):
		return false
	case member.Blind && member.MayHold() && !votes:
		return member.ReplicaID != 0
	case member.Remote && member.ReplicaID != 0:
		return votes && len(wakeful) <= len(v.Holders.Voters)
	case member.Stores() && !v.Barred(member):
		return member.ReplicaID != 0 && (votes || sleeps || storers > len(v.Holders.Voters))
	}
	return member.ReplicaID == 0 || votes && !member.Declines && storers < len(v.Holders.Voters)
}

// settled reports whether every member is up to date and has the role that the design gives it.
func (w *world) settled() bool {
	view := w.newest
	for _, member := range view.Members {
		m := w.machine(member.Name)
		if member.Retiring || !m.running() || member.Declines != m.declines || !replicatesAsDue(view, &member) {
			return false
		}
		status := m.process.member.Status()
		planned := slices.Contains(view.Plan.Hosts, status.Self) != member.Remote
		if !status.Majority || status.Disk != "" || status.View.Height != view.Height || !planned || len(status.Up) < len(view.Members) {
			return false
		}
		// An emptied disk is a healthy one, and the view names its old replica until the leader has given it another.
		if m.suspect && slices.Contains(status.Unfit, member.ID) {
			return false
		}
	}
	if slices.ContainsFunc(view.Holders.Voters, func(replicaID uint64) bool { return view.MemberByReplica(replicaID) == nil }) {
		return false
	}
	wanted := 3
	if view.Eligible() < 3 || view.KeepsOneSeat() {
		wanted = 1
	}
	return len(view.Needed().Outgoing) == 0 && len(view.Holders.Voters) >= wanted && view.Plan.Program == view.Program
}
