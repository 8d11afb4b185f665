package replica

import "slices"

// Appended is the index of the last entry, on the disk or on its way there. It is 0 if Raft may have more since Advance.
func (r *Replica) Appended() uint64 {
	if r.node.HasReady() {
		return 0
	}
	for _, w := range slices.Backward(r.writes) {
		if n := len(w.entries); n > 0 {
			return w.entries[n-1].GetIndex()
		}
	}
	return r.log.last()
}

// Holds reports whether this disk has an entry that a term's leader made, and took it within that term.
func (r *Replica) Holds(index, term uint64) bool {
	found, _ := r.log.Term(index)
	return r.Started() && r.err == nil && found == term && r.meta.term == term
}

// Matched is how much of the log a follower is known to hold.
func (r *Replica) Matched(replicaID uint64) (index uint64) {
	r.Progress(func(id, match uint64, _ bool) {
		if id == replicaID {
			index = match
		}
	})
	return index
}

// Foretells takes an entry that this leader Holds, with no change of holders under way. It reports whether a follower
// has been sent that entry, and will commit it by syncing it. From then on, ConfirmLead waits for it.
func (r *Replica) Foretells(replicaID, index uint64) bool {
	if replicaID == 0 || r.thrift.sentUpTo(replicaID, index) < index ||
		!r.ledger.View.Holders.Majority(func(id uint64) bool { return id == replicaID || id == r.meta.replicaID }) {
		return false
	}
	r.checks.foretold = max(r.checks.foretold, index)
	return true
}

// Favour says that a follower had best get the next entry at once: its own clients wait for the commit, or it has just worked on the values.
func (r *Replica) Favour(replicaID uint64) { r.thrift.favour(replicaID) }
