package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Entries travel without the bytes of their pieces, and a follower makes them whole from its stock
// before Raft sees them. So nothing but speed depends on the stock: a follower that lacks a piece
// says so, and gets the entries whole.

// abridgedEntry is the type of such an entry while it travels.
const abridgedEntry pb.EntryType = 100

func hasPieces(entry *pb.Entry) bool {
	return entry.GetType() == pb.EntryNormal && ledger.OpensWithPiece(entry.Data)
}

// supply is what a leader believes of a seat's stock.
type supply struct {
	// The seat is sent the pieces of the entries from this index on. 0 means none.
	from uint64
	// lacks is the last entry that it could not restore.
	lacks uint64
}

// Supplying says that a seat is sent every piece that the leader proposes from now on.
func (r *Replica) Supplying(seat uint64) {
	last := r.log.last()
	for _, w := range r.writes {
		if n := len(w.entries); n > 0 {
			last = w.entries[n-1].GetIndex()
		}
	}
	if r.leading != 0 {
		r.supplied[seat] = supply{from: last + 1, lacks: r.supplied[seat].lacks}
	}
}

// NotSupplying ends Supplying.
func (r *Replica) NotSupplying(seat uint64) { delete(r.supplied, seat) }

// covers guesses whether the seat has an entry's pieces. An earlier leader has probably sent it those of its own.
func (s supply) covers(entry *pb.Entry, term uint64) bool {
	return entry.GetIndex() > s.lacks && (entry.GetTerm() < term || s.from != 0 && entry.GetIndex() >= s.from)
}

// abridge takes the bytes of pieces out of an append, where its receiver should have them.
func (r *Replica) abridge(message *pb.Message) {
	shared := true
	for i, entry := range message.Entries {
		if !hasPieces(entry) || !r.supplied[message.GetTo()].covers(entry, message.GetTerm()) {
			continue
		}
		if shared { // with the log
			message.Entries, shared = slices.Clone(message.Entries), false
		}
		message.Entries[i] = &pb.Entry{Term: entry.Term, Type: abridgedEntry.Enum(), Data: ledger.Abridge(entry.Data)}
	}
}

// restore makes an append whole again. If it cannot, it tells the sender and returns false.
func (r *Replica) restore(message *pb.Message) (ok bool) {
	if r.ledger != nil && message.GetIndex() < r.ledger.Index {
		message.Entries = nil // Raft ignores those of an append that starts before the commit
	}
	for _, entry := range slices.Backward(message.Entries) {
		if entry.GetType() != abridgedEntry {
			continue
		}
		if entry.Data, ok = ledger.Restore(entry.Data, r.stock.find); !ok {
			r.Owner.SendTo(message.GetFrom(), wire.AppendUints(r.Owner.Message(24), kindLacking, message.GetTerm(), entry.GetIndex()), false)
			return false
		}
		*entry.Type = pb.EntryNormal
	}
	return true
}

// receiveLacking has an append sent again, and whole up to the last entry that could not be restored.
func (r *Replica) receiveLacking(from uint64, in *wire.Reader) {
	term, index, s := in.Uint(), in.Uint(), r.supplied[from]
	if term != r.leading || r.leading == 0 || index <= s.lacks {
		return
	}
	s.lacks = index
	r.supplied[from] = s
	r.node.ReportUnreachable(from)
	r.node.Tick()
}
