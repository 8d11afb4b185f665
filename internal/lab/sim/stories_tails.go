package sim

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// tailStories each aim at something that once made one recovery in many thousands late.
var tailStories = []story{
	{"hand-over-fails", 5, 3, (*world).handOverFails},
	{"small-packets-alone", 0, 3, func(w *world) { w.outlast(w.smallPackets(pick(&w.timeline, w.leader(), w.leader(), w.follower()))) }},
	{"flapping-alone", 0, 3, (*world).flapTwice},
	{"stalled-blobs", 4, 3, (*world).stalledBlobs},
	{"return-to-a-narrow-link", 3, 3, (*world).returnToANarrowLink},
	{"narrow-large-state", 0, 0, (*world).chaos},
	{"catch-up-under-load", 7, 3, (*world).catchUpUnderLoad},
	{"stranded-values", 0, 3, (*world).strandValues},
	{"unheard-leader", 3, 3, (*world).unheardLeader},
	{"near-flapping", 0, 3, (*world).nearFlapping},
	{"stranded-blobs", 0, 3, (*world).strandValues},
}

// handOverFails leaves a leader that would rather not lead, and one other holder at the end of a narrow
// relay, whose log is short whenever the leader resigns. The Body must be served between the attempts.
func (w *world) handOverFails() {
	w.relayed = true
	leader := w.leader()
	others := shuffled(&w.timeline, without(w.holders(), leader))
	for _, m := range w.machines {
		m.uplink = 2 * mbit
	}
	part := w.bring("one link cut", w.impairBothWays([]*machine{leader}, others[:1], cutting), leader, others[0])
	w.deploy()
	w.wait(w.between(0, 50*ms))
	w.outlast(all(w.powerCut(others[1]), part))
	w.wait(time.Second)
}

// returnToANarrowLink brings back a holder that has missed more log than its link carries in twice the limit.
// What else the leader has for it, such as its part in a plan, must not wait for that.
func (w *world) returnToANarrowLink() {
	away := w.follower()
	on := w.kill(away)
	end := w.surge(50)
	w.wait(8 * time.Second)
	end()
	w.draining = true
	w.review()
	w.wait(time.Second)
	w.linkRate = 2 * mbit
	on()
	w.wait(time.Second)
	saved := false
	away.process.do(func() {
		away.process.member.Submit(record.Command{Barrier: &struct{}{}}, func(_ record.Result, err *body.Error) { saved = err == nil })
	})
	w.await("an answer through the holder", 4*time.Second, func() bool { return saved })
	w.linkRate, w.draining = 0, false
	w.review()
}

// catchUpUnderLoad brings a holder back to links that the load keeps full. How soon values come on them is for narrow-large-state to judge.
func (w *world) catchUpUnderLoad() { w.returnUnderLoad(w.follower, 15*time.Second, settleLimit) }

func (w *world) returnUnderLoad(choose func() *machine, away, limit time.Duration) {
	on := w.kill(choose())
	w.wait(away)
	on()
	w.wait(3 * time.Second)
	w.await("every replica to be fit", limit, w.allAreFit)
}

func (w *world) allAreFit() bool {
	status := w.leader().process.member.Status()
	return len(status.Up) == len(w.members()) && len(status.Unfit) == 0
}

// strandValues leaves some components without a host while their inputs go on taking values.
func (w *world) strandValues() {
	var heals []heal
	for _, m := range w.members() {
		heals = append(heals, w.withdraw(m))
	}
	w.endure(15*time.Second, all(heals...))
}

// stalledBlobs stalls the disk that the leader keeps blobs on, and puts one holder out of its reach but not of the other's.
func (w *world) stalledBlobs() {
	leader, far, between := w.leader(), w.follower(), without(w.members(), w.holders()...)
	wake := w.stallState(leader)
	w.wait(pick(&w.timeline, 0, w.between(time.Second, 2*time.Second)))
	mend := all(w.impairBothWays([]*machine{far}, w.holders(), cutting), w.impairBothWays([]*machine{leader}, between, cutting))
	w.outlast(all(wake, w.bring("chain", mend, leader, far)))
}

// nearFlapping has the leader's links flap, near enough that it saves something in each gap.
func (w *world) nearFlapping() {
	w.spreadOut(pick(&w.timeline, 0, 20*ms, 50*ms))
	w.outlast(w.flap(w.leader()))
}

// unheardLeader holds up all the leader's links for less than it takes to lose a session. It must not wait for that.
func (w *world) unheardLeader() {
	leader, term := w.leader(), w.newest.Plan.Term
	mend := w.bring("held links", leader.unreliable(w.impairBothWays([]*machine{leader}, w.machines, flickering)), leader)
	p := leader.process
	p.do(func() { p.member.Submit(record.Command{Barrier: &struct{}{}}, func(record.Result, *body.Error) {}) })
	w.wait(1600 * ms)
	mend()
	w.await("another term", history.RecoveryLimit, func() bool { return w.newest.Plan.Term > term })
}

// flapTwice lays two rhythms of cuts over a holder's links, which hosts without datagrams must notice on each link alone.
func (w *world) flapTwice() {
	m := pick(&w.timeline, w.leader(), w.leader(), w.follower())
	w.outlast(all(w.flap(m), w.flap(m)))
}
