package model

// world is a state being changed under a Config. Each action reports whether it was possible.
type world struct {
	*Config
	state
}

func (w *world) campaign(m int) bool {
	self := &w.machines[m]
	if self.phase < follower || self.phase == leader || self.raft.term == w.Terms || !w.supports(m, self.raft.log) {
		return false
	}
	self.raft.term, self.raft.vote = self.raft.term+1, replicaID(m)
	self.phase, self.backed = candidate, false
	if w.SyncFirst {
		w.sync(m)
	}
	return true
}

func (w *world) propose(m int, away Holder) bool {
	self := &w.machines[m]
	if self.phase != leader || self.raft.log.length == w.Entries || away != Nobody && (!w.Records || w.leaving != Nobody) {
		return false
	}
	w.leaving = max(w.leaving, away)
	self.raft.log.entries[self.raft.log.length] = entry{self.raft.term, uint8(m), away}
	self.raft.log.length++
	if w.SyncFirst {
		w.sync(m)
	}
	return true
}

// sync completes m's pending write.
func (w *world) sync(m int) bool {
	self := &w.machines[m]
	if self.phase == off || self.raft == self.disk.raft {
		return false
	}
	self.disk.raft = self.raft
	if isPeer(m) {
		w.saveWitness(m)
	} else {
		w.count(m)
	}
	w.advance(m)
	return true
}

// advance draws the conclusions that wait for both a peer's answer and m's own sync.
func (w *world) advance(m int) {
	self := &w.machines[m]
	if self.phase == candidate && self.backed && self.raft == self.disk.raft {
		self.phase, self.backed = leader, false
	}
	safe := min(self.acked, self.disk.raft.log.length)
	if self.phase != leader || safe == 0 || self.raft.log.entries[safe-1].term != self.raft.term {
		return
	}
	for i, e := range self.raft.log.entries[:safe] {
		w.broken = w.broken || w.saved[i] != entry{} && w.saved[i] != e
		w.saved[i], w.away = e, max(w.away, e.away)
	}
}

// request delivers a candidate's or leader's message, and the answer too if answered.
func (w *world) request(from, to int, answered bool) bool {
	sender, receiver := &w.machines[from], &w.machines[to]
	if !w.Returns && (from == original || to == original) && (w.leaving == replicaID(from) || w.leaving == replicaID(to)) {
		return false
	}
	if sender.phase < candidate || receiver.phase < follower || receiver.raft.term > sender.raft.term || !w.hear(from, to) {
		return false
	}
	if receiver.raft.term < sender.raft.term {
		receiver.raft.term, receiver.raft.vote = sender.raft.term, 0
		receiver.follow()
	}
	var agreed bool
	if sender.phase == candidate {
		agreed = w.supports(to, sender.raft.log) && receiver.vote(replicaID(from), sender.raft.log)
	} else {
		agreed = receiver.accept(sender.raft.log)
	}
	w.sync(to)
	if !answered {
		return true
	}
	if !agreed || !w.hear(to, from) {
		return false
	}
	if sender.phase == candidate {
		sender.backed = true
	} else {
		sender.acked = sender.raft.log.length
	}
	w.advance(from)
	return true
}

func (m *machine) follow() { m.phase, m.backed, m.acked = follower, false, 0 }

func (m *machine) vote(replicaID Holder, theirs log) bool {
	if m.raft.vote != 0 && m.raft.vote != replicaID || theirs.rank() < m.raft.log.rank() {
		return false
	}
	m.raft.vote = replicaID
	return true
}

// accept compares only terms, as Raft does, so a term that is used twice goes unnoticed.
func (m *machine) accept(theirs log) bool {
	if m.phase == leader {
		return false
	}
	m.follow()
	own := &m.raft.log
	for i := range theirs.length {
		if i >= own.length || own.entries[i].term != theirs.entries[i].term {
			copy(own.entries[i:], theirs.entries[i:])
			own.length = theirs.length
			break
		}
	}
	return true
}
