package replica

import (
	"bytes"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// The pieces of a large value reach a follower beside the log, where a plan can overtake them, and
// wait in its stock for their entries. The stock outlasts a change of leader.

// stockTime without use empties a shelf, of pieces that never entered the log.
const stockTime = 30 * time.Second

// stock holds the pieces that have come ahead of their entries.
type stock struct {
	literals map[pieceKey][]byte
	shelves  map[ledger.MemberID]*shelf
}

type pieceKey struct {
	parcel uint64
	offset int
}

// shelf lists one member's pieces in the order in which they will enter the log.
type shelf struct {
	keys   []pieceKey
	bytes  int
	usedAt time.Duration
}

func keyOf(piece ledger.Piece) pieceKey { return pieceKey{piece.Parcel, piece.Offset} }

// Stock keeps a piece until its entry comes.
func (r *Replica) Stock(piece ledger.Piece) { r.stock.add(piece, r.StockBytes, r.Owner.Now()) }

func (s *stock) add(piece ledger.Piece, room int, now time.Duration) {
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
	// Without a copy, a few bytes could keep a whole step or message in memory.
	s.literals[keyOf(piece)], own.usedAt = bytes.Clone(piece.Data), now
	own.keys, own.bytes = append(own.keys, keyOf(piece)), own.bytes+len(piece.Data)
	for own.bytes > room {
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
	for piece := range ledger.Pieces(entry.Data) {
		for own := s.shelves[piece.Member]; own != nil && len(own.keys) > 0 && s.find(piece) != nil; {
			own.usedAt = r.Owner.Now()
			s.dropOldest(own)
		}
	}
}

func (s *stock) poll(now time.Duration) (next time.Duration) {
	next = never
	for member, own := range s.shelves {
		for len(own.keys) > 0 && now >= own.usedAt+stockTime {
			s.dropOldest(own)
		}
		if len(own.keys) == 0 {
			delete(s.shelves, member)
		} else {
			next = min(next, own.usedAt+stockTime)
		}
	}
	if len(s.literals) == 0 {
		*s = stock{}
	}
	return next
}
