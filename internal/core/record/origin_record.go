package record

import "github.com/hearthnet/bodyline/internal/core/wire"

// An encoded origin starts with its Time and a set of these, which says which fields follow. The rest are zero.
const (
	hasSeq = 1 << iota // and Depth
	hasNow
	hasFresh
	hasTie
	hasPath
	hasCarried
	hasDeferred
	hasBirth // which takes the set into a second byte
	unknownOriginFields
)

// Append encodes the origin. One without a Seq is written as Coarse.
func (o *Origin) Append(dst []byte) []byte {
	dst = append(wire.AppendInt(dst, o.Time), 0)
	at, fields := len(dst)-1, byte(0)
	if o.Birth.Epoch != 0 {
		dst, fields = append(dst, 1), hasBirth
	}
	if o.Seq != 0 {
		dst, fields = wire.AppendUints(wire.AppendInt(dst, o.Seq), o.Depth), fields|hasSeq
	}
	if o.Now != o.Time {
		dst, fields = wire.AppendInt(dst, o.Now-o.Time), fields|hasNow
	}
	if o.Fresh != 0 {
		dst, fields = wire.AppendInt(dst, o.Fresh), fields|hasFresh
	}
	if o.Seq != 0 && o.Tie != 0 {
		dst, fields = wire.AppendUints(dst, o.Tie), fields|hasTie
	}
	if o.Seq != 0 && o.Path != "" {
		dst, fields = wire.AppendBytes(dst, o.Path), fields|hasPath
	}
	if o.Carried.Epoch != 0 {
		dst, fields = wire.AppendInt(wire.AppendUints(dst, o.Carried.Epoch), o.Carried.Moved), fields|hasCarried
	}
	if o.Deferred != 0 {
		dst, fields = wire.AppendInt(dst, o.Deferred), fields|hasDeferred
	}
	if o.Birth.Epoch != 0 {
		dst = wire.AppendInt(wire.AppendUints(dst, o.Birth.Epoch), o.Birth.Moved)
	}
	dst[at] = fields
	return dst
}

// ReadOrigin decodes what Append wrote. It fails the reader at a field that it does not know.
func ReadOrigin(r *wire.Reader) (o Origin) {
	o.Time = r.Int()
	fields := r.Uint()
	if fields >= unknownOriginFields {
		r.Fail()
	}
	if fields&hasSeq != 0 {
		o.Seq, o.Depth = r.Int(), r.Uint()
	}
	if o.Now = o.Time; fields&hasNow != 0 {
		o.Now += r.Int()
	}
	if fields&hasFresh != 0 {
		o.Fresh = r.Int()
	}
	if fields&hasTie != 0 {
		o.Tie = r.Uint()
	}
	if fields&hasPath != 0 {
		o.Path = string(r.Bytes())
	}
	if fields&hasCarried != 0 {
		o.Carried = Carried{r.Uint(), r.Int()}
	}
	if fields&hasDeferred != 0 {
		o.Deferred = r.Int()
	}
	if fields&hasBirth != 0 {
		o.Birth = Carried{r.Uint(), r.Int()}
	}
	return o
}

// Append encodes the turn as its first origin.
func (t Turn) Append(dst []byte) []byte {
	origin := t.Origin()
	origin.Now = origin.Time // which takes no room
	return origin.Append(dst)
}

// ReadTurn decodes what Append wrote.
func ReadTurn(r *wire.Reader) Turn {
	origin := ReadOrigin(r)
	return origin.Turn()
}
