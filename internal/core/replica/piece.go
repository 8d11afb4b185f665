package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A blind replica cannot lead, so it hands its log to any that asks, a piece at a time; see fetch.go.

const largestPiece = 4 << 20

// ask is a request for the next piece.
type ask struct {
	from uint64
	// The asker's log ends at end, and is known to be the same up to shared.
	end, shared Position
	// It has so many parts of a base.
	upload, parts uint64
	// bytes is about how much the piece should have.
	bytes int
}

func (a *ask) append(dst []byte) []byte {
	return wire.AppendUints(a.shared.append(a.end.append(dst)), a.upload, a.parts, uint64(a.bytes))
}

func isAsk(message []byte) bool { return len(message) > 0 && message[0] == kindAskPiece }

func (r *Replica) receiveAsk(from uint64, in *wire.Reader) {
	a := ask{from, readPosition(in), readPosition(in), in.Uint(), in.Uint(), min(in.Small(), largestPiece)}
	if v := &r.vault; in.Err() == nil {
		v.asks = append(slices.DeleteFunc(v.asks, func(older ask) bool { return older.from == from }), a)
	}
}

// answerAsk needs a log that is at rest, or it could read entries of two histories.
func (r *Replica) answerAsk(a ask) {
	has := func(p Position) bool {
		term, err := r.log.Term(p.Index)
		return err == nil && term == p.Term && p.Index >= r.vault.base.Index // Earlier entries may have lost their keys.
	}
	switch {
	case has(a.end):
		r.tellLog(a, a.end)
	case has(a.shared):
		r.tellLog(a, a.shared)
	case a.shared.Index < r.vault.base.Index:
		r.tellBase(a)
	default: // This log has changed since the last piece. One without entries has the asker start again.
		r.tellLog(a, r.Last())
	}
}

func (r *Replica) tellLog(a ask, after Position) {
	m := &pb.Message{Type: pb.MsgApp.Enum(), Index: &after.Index, LogTerm: &after.Term, Commit: new(r.meta.commit)}
	if after.Index < r.log.last() {
		m.Entries, _ = r.log.Entries(after.Index+1, r.log.last()+1, uint64(a.bytes))
	}
	var keys []seal.KeyID
	for _, entry := range m.Entries {
		if id, _ := seal.KeyOf(entry.Data[1:]); !slices.Contains(keys, id) {
			keys = append(keys, id)
		}
	}
	r.tellPiece(a.from, kindLogPiece, keys, func() ([]byte, error) { return appendMessage(nil, m), nil })
}

func (r *Replica) tellBase(a ask) {
	base, first := r.vault.base, uint64(0)
	if a.upload == base.upload {
		first = a.parts
	}
	state, area := r.Storage.State, r.meta.area
	r.tellPiece(a.from, kindBasePiece, []seal.KeyID{base.key}, func() ([]byte, error) {
		piece := wire.AppendUints(base.append(nil), first)
		err := state.Scan(partKey(area, first), partKey(area, base.parts), func(_, part []byte) bool {
			piece = wire.AppendBytes(piece, part)
			return len(piece) < a.bytes
		})
		return piece, err
	})
}

// tellPiece sends where the log ends now, the envelopes of some keys, and what read returns off the loop.
func (r *Replica) tellPiece(to uint64, kind byte, keys []seal.KeyID, read func() ([]byte, error)) {
	piece := wire.AppendUints(r.Last().append([]byte{kind}), r.meta.term, uint64(len(keys)))
	state := r.Storage.State
	r.enqueue(func() error {
		for _, id := range keys {
			envelope, err := readEnvelope(state, id)
			if err != nil {
				return err
			}
			piece = wire.AppendBytes(piece, envelope)
		}
		rest, err := read()
		piece = append(piece, rest...)
		return err
	}, func() { r.Owner.SendTo(to, append(r.Owner.Message(len(piece)), piece...), true) })
}

func readEnvelope(state disk.Reader, id seal.KeyID) ([]byte, error) {
	stored, err := state.Get(envelopeKey(id))
	in := wire.NewReader(stored)
	readPosition(&in)
	return in.Rest(), err
}
