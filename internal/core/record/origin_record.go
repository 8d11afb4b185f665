package record

import (
	"encoding/binary"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// An encoded origin starts with its Time and a set of these, which says which fields follow. The rest are zero.
const (
	hasSeq = 1 << iota // and Depth
	hasNow
	hasFresh
	hasTie
	hasPath
	hasCarried
	hasDeferred
	hasFormerBirth // which takes the set into a second byte
	hasBirth       // since version 6
	hasOutside     // likewise
	hasRun         // likewise
	unknownOriginFields
)

// SavedOrigin is an Origin as it is encoded. It has a Birth only if HasBirth is set. Otherwise its age is the
// Former one, and most often that is zero too: the value was born at the Time of its origin.
type SavedOrigin struct {
	Origin
	HasBirth bool
	Former   FormerAge
}

// in gives the origin its Birth, if it was saved in an epoch.
func (s *SavedOrigin) in(epoch uint64) Origin {
	o := s.Origin
	if !s.HasBirth {
		o.Birth = s.Former.birth(&o, epoch)
	}
	return o
}

// Saved returns the form in which a Corrected origin is saved in an epoch.
func (o Origin) Saved(epoch uint64) SavedOrigin {
	return SavedOrigin{Origin: o, HasBirth: o.Birth != Birth{Noted: o.Noted(epoch)}}
}

// AppendRun adds count values, from this one on, to the Origins of a Chunk or an Emission.
func (s *SavedOrigin) AppendRun(origins []byte, count int) []byte {
	return s.append(wire.AppendUints(origins, uint64(count)))
}

// Append encodes a place in the order, which has no birth.
func (o *Origin) Append(dst []byte) []byte { return (&SavedOrigin{Origin: *o}).append(dst) }

// fields gives the set for an origin. One without a Seq is written as Coarse.
func (s *SavedOrigin) fields() uint64 {
	when := func(has bool, field uint64) uint64 {
		if has {
			return field
		}
		return 0
	}
	return when(s.Seq != 0, hasSeq|when(s.Tie != 0, hasTie)|when(s.Path != "", hasPath)) |
		when(s.Now != s.Time, hasNow) | when(s.Carried.Epoch != 0, hasCarried) |
		when(s.HasBirth, hasBirth|when(s.Birth.Outside != 0, hasOutside)|when(s.Birth.Run != 0, hasRun)) |
		when(s.Former.Fresh != 0, hasFresh) | when(s.Former.Deferred != 0, hasDeferred) | when(s.Former.Birth.Epoch != 0, hasFormerBirth)
}

func (s *SavedOrigin) append(dst []byte) []byte {
	fields := s.fields()
	dst = binary.AppendUvarint(wire.AppendInt(dst, s.Time), fields)
	if fields&hasSeq != 0 {
		dst = wire.AppendUints(wire.AppendInt(dst, s.Seq), s.Depth)
	}
	if fields&hasNow != 0 {
		dst = wire.AppendInt(dst, s.Now-s.Time)
	}
	if fields&hasFresh != 0 {
		dst = wire.AppendInt(dst, s.Former.Fresh)
	}
	if fields&hasTie != 0 {
		dst = wire.AppendUints(dst, s.Tie)
	}
	if fields&hasPath != 0 {
		dst = wire.AppendBytes(dst, s.Path)
	}
	if fields&hasCarried != 0 {
		dst = wire.AppendInt(wire.AppendUints(dst, s.Carried.Epoch), s.Carried.Moved)
	}
	if fields&hasDeferred != 0 {
		dst = wire.AppendInt(dst, s.Former.Deferred)
	}
	if fields&hasFormerBirth != 0 {
		dst = wire.AppendInt(wire.AppendUints(dst, s.Former.Birth.Epoch), s.Former.Birth.Moved)
	}
	if fields&hasBirth != 0 {
		dst = wire.AppendUints(wire.AppendInt(dst, s.Birth.At-s.Time), s.Birth.Epoch)
	}
	if fields&hasOutside != 0 {
		dst = wire.AppendInt(dst, s.Birth.Outside)
	}
	if fields&hasRun != 0 {
		dst = wire.AppendUints(dst, s.Birth.Run)
	}
	return dst
}

// ReadOrigin decodes what Append wrote.
func ReadOrigin(r *wire.Reader) Origin { return ReadSavedOrigin(r).Origin }

// ReadSavedOrigin fails the reader at a field that it does not know.
func ReadSavedOrigin(r *wire.Reader) (s SavedOrigin) {
	s.Time = r.Int()
	fields := r.Uint()
	if fields >= unknownOriginFields {
		r.Fail()
	}
	if fields&hasSeq != 0 {
		s.Seq, s.Depth = r.Int(), r.Uint()
	}
	s.Now = s.Time
	if fields&hasNow != 0 {
		s.Now += r.Int()
	}
	if fields&hasFresh != 0 {
		s.Former.Fresh = r.Int()
	}
	if fields&hasTie != 0 {
		s.Tie = r.Uint()
	}
	if fields&hasPath != 0 {
		s.Path = string(r.Bytes())
	}
	if fields&hasCarried != 0 {
		s.Carried = Carried{r.Uint(), r.Int()}
	}
	if fields&hasDeferred != 0 {
		s.Former.Deferred = r.Int()
	}
	if fields&hasFormerBirth != 0 {
		s.Former.Birth = Carried{r.Uint(), r.Int()}
	}
	if fields&hasBirth != 0 {
		s.HasBirth, s.Birth.Noted = true, view.Noted{At: s.Time + r.Int(), Epoch: r.Uint()}
	}
	if fields&hasOutside != 0 {
		s.Birth.Outside = r.Int()
	}
	if fields&hasRun != 0 {
		s.Birth.Run = r.Uint()
	}
	return s
}

// Append encodes the turn as its first origin.
func (t Turn) Append(dst []byte) []byte {
	origin := t.Origin()
	origin.Now = origin.Time + t.Led // which mostly takes no room
	return origin.Append(dst)
}

// ReadTurn decodes what Append wrote.
func ReadTurn(r *wire.Reader) Turn {
	origin := ReadOrigin(r)
	turn := origin.Turn()
	turn.Led = max(origin.Now-origin.Time, 0)
	return turn
}
