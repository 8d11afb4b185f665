package device

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
)

// Cause is the value from which an order was made. It travels with the order and its answer, and names its own
// type, so that whichever program runs by then can read the answer.
type Cause struct {
	// Now is when the order was made, in nanoseconds, and Frame is that of the effect that made it.
	Now, Frame int64
	// Value has this Type, unless it was too large to keep. Recipe starts as that of the expressions which made the order.
	// Earlier releases gave one only to an order that read variables, or had no Value.
	Type          *string
	Value, Recipe *[]byte
}

// Provenance holds the cause of an order or answer. A kind's orders embed it under an unexported
// alias, so that its fields count as their own.
type Provenance struct {
	Cause *Cause
	// Request is set only in what a program from before version 4 saved. See former.go.
	Request *[]byte
}

type provenance = Provenance

func (p *Provenance) origin() *Provenance { return p }

// originOf returns the Provenance of an order, or nil if orders of its type have none.
func originOf[O any](order *O) *Provenance {
	if caused, ok := any(order).(interface{ origin() *Provenance }); ok {
		return caused.origin()
	}
	return nil
}

// carriedBytes bounds a value that is carried although no expression needs it, so that a large order still fits.
const carriedBytes = 1 << 20

var errNoCause = errors.New("the value that asked for it was not kept")

// FrameOf fingerprints the constants that an effect joins to its orders.
func FrameOf(constants ...any) int64 {
	return int64(crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", constants)))
}

// exprTracer is a Builder that describes each expression that it goes on to compile.
type exprTracer interface {
	TraceExprs(func(string) (trace, gist io.Writer))
}

// Recipe fingerprints the expressions that make an effect's orders. Its gist leaves out their types, and Fixed has what Fix notes.
type Recipe struct {
	hash.Hash
	Gist, Fixed hash.Hash
}

// RecipeOf fills a recipe as b goes on to compile those.
func RecipeOf(b component.Builder) Recipe {
	r := Recipe{sha256.New(), sha256.New(), sha256.New()}
	b.(exprTracer).TraceExprs(func(attribute string) (trace, gist io.Writer) {
		if attribute == "emit" {
			return io.Discard, io.Discard
		}
		_, _ = fmt.Fprintf(io.MultiWriter(r, r.Gist), "%q\n", attribute) // a hash never fails
		return r, r.Gist
	})
	return r
}

// Fix notes constants that decide what an order says, or how its text is to be read.
func (r Recipe) Fix(constants ...any) {
	_, _ = fmt.Fprintf(r.Fixed, "%q", constants) // a hash never fails
}

// value returns the value, as one of type to. The cause may be nil.
func (c *Cause) value(to *component.Type) (v component.Value, err error) {
	switch {
	case c == nil || c.Value == nil:
		return v, errNoCause
	case c.isBare() || OrZero(c.Type) == to.String():
		return to.Decode(*c.Value)
	}
	from, err := component.ParseType(OrZero(c.Type))
	if err == nil {
		v, err = from.Decode(*c.Value)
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

// Sent is what an answer keeps of its action, beside the cause.
type Sent struct {
	// Handed is the birth of the action's value.
	Handed component.Stamp
	// Address fingerprints where the action went and what it said. An answer of format 3 has none.
	Address *int64
}

// keepBirth gives what an answer leads to the birth of its action.
func (s *Sent) keepBirth(ctx component.Context) {
	if births, ok := wrapped.As[interface{ Answer(component.Stamp) }](ctx); ok && s != nil {
		births.Answer(s.Handed)
	}
}
