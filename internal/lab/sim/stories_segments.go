package sim

import "time"

const neededStory, neededOfFiveStory = "needed-returns", "needed-returns-5"

// prepareNeededReturns has backlogs reach the disk, and outweigh the state.
func (w *world) prepareNeededReturns() {
	w.onDisplays, w.shared = true, w.oneIn(2)
	w.tuning.CheckpointBytes, w.tuning.ChunkBytes = pick(&w.timeline, 2<<10, 8<<10), pick(&w.timeline, 512, 4<<10)
}

// neededReturns has holders come back to large backlogs just as commits need them. Bulk stops reaching each once it
// has been counted on, and the next blow falls before it flows again. Every waiting value must stay on a majority of disks.
func (w *world) neededReturns() {
	if len(w.members()) == 5 {
		w.awaitFiveHolders()
	}
	defer w.guardCopies()()
	light, read := w.darken(), func() {}
	if !w.oneIn(4) { // A host that restarts has its display again.
		read = w.stallReaders()
	}
	if w.oneIn(2) {
		w.pileUpSlowly()
	}
	back := w.follower()
	on, unchoke := w.goAway(back), func() {}
	for range 1 + w.random.IntN(2) {
		w.pileUpSlowly()
		// Those that leave have the newest values, and so will be missed.
		others := shuffled(&w.timeline, without(w.holders(), w.leader(), back))
		var ons []heal
		for _, m := range others[:len(w.holders())/2] {
			ons = append(ons, w.goAway(m))
		}
		unchoke()
		w.wait(w.between(0, 500*ms))
		epoch := w.newest.Plan.Epoch
		on()
		w.watchFor(10*time.Second, func() bool { return w.newest.Plan.Epoch > epoch })
		unchoke = w.impair(w.machines, []*machine{back}, choking)
		back, on = others[0], all(ons...)
	}
	if w.oneIn(3) {
		light()
		light = func() {}
	}
	if w.linger(); w.oneIn(4) {
		w.deploy()
	}
	mend := w.strikeAfterReturn(back)
	w.wait(w.between(0, time.Second))
	on()
	w.wait(w.between(0, 3*time.Second))
	unchoke()
	if len(w.holders()) >= 3 && w.chores == 0 && !w.harmed {
		epoch := w.newest.Plan.Epoch
		w.awaitUnderLoad("a leader among those that are left", func() bool { return w.newest.Plan.Epoch > epoch || w.ledByARunningHost() })
	}
	mend()
	w.settle()
	light()
	read()
	w.unload()
}

// pileUpSlowly takes some seconds, so that each stream has several stored chunks.
func (w *world) pileUpSlowly() {
	perSecond := 400
	if w.tuning.PieceBytes > 0 || w.largeState {
		perSecond = 60
	}
	defer w.surge(perSecond)()
	w.wait(w.between(2*time.Second, 4*time.Second))
}

func (w *world) stallReaders() heal {
	var heals []heal
	for _, f := range w.readers[:len(w.workload.Outputs)] {
		heals = append(heals, w.stall(f))
	}
	return all(heals...)
}

func (w *world) goAway(m *machine) heal {
	if w.oneIn(2) {
		return w.pause(m, false)
	}
	return w.kill(m)
}

func (w *world) ledByARunningHost() bool {
	leader := w.leader()
	return leader.running() && leader.process.member.Status().Majority
}

// strikeAfterReturn takes from the Body one of the two holders that have the whole backlog.
func (w *world) strikeAfterReturn(away *machine) heal {
	switch w.random.IntN(6) {
	case 0, 5:
		_, unchoke := w.emptyHeir(away)
		w.wait(w.between(chokeTime, 2*chokeTime))
		unchoke()
	case 1:
		w.replace(w.leader())
	case 2:
		return w.emptyDisk(w.leader())
	case 3:
		return w.kill(w.leader())
	case 4:
		w.kill(w.victim())()
	}
	return func() {}
}
