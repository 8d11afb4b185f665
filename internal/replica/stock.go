package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/wire"
)

// The pieces of a large value reach a follower beside the log, where a plan can overtake them, and
// the entries that hold them come abridged. Nothing but speed depends on the stock: a follower that
// lacks a piece says so, and gets the entries whole. It outlasts a change of leader.

const (
	// stockBytes of one member's pieces are kept, which is more than a leader asks it for at once.
	stockBytes = 64 << 20
	// stockTime without use empties the stock, of pieces that never entered the log.
	stockTime = 30 * time.Second
	// abridgedEntry is the type of such an entry while it travels.
	abridgedEntry pb.EntryType = 100
)

// stock holds the pieces that have come ahead of their entries.
type stock struct {
	literals map[pieceKey][]byte
	shelves  map[ledger.MemberID]*shelf
	usedAt   time.Duration
}

type pieceKey struct {
	parcel uint64
	offset int
}

// shelf lists one member's pieces in the order in which they will enter the log.
type shelf struct {
	keys  []pieceKey
	bytes int
}

func keyOf(piece ledger.Piece) pieceKey { return pieceKey{piece.Parcel, piece.Offset} }

// Stock keeps a piece until its entry comes. Nobody may modify it meanwhile.
func (r *Replica) Stock(piece ledger.Piece) { r.stock.add(piece, r.Owner.Now()) }

func (s *stock) add(piece ledger.Piece, now time.Duration) {
	if len(piece.Literal()) == 0 || s.find(piece) != nil {
		return
	}
	if s.literals == nil {
		s.literals, s.shelves = map[pieceKey][]byte{}, map[ledger.MemberID]*shelf{}
	}
	own := s.shelves[piece.Member]
	if own == nil {
		own = &shelf{}
		s.shelves[piece.Member] = own
	}
	s.literals[keyOf(piece)], s.usedAt = piece.Data, now
	own.keys, own.bytes = append(own.keys, keyOf(piece)), own.bytes+len(piece.Data)
	for own.bytes > stockBytes {
		s.dropOldest(own)
	}
}

func (s *stock) find(piece ledger.Piece) []byte { return s.literals[keyOf(piece)] }

func (s *stock) dropOldest(own *shelf) {
	own.bytes -= len(s.literals[own.keys[0]])
	delete(s.literals, own.keys[0])
	own.keys = own.keys[1:]
}

// useUp drops the pieces of an entry that has been applied, and any that they have passed.
// Until then, the entry may come again.
func (r *Replica) useUp(entry *pb.Entry) {
	s := &r.stock
	if len(s.literals) == 0 || !hasPieces(entry) {
		return
	}
	s.usedAt = r.Owner.Now()
	for piece := range ledger.Pieces(entry.Data) {
		for own := s.shelves[piece.Member]; own != nil && len(own.keys) > 0 && s.find(piece) != nil; {
			s.dropOldest(own)
		}
	}
}

func (s *stock) poll(now time.Duration) (next time.Duration) {
	if len(s.literals) == 0 || now >= s.usedAt+stockTime {
		*s = stock{}
		return never
	}
	return s.usedAt + stockTime
}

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
