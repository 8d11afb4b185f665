package replica

import (
	"bytes"
	"runtime"
	"testing"
	"time"
	"weak"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// postbox is an Owner that keeps the last message.
type postbox struct {
	Owner
	last []byte
}

func (*postbox) Now() time.Duration                        { return time.Hour }
func (*postbox) Reaches(uint64) bool                       { return true }
func (*postbox) Message(int) []byte                        { return nil }
func (p *postbox) SendTo(_ uint64, message []byte, _ bool) { p.last = message }

const stockBytes = 64 << 20

func stocking(link *postbox) *Replica {
	return &Replica{Config: Config{Owner: link, StockBytes: stockBytes}}
}

func pieceOf(parcel uint64, offset, bytes int) ledger.Piece {
	data := make([]byte, bytes)
	data[0] = byte(offset)
	return ledger.Piece{Member: 1, Parcel: parcel, Size: 32 << 20, Offset: offset, Span: ledger.Span{Data: data}}
}

func entryOf(at Position, pieces ...ledger.Piece) *pb.Entry {
	data := ledger.BeginEntry(nil, 5, 0)
	for _, piece := range pieces {
		data = piece.AppendField(data)
	}
	return &pb.Entry{Index: &at.Index, Term: &at.Term, Data: wire.AppendBytes(data, ledger.Unwrap(1))}
}

// appended returns an entry as a leader of term 3 sends it to seat 2, and the size of the message.
func appended(s supply, entry *pb.Entry) (*pb.Message, int) {
	link := &postbox{}
	leader := &Replica{Config: Config{Owner: link}, consensus: consensus{supplied: map[uint64]supply{2: s}}}
	leader.transmit(&pb.Message{Type: pb.MsgApp.Enum(), To: new(uint64(2)), Term: new(uint64(3)), Index: new(*entry.Index - 1), Entries: []*pb.Entry{entry}})
	in := wire.NewReader(link.last[1:])
	return readMessage(1, &in), len(link.last)
}

func TestOnlyEntriesWhosePiecesASeatShouldHaveAreAbridged(t *testing.T) {
	for _, c := range []struct {
		supply   supply
		at       Position
		abridged bool
	}{
		{supply{from: 7}, Position{7, 3}, true},
		{supply{from: 7}, Position{6, 3}, false},
		{supply{}, Position{7, 3}, false},
		{supply{}, Position{7, 2}, true},
		{supply{lacks: 7}, Position{7, 2}, false},
		{supply{from: 7, lacks: 8}, Position{9, 3}, true},
	} {
		entry := entryOf(c.at, pieceOf(1, 0, 1000))
		if _, size := appended(c.supply, entry); size < 100 != c.abridged || len(entry.Data) < 1000 {
			t.Errorf("with %+v, an entry of %d bytes at %v took %d", c.supply, len(entry.Data), c.at, size)
		}
	}
}

func TestAnAbridgedEntryIsRestoredExactlyOrAskedForWhole(t *testing.T) {
	first, second, wrong := pieceOf(1, 0, 1000), pieceOf(1, 1000, 500), pieceOf(1, 1000, 500)
	wrong.Data[9]++
	entry := entryOf(Position{7, 3}, first, second)
	for i, stocked := range [][]ledger.Piece{{first, second}, {first}, {first, wrong}} {
		link := &postbox{}
		follower := stocking(link)
		for _, piece := range stocked {
			follower.Stock(piece)
		}
		message, _ := appended(supply{from: 1}, entry)
		restored, got := follower.restore(message), message.Entries[0]
		if i == 0 && (!restored || got.GetType() != pb.EntryNormal || !bytes.Equal(got.Data, entry.Data)) {
			t.Error("the entry did not come back as it was")
		}
		if i > 0 && (restored || !bytes.Equal(link.last, []byte{kindLacking, 3, 7})) {
			t.Errorf("with stock %d, restored is %v and the leader is told %v", i, restored, link.last)
		}
	}
}

func TestTheStockKeepsOnlyWhatMayStillBeNeeded(t *testing.T) {
	r := stocking(&postbox{})
	abandoned, applied, next := pieceOf(1, 0, 10), pieceOf(2, 0, 10), pieceOf(2, 10, 10)
	for _, piece := range []ledger.Piece{abandoned, applied, next} {
		r.Stock(piece)
	}
	if r.useUp(entryOf(Position{7, 3}, applied)); len(r.stock.literals) != 1 || r.stock.find(next) == nil {
		t.Errorf("the stock holds %v", r.stock.literals)
	}
	large := pieceOf(3, 0, stockBytes/4)
	for large.Offset = range 10 {
		r.Stock(large)
	}
	if len(r.stock.literals) != 4 {
		t.Errorf("it holds %d pieces, and has room for 4", len(r.stock.literals))
	}
	if r.stock.poll(r.stock.poll(time.Hour)); len(r.stock.literals) != 0 {
		t.Error("it outlasts its time")
	}
}

// A step that quotes a large value has a few bytes of its own, which are all that the stock counts.
func TestAStockedPieceDoesNotKeepTheRecordThatItWasCutFrom(t *testing.T) {
	r, piece := stocking(&postbox{}), pieceOf(1, 0, 1<<20)
	record := weak.Make(&piece.Data[0])
	piece.Data = piece.Data[:20]
	r.Stock(piece)
	piece.Data = nil
	if runtime.GC(); record.Value() != nil || len(r.stock.find(piece)) != 20 {
		t.Errorf("%d bytes are stocked, and the record is kept: %v", len(r.stock.find(piece)), record.Value() != nil)
	}
}

func TestOneMembersPiecesDoNotKeepAnothersInStock(t *testing.T) {
	var s stock
	abandoned, fresh := pieceOf(1, 0, 10), pieceOf(2, 0, 10)
	fresh.Member++
	s.add(abandoned, stockBytes, 0)
	s.add(fresh, stockBytes, stockTime/2)
	if next := s.poll(stockTime); s.find(abandoned) != nil || s.find(fresh) == nil || next != stockTime*3/2 {
		t.Errorf("the stock holds %v until %v", s.literals, next)
	}
}
