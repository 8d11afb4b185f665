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

func (w *world) refutes(peer, m int) bool {
	return !w.covers(m, w.machines[peer].witness) || !w.covers(m, w.machines[peer].hearsay)
}

// hear notes the sender's mark, and reports whether its message is let in.
func (w *world) hear(from, to int) bool {
	if isPeer(from) {
		return true
	}
	if w.refutes(to, from) {
		return !w.has(Refuse)
	}
	w.machines[to].witness, w.machines[to].hearsay = w.announced(from), mark{}
	return true
}

// saveWitness is part of a peer's own writes. The write on a timer could only add evidence, so
// the search leaves it out, except as CalmCuts.
func (w *world) saveWitness(peer int) {
	if w.has(SaveWitness) {
		w.machines[peer].disk.witness = w.machines[peer].witness
	}
}

// greet is a peer's answer to m's roll call.
func (w *world) greet(peer, m int) bool { return w.answer(peer, m, w.has(SaveBoot), w.has(Floor)) }

// inquire is a peer's answer through the other, which has greeted m.
func (w *world) inquire(peer, m int) bool {
	return w.Quorum == Unsplit && w.has(Inquiry) && w.machines[m].greeted == 1<<otherPeer(peer) &&
		w.answer(peer, m, w.has(SaveBoot) && !w.Stalls, w.has(Floor) && w.has(PassFloor))
}

func (w *world) answer(peer, m int, saves, givesFloor bool) bool {
	self, greeter := &w.machines[m], &w.machines[peer]
	if self.phase != calling || self.greeted>>peer&1 != 0 {
		return false
	}
	if w.has(Witness) && w.refutes(peer, m) {
		return w.retire(m)
	}
	w.hear(m, peer)
	if saves {
		w.saveWitness(peer)
	}
	if givesFloor {
		self.floor = max(self.floor, greeter.raft.log.rank())
	}
	self.greeted |= 1 << peer
	return true
}

func (w *world) endRollCall(m int) bool {
	self := &w.machines[m]
	if self.phase != calling || w.has(RollCall) && !w.heardEnough(m) {
		return false
	}
	self.phase, self.greeted = follower, 0
	return true
}

func (w *world) heardEnough(m int) bool {
	self := &w.machines[m]
	absent := peerB
	switch self.greeted {
	case 0:
		return false
	case 1<<peerB | 1<<peerC:
		return true
	case 1 << peerB:
		absent = peerC
	}
	knowsMore := !w.covers(m, w.machines[absent].witness) ||
		w.machines[absent].raft.log.rank() > max(self.floor, self.raft.log.rank())
	return w.Quorum == Majority || w.Quorum == Informed && !knowsMore || w.Quorum == Unsplit && !w.has(Inquiry)
}

func (w *world) retire(m int) bool {
	w.machines[m] = machine{disk: w.machines[m].disk}
	w.machines[m].disk.retired = true
	return true
}

// start boots m from its disk. Of a peer's own roll call only Recollect is kept, which allows more.
func (w *world) start(m int) {
	d := w.machines[m].disk
	self := machine{disk: d, phase: follower, raft: d.raft, witness: d.witness}
	if !isPeer(m) {
		self.phase, self.disk.retired = calling, false
		if w.imaged || !w.coarse() {
			w.boots++
			self.boot, self.disk.chain[w.boots] = w.boots, 1
		}
	} else if w.Quorum == Unsplit && w.has(Recollect) {
		self.hearsay = w.machines[otherPeer(m)].witness
	}
	w.machines[m] = self
}

func (w *world) powerCut(m int) bool {
	self := &w.machines[m]
	if w.powerCuts == w.PowerCuts || self.phase == off && (!self.disk.retired || w.has(RetireForGood)) {
		return false
	}
	if w.CalmCuts && isPeer(m) {
		w.saveWitness(m)
	}
	w.powerCuts++
	w.start(m)
	return true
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
	w.start(double)
	return true
}
