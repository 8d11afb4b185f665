package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

var reachStories = []story{
	{"far-hosts-100", 0, 3, func(w *world) { w.farHosts(100 * ms) }},
	{"far-hosts-300", 0, 3, func(w *world) { w.farHosts(300 * ms) }},
	{"far-large-values", 0, 3, func(w *world) { w.farHosts(300 * ms) }},
	{"far-hosts", 0, 3, func(w *world) { w.farHosts(longestRoundTrip) }},
	{"far-flapping", 0, 3, (*world).farFlapping},
	{"far-senders", 0, 3, (*world).farSenders},
	{"far-restart", 0, 3, (*world).farRestart},
	{"far-plans", 5, 5, (*world).farPlans},
	{"far-link", 5, 5, (*world).farLink},
	{"successor-behind", 3, 3, (*world).successorBehind},
	{"leader-outside", 3, 3, (*world).leaderOutside},
	{"far-hub", 5, 5, (*world).farHub},
	{"line-of-four", 4, 3, (*world).lineOfFour},
	{"hub", 5, 5, func(w *world) { w.throughAHub(false) }},
	{"hub-dial-out", 5, 5, func(w *world) { w.throughAHub(true) }},
	{"hub-without-seat", 5, 3, (*world).hubWithoutReplica},
}

// farHosts loses a host, mostly the leader, at a distance.
func (w *world) farHosts(roundTrip time.Duration) {
	w.spreadOut(roundTrip)
	w.wait(3 * time.Second)
	w.outlast(w.powerCut(pick(&w.timeline, w.leader(), w.victim())))
}

// farFlapping leaves a far leader's links flapping for longer than the checker waits for its loss.
func (w *world) farFlapping() {
	w.spreadOut(pick(&w.timeline, farRoundTrip, longestRoundTrip))
	w.wait(3 * time.Second)
	w.endure(3*history.RecoveryLimit+time.Second, w.flap(w.leader()))
}

// farHub leaves far holders joined only through one of them.
func (w *world) farHub() {
	w.awaitFiveHolders()
	w.spreadOut(300 * ms)
	w.wait(3 * time.Second)
	w.relayed = true
	spokes := without(w.members(), w.follower())
	w.outlast(w.bring("one link cut", w.impair(spokes, spokes, cutting), spokes...))
}

// farRestart starts every host at once, a long way apart.
func (w *world) farRestart() {
	on := w.powerCut(w.members()...)
	w.spreadOut(longestRoundTrip)
	w.endure(time.Second, on)
}

// farSenders has clients as far from their hosts as those are from each other. Their credit must cover that leg too.
func (w *world) farSenders() {
	const span = 10 * time.Second
	perSecond := 60 * len(w.senders)
	w.spreadOut(300 * ms)
	w.kill(w.leader())() // contacts measure their distance as they begin
	w.recover()
	w.clientTrip, w.doubleSends = 300*ms, 1<<30
	w.review()
	end := w.surge(perSecond)
	w.wait(span)
	before := w.checker.Summary().Saved
	w.wait(span)
	end()
	if saved := w.checker.Summary().Saved - before; saved == 0 {
		w.fail("stuck: no value was saved in %v", span)
	} else if offered := int64(perSecond) * int64(span/time.Second); saved < offered*9/10 {
		w.noteMiss(fmt.Sprintf("slow-senders: %d values of %d were saved in %v", saved, offered, span), Miss{Unsaved: int(100 - 100*saved/offered)})
	}
	w.clientTrip = 0
	w.wait(time.Second)
	w.review()
}

// farPlans requires that no plan calls a live host lost, at a distance. How long recovery takes is for farHosts to judge.
func (w *world) farPlans() {
	w.awaitFiveHolders()
	w.spreadOut(pick(&w.timeline, 200*ms, 300*ms, longestRoundTrip))
	w.keepInPlans(w.members(), 5*time.Second)
	lost := w.leader()
	on := w.powerCut(lost)
	w.keepInPlans(without(w.members(), lost), 2*history.RecoveryLimit)
	w.spreadOut(0)
	on()
}

// farLink cuts one link of a far leader's. The host at its other end is in reach through the rest, so it stays in every plan.
func (w *world) farLink() {
	w.awaitFiveHolders()
	w.spreadOut(pick(&w.timeline, 200*ms, 300*ms))
	w.wait(5 * time.Second)
	w.relayed = true
	ends := []*machine{w.leader(), w.follower()}
	mend := w.bring("one link cut", w.impair(ends, ends, cutting), ends...)
	w.keepInPlans(w.members(), history.RecoveryLimit+time.Second)
	mend()
}

// keepInPlans lets d pass, in which every plan must count on all these machines.
func (w *world) keepInPlans(live []*machine, d time.Duration) {
	w.watchFor(d, func() bool {
		for _, m := range live {
			if plan := &w.newest.Plan; !slices.Contains(plan.Hosts, m.process.member.Self()) {
				w.fail("plan %d leaves out %s, which is up and in reach: %s", plan.Epoch, m.name, plan.Cause)
			}
		}
		return false
	})
}

func (w *world) awaitFiveHolders() {
	w.await("five holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 5 })
}

// throughAHub leaves three of five holders, of which two reach only the third. Any of them may have the longest log.
func (w *world) throughAHub(dialOut bool) {
	w.awaitFiveHolders()
	w.relayed = true
	leader := w.leader()
	others := shuffled(&w.timeline, without(w.members(), leader))
	left, spokes := others[:3], others[1:3]
	var part heal
	if dialOut {
		part = w.dialOut(spokes...)
	} else {
		part = w.bring("one link cut", w.impair(spokes, spokes, cutting), spokes...)
	}
	w.recover()
	w.loseWithLongestLogOn(pick(&w.timeline, left...), left, leader, others[3])
	part()
}

// hubWithoutReplica leaves two of three holders, joined only by a member that holds nothing.
func (w *world) hubWithoutReplica() {
	w.relayed = true
	leader := w.leader()
	left := without(w.holders(), leader)
	part := w.bring("one link cut", w.impair(left, left, cutting), left...)
	w.recover()
	w.loseWithLongestLogOn(pick(&w.timeline, left...), left, leader)
	part()
}

// lineOfFour leaves the leader two relays from a member that the other holders reach, so one of them must lead.
func (w *world) lineOfFour() {
	w.relayed = true
	leader, door, last := w.leader(), w.follower(), without(w.members(), w.holders()...)
	rest := without(w.holders(), door)
	ends := []*machine{leader, door}
	mend := all(w.impair(last, rest, cutting), w.impair(rest, last, cutting), w.bring("one link cut", w.impair(ends, ends, cutting), w.members()...))
	w.wait(history.RecoveryLimit)
	w.keepInPlans(w.members(), history.RecoveryLimit)
	mend()
}

// loseWithLongestLogOn lets only one of those left have the last entries of the machines that it then switches off.
func (w *world) loseWithLongestLogOn(ahead *machine, left []*machine, lost ...*machine) {
	mend := w.impair(lost, without(left, ahead), flickering)
	w.flurry()
	w.wait(50 * ms)
	on := w.powerCut(lost...)
	mend()
	w.outlast(on)
}

// successorBehind brings back the holder that would be the best leader, a few large entries behind,
// just as a worse one is elected. That one must not keep resigning for a successor that cannot win yet.
func (w *world) successorBehind() {
	const mostTerms = 8
	best, leader := w.follower(), w.leader()
	other := without(w.holders(), best, leader)[0]
	rejoin := w.split(best)
	w.recover()
	full := func(is bool) func(*msg.Condition) { return func(c *msg.Condition) { c.Full = is } }
	other.amend(full(true))
	w.wait(w.between(0, time.Second))
	term := w.newest.Plan.Term
	w.kill(leader)()
	leader.amend(full(true))
	rejoin()
	w.recover()
	if w.wait(3 * time.Second); w.newest.Plan.Term-term > mostTerms {
		w.fail("it took %d terms to hand the lead on", w.newest.Plan.Term-term)
	}
	other.amend(full(false))
	leader.amend(full(false))
}

// leaderOutside has the leader come to need a relay. It must hand the lead over, and the Body then outlives the relay.
func (w *world) leaderOutside() {
	phone := w.leader()
	phone.amend(func(c *msg.Condition) { c.Outside = true })
	if w.wait(timing.UnsteadyFor); w.leader() == phone {
		w.fail("%s still leads from outside", phone.name)
	}
	w.outlast(w.split(phone))
	phone.amend(func(c *msg.Condition) { c.Outside = false })
}
