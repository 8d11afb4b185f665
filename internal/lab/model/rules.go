package model

// coarse reports whether marks can be abridged. Two marks then fail to cover each other only
// across the image, so it is enough to count the original's first sync after it.
func (w *world) coarse() bool { return w.Fault != NoFault && w.has(BootChain) }

func (w *world) count(m int) {
	self := &w.machines[m]
	if !w.coarse() || w.imaged && m == original && self.boot == 0 && self.disk.chain[0] == 1 {
		self.disk.chain[self.boot]++
	}
}

// announced is the mark that rides on m's messages.
func (w *world) announced(m int) mark {
	self := &w.machines[m]
	current := mark{self.boot, self.disk.chain[self.boot], self.disk.chain.total()}
	if !w.has(AnnounceAfterSync) && self.raft != self.disk.raft {
		current.count++
		current.total++
	}
	return current
}

func (w *world) covers(m int, witness mark) bool {
	current := w.announced(m)
	switch {
	case !w.has(BootChain):
		return current.total >= witness.total
	case witness.boot == current.boot:
		return current.count >= witness.count
	default:
		return w.machines[m].disk.chain[witness.boot] >= witness.count
	}
}

// hear notes the sender's mark, and reports whether its message is let in.
func (w *world) hear(from, to int) bool {
	if isPeer(from) {
		return true
	}
	if !w.covers(from, w.machines[to].witness) {
		return !w.has(Refuse)
	}
	w.machines[to].witness = w.announced(from)
	return true
}

// saveWitness is part of a peer's own writes. The write on a timer could only add evidence, so
// the search leaves it out, except as CalmCuts.
func (w *world) saveWitness(peer int) {
	if w.has(SaveMarks) {
		w.machines[peer].disk.witness = w.machines[peer].witness
	}
}

// answer is a peer's greeting to a boot that is in doubt.
func (w *world) answer(peer, m int) bool {
	self, greeter := &w.machines[m], &w.machines[peer]
	if self.phase == off || !self.disk.doubted || self.answers[peer-peerB] != 0 {
		return false
	}
	if w.has(Marks) && !w.covers(m, greeter.witness) {
		return w.retire(m)
	}
	w.hear(m, peer)
	if w.has(SaveBoot) {
		w.sync(peer) // writes complete in order
		w.saveWitness(peer)
	}
	self.answers[peer-peerB] = 1
	if w.has(Guard) {
		self.answers[peer-peerB] += greeter.raft.log.rank()
	}
	return true
}

// enough reports whether the answers from logs of at most this rank clear m.
func (w *world) enough(m int, rank uint8) bool {
	answers := w.machines[m].answers
	b, c := answers[0] != 0 && answers[0]-1 <= rank, answers[1] != 0 && answers[1]-1 <= rank
	switch {
	case w.Policy == Trusting, w.Policy == Recorded && w.away == A:
		return b || c
	case w.Policy == Recorded && w.away == B:
		return c
	case w.Policy == Recorded && w.away == C:
		return b
	}
	return b && c
}

// supports reports whether m may stand or vote for a log.
func (w *world) supports(m int, l log) bool {
	return !w.machines[m].disk.doubted || !w.has(Check) || w.enough(m, l.rank())
}

func (w *world) join(m int) bool {
	self := &w.machines[m]
	if self.phase != calling || w.has(Check) && !w.enough(m, anyRank) {
		return false
	}
	self.phase = follower
	return true
}

// giveUp drops the guard, as a timer would, or the loss of the holder that it waits for.
func (w *world) giveUp(m int) bool {
	self := &w.machines[m]
	if w.has(KeepGuard) || self.phase < follower {
		return false
	}
	self.disk.doubted = false
	return true
}

func (w *world) retire(m int) bool {
	w.machines[m] = machine{disk: w.machines[m].disk}
	w.machines[m].disk.retired = true
	return true
}

// start boots m from its disk. The peers' disks are honest, so leaving out their own checks only allows more.
func (w *world) start(m int, rebooted bool) {
	d := w.machines[m].disk
	self := machine{disk: d, phase: follower, raft: d.raft, witness: d.witness}
	if !isPeer(m) {
		self.disk.retired, self.disk.doubted = false, rebooted || d.doubted && w.has(KeepDoubt)
		if self.disk.doubted {
			self.phase = calling
		}
		if w.imaged || !w.coarse() {
			w.boots++
			self.boot, self.disk.chain[w.boots] = w.boots, 1
		}
	}
	w.machines[m] = self
}

// restart starts these machines' processes again, at the cost of one power cut.
func (w *world) restart(rebooted bool, victims ...int) (some bool) {
	if w.powerCuts == w.PowerCuts {
		return false
	}
	for _, m := range victims {
		if self := &w.machines[m]; self.phase != off || self.disk.retired && !w.has(RetireForGood) {
			if w.CalmCuts && isPeer(m) {
				w.saveWitness(m)
			}
			w.start(m, rebooted)
			some = true
		}
	}
	w.powerCuts++
	return some
}

func (w *world) takeImage() bool {
	if w.Fault == NoFault || w.imaged {
		return false
	}
	if w.imaged = true; w.Fault != EmptyDisk {
		w.machines[double].disk = w.machines[original].disk
	}
	return true
}

func (w *world) startDouble() bool {
	if !w.imaged || w.doubled {
		return false
	}
	w.doubled = true
	behind := w.machines[double].disk.chain != w.machines[original].disk.chain
	if w.Fault != Clone && w.Fault != CloneElsewhere {
		w.machines[original] = machine{}
	}
	if w.Fault == EmptyDisk && w.has(OneCreation) || w.Fault == FileCopy && w.has(FileIdentity) ||
		w.Fault == ImageSameKernel && w.has(SyncMarker) && behind || w.Fault == CloneElsewhere && w.has(MachineIdentity) {
		return w.retire(double)
	}
	w.start(double, w.Fault != ImageSameKernel)
	return true
}
