package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Raft hands over an entry only once this disk has it, though the followers may be a majority without this disk. So a
// leader takes committed entries from its writes that are under way, and passes over them when Raft hands them over.
//
// Its ledger is then ahead of its log, and may stay so after the term. A restart finds an ordinary replica that is behind,
// because a checkpoint waits for the log, and so does what the member says of its blobs. See journal/cards.md.

// applyAhead applies those entries.
func (r *Replica) applyAhead() {
	for entry := r.nextAhead(); entry != nil && r.mayApply(); entry = r.nextAhead() {
		r.applyEntries(entry)
		r.aheadTo = entry.GetIndex()
	}
}

// nextAhead returns the ledger's next entry, if that may be applied before this disk has it.
func (r *Replica) nextAhead() *pb.Entry {
	// Senders no longer wait for this disk, so only the last of these tests bounds what waits for it in memory.
	if r.leading == 0 || r.meta.commit <= max(r.ledger.Index, r.log.last()) || r.unsyncedBytes > inflightBytes {
		return nil
	}
	// Raft drops a change of holders until it has itself handed over the one before, and all entries of earlier terms.
	if r.ledger.Term != r.leading && r.node.BasicStatus().Applied < r.ledger.Index {
		return nil
	}
	next := r.ledger.Index + 1
	for _, w := range slices.Backward(r.writes) {
		if len(w.entries) == 0 || w.entries[0].GetIndex() > next {
			continue
		}
		if at := next - w.entries[0].GetIndex(); at < uint64(len(w.entries)) && w.entries[at].GetTerm() == r.leading && w.entries[at].GetType() == pb.EntryNormal {
			return w.entries[at]
		}
		break
	}
	return nil
}

// isAhead reports whether the ledger has applied entries that this disk lacks.
func (r *Replica) isAhead() bool { return r.ledger.Index > r.log.last() }

func dataBytes(entries []*pb.Entry) (bytes int) {
	for _, entry := range entries {
		bytes += len(entry.Data)
	}
	return bytes
}
