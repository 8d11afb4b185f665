package sim

import "time"

// tailStories each aim at something that once made one recovery in many thousands late.
var tailStories = []story{
	{"hand-over-fails", 5, 3, (*world).handOverFails},
	{"small-packets-alone", 0, 3, func(w *world) { w.outlast(w.smallPackets(pick(&w.timeline, w.leader(), w.leader(), w.follower()))) }},
	{"stalled-blobs", 4, 3, (*world).stalledBlobs},
	{"stranded-values", 0, 3, (*world).strandValues},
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
	w.wait(w.between(time.Second, 2*time.Second))
	mend := all(w.impairBothWays([]*machine{far}, w.holders(), cutting), w.impairBothWays([]*machine{leader}, between, cutting))
	w.outlast(all(wake, w.bring("chain", mend, leader, far)))
}
