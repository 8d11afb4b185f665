package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Format 1 logged a large send or step as a parcel. Nothing makes one now, but its logs are still read.

// maxParcelBytes leaves room for the largest step.
const maxParcelBytes = 4 * shape.MaxValueBytes

// Parcel is a record that entered the log in pieces. It means nothing until a last, small record
// unwraps it, and is judged at that position. Each member has at most one under way.
type Parcel struct {
	Member MemberID `json:"member"`
	// ID prefixes the part of Data that a checkpoint has stored.
	ID   uint64 `json:"id"`
	Size int    `json:"size"`
	Data []byte `json:"-"`
}

// quote names a value that a step of this epoch is about to consume. seq is 0 if there is none.
type quote struct {
	epoch  uint64
	stream int
	seq    uint64
}

// piece adds bytes, or a quoted value, to a member's parcel. One at offset 0 takes the place of
// any unfinished parcel, so one with no size just discards that.
type piece struct {
	member       MemberID
	size, offset int
	quote        quote
	data         []byte
}

// Discard makes the record that drops an unfinished parcel.
func (p Parcel) Discard() []byte {
	return wire.AppendUints(nil, kindPiece, uint64(p.Member), 0, 0, 0, 0, 0, 0)
}

func readPiece(r *wire.Reader) (p piece, ok bool) {
	p.member, _, p.size, p.offset = MemberID(r.Uint()), r.Uint(), r.Small(), r.Small()
	p.quote, p.data = quote{epoch: r.Uint(), stream: r.Small(), seq: r.Uint()}, r.Rest()
	return p, r.Err() == nil && p.size <= maxParcelBytes
}

// add takes the next piece, and reports whether it fits. If not, nothing changes.
func (p *Parcel) add(piece piece) bool {
	switch {
	case piece.offset+len(piece.data) > piece.size:
		return false
	case piece.offset == 0:
		p.Size, p.Data = piece.size, make([]byte, 0, piece.size)
	case piece.offset != len(p.Data) || piece.size != p.Size:
		return false
	}
	p.Data = append(p.Data, piece.data...)
	return true
}

// parcel returns the one that a member has under way, which is empty if there is none.
func (b *Metadata) parcel(member MemberID) Parcel {
	for _, parcel := range b.Parcels {
		if parcel.Member == member {
			return parcel
		}
	}
	return Parcel{Member: member}
}

func (b *Metadata) discardParcel(member MemberID) {
	b.Parcels = slices.DeleteFunc(b.Parcels, func(p Parcel) bool { return p.Member == member })
}

func (b *Metadata) applyPiece(term uint64, r *wire.Reader) *Rejection {
	piece, ok := readPiece(r)
	if !ok {
		return errMalformed
	}
	quoted := 0
	if piece.quote.seq != 0 {
		if piece.data = b.lookUp(term, piece.quote); piece.data == nil {
			return reject(Superseded, "the quoted value is not waiting in epoch %d", piece.quote.epoch)
		}
		quoted = len(piece.data)
	}
	parcel := b.parcel(piece.member)
	if !parcel.add(piece) {
		return reject(Superseded, "the piece does not continue a parcel")
	}
	if piece.offset == 0 {
		parcel.ID = b.newID()
	}
	if b.discardParcel(piece.member); parcel.Size > 0 {
		b.Parcels = append(b.Parcels, parcel)
	}
	b.implied += quoted
	return nil
}

// lookUp returns a quoted value, or nil. Only one that a component has yet to consume is sure to
// be kept by every replica, and only within an epoch does its number mean what the runner saw.
func (b *Metadata) lookUp(term uint64, q quote) []byte {
	if q.epoch != b.View.Plan.Epoch || !b.Live(term) || q.stream >= len(b.Flows) || b.Graph.IsOutbox(q.stream) ||
		q.seq <= b.consumed(q.stream) || q.seq > b.Flows[q.stream].Head {
		return nil
	}
	return b.shelf.value(q.stream, q.seq)
}

func (b *Metadata) applyUnwrap(term uint64, member MemberID) *Rejection {
	parcel := b.parcel(member)
	record := parcel.Data
	if len(record) == 0 || len(record) < parcel.Size || !isSend(uint64(record[0])) && record[0] != kindLongStep {
		return errMalformed
	}
	_, rejection := b.apply(term, record)
	if rejection == nil {
		b.discardParcel(member)
	}
	return rejection
}

func (l *Ledger) value(stream int, seq uint64) []byte {
	value := firstValue(l.Read(stream, seq, 1, nil), seq)
	if value == nil {
		l.fail(fmt.Errorf("%w: value %d of a stream is missing", disk.ErrDamaged, seq))
	}
	return value
}

func (t *Speculative) value(stream int, seq uint64) []byte {
	return firstValue(t.Read(stream, seq, 1, nil), seq)
}

func firstValue(found []Chunk, seq uint64) []byte {
	if len(found) == 0 || found[0].First != seq {
		return nil
	}
	r := wire.NewReader(found[0].Values)
	return r.Bytes()
}

// Unlogged corrects the size of the log since the last checkpoint, as a measure of how much
// another is needed. Quoted and packed values count in full. Unfinished parcels do not count yet, so that
// checkpoints tend to fall between parcels and need not store them.
func (l *Ledger) Unlogged() int {
	bytes := l.implied
	for _, parcel := range l.Parcels {
		bytes -= len(parcel.Data) - l.stowed[parcel.ID]
	}
	return bytes
}

// stowParcels returns the writes for what unfinished parcels have gained since the last checkpoint,
// and drops the finished ones. A parcel's bytes never change, so the writes need no copy of them.
func (l *Ledger) stowParcels() (parts []disk.Change) {
	stowed := map[uint64]int{}
	for _, parcel := range l.Parcels {
		for from := l.stowed[parcel.ID]; from < len(parcel.Data); from += storedPartBytes {
			key := l.path(folder{parcelKeys, parcel.ID}, numberKey(uint64(from)))
			parts = append(parts, disk.Change{Key: key, Value: parcel.Data[from:min(from+storedPartBytes, len(parcel.Data))]})
		}
		stowed[parcel.ID] = len(parcel.Data)
	}
	for _, id := range slices.Sorted(maps.Keys(l.stowed)) {
		if _, unfinished := stowed[id]; !unfinished {
			l.dropped = append(l.dropped, folder{parcelKeys, id})
		}
	}
	l.stowed = stowed
	return parts
}

// loadParcels reads what stowParcels stored.
func (l *Ledger) loadParcels() {
	l.stowed = map[uint64]int{}
	for i := range l.Parcels {
		parcel := &l.Parcels[i]
		for _, pair := range l.all(folder{parcelKeys, parcel.ID}) {
			parcel.Data = append(parcel.Data, pair.Value...)
		}
		l.stowed[parcel.ID] = len(parcel.Data)
	}
}
