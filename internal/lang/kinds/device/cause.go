package device

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// cause is the value from which an order was made. It travels with the order and its answer, in their
// Request, and names its own type, so that whichever program runs by then can make the order anew and
// read the answer. The types of orders are part of each deployed program, and could not gain a field.
type cause struct {
	now time.Time
	// frame is that of the effect that made the order.
	frame uint32
	// typ is empty if the value is left out. data then has the recipe that made the order.
	typ  string
	data []byte
}

// causeMark starts a Request that holds a cause. Format 2 kept the bare value there.
var causeMark = []byte(shape.CauseMark)

// carriedBytes bounds a value that is carried although no expression needs it, so that a large order still fits.
const carriedBytes = 1 << 20

var errNoCause = errors.New("the value that asked for it was not kept")

// FrameOf fingerprints the constants that an effect joins to its orders.
func FrameOf(constants ...any) uint32 { return crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", constants)) }

// exprTracer is a Builder that describes each expression that it goes on to compile.
type exprTracer interface {
	TraceExprs(func(string) (trace, gist io.Writer))
}

// Recipe fingerprints the expressions that make an effect's orders. Its gist is for stamps.
type Recipe struct {
	hash.Hash
	Gist hash.Hash
}

// RecipeOf fills a recipe as b goes on to compile those.
func RecipeOf(b component.Builder) Recipe {
	r := Recipe{sha256.New(), sha256.New()}
	b.(exprTracer).TraceExprs(func(attribute string) (trace, gist io.Writer) {
		if attribute == "emit" {
			return io.Discard, io.Discard
		}
		_, _ = fmt.Fprintf(io.MultiWriter(r, r.Gist), "%q\n", attribute) // a hash never fails
		return r, r.Gist
	})
	return r
}

func (c cause) request() *[]byte {
	data := wire.AppendUints(wire.AppendInt(bytes.Clone(causeMark), c.now.UnixNano()), uint64(c.frame))
	return new(append(wire.AppendBytes(data, c.typ), c.data...))
}

func readCause(request *[]byte) (c cause, found bool) {
	data, found := bytes.CutPrefix(OrZero(request), causeMark)
	r := wire.NewReader(data)
	c = cause{now: time.Unix(0, r.Int()), frame: uint32(r.Uint()), typ: string(r.Bytes()), data: r.Rest()}
	return c, found && r.Err() == nil
}

// valueOf returns the value in a Request, as one of type to.
func valueOf(request *[]byte, to *component.Type) (v component.Value, err error) {
	c, found := readCause(request)
	switch {
	case request == nil || found && c.typ == "":
		return v, errNoCause
	case !found:
		return to.Decode(*request)
	case c.typ == to.String():
		return to.Decode(c.data)
	}
	from, err := component.ParseType(c.typ)
	if err == nil {
		v, err = from.Decode(c.data)
	}
	if err != nil {
		return v, err
	}
	if widen, err := expr.Convert(from, to); err == nil {
		return widen.Apply(v), nil
	}
	// After the rollback of a wider type, the value may still fit.
	if _, err = expr.Convert(to, from); err == nil {
		if narrowed, err := to.ParseJSON(from.AppendJSON(nil, v)); err == nil {
			return narrowed, nil
		}
	}
	return v, fmt.Errorf("the value that asked for it, %.200s, is no %.200s", from.AppendJSON(nil, v), to)
}

// sent is what an answer keeps of its action, beside the cause.
type sent struct {
	// handed is when the action's value began to age.
	handed component.Stamp
	// address fingerprints where the action went and what it said. It is nil in an answer of format 3.
	address *uint32
}

// sentMark starts an answer's Request that has a sent before its cause. Format 3 wrote ageMark, and no address.
// The types of answers could not gain a field either.
var sentMark, ageMark = []byte("\xff\xfeage\x04"), []byte("\xff\xfeage\x03")

// wrap makes an answer's Request from that of its order.
func (s sent) wrap(request *[]byte) *[]byte {
	data := wire.AppendUints(wire.AppendInt(bytes.Clone(sentMark), s.handed.Nanos), uint64(s.handed.Epoch), uint64(*s.address))
	return new(append(data, OrZero(request)...))
}

// unwrapSent undoes wrap. An answer from before format 3 has no sent.
func unwrapSent(request *[]byte) (*sent, *[]byte) {
	data, addressed := bytes.CutPrefix(OrZero(request), sentMark)
	data, aged := bytes.CutPrefix(data, ageMark)
	r := wire.NewReader(data)
	s := &sent{handed: component.Stamp{Nanos: r.Int(), Epoch: int64(r.Uint())}}
	if addressed {
		s.address = new(uint32(r.Uint()))
	}
	switch {
	case !addressed && !aged || r.Err() != nil:
		return nil, request
	case len(r.Rest()) == 0:
		return s, nil
	}
	return s, new(r.Rest())
}

// keepAge makes what an answer leads to as old as its action, for their expiry.
func (s *sent) keepAge(ctx component.Context) {
	if ages, ok := wrapped.As[interface{ Backdate(time.Duration) }](ctx); ok && s != nil {
		ages.Backdate(max(ctx.Now().Sub(ctx.When(s.handed)), 0))
	}
}
