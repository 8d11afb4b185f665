package expr

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"time"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// A random number is a function of its seed, so that a call which is made again, on any host, draws the same.

func isUnseeded(e *hclsyntax.FunctionCallExpr) bool { return e.Name == "random" && len(e.Args) == 2 }

// Draws reports whether an expression has a random without a seed, which reads now and all its variables.
func Draws(e hclsyntax.Expression) (draws bool) {
	_ = hclsyntax.VisitAll(e, func(n hclsyntax.Node) hcl.Diagnostics {
		call, is := n.(*hclsyntax.FunctionCallExpr)
		draws = draws || is && isUnseeded(call)
		return nil
	})
	return draws
}

// ownSeed returns the seed of a random that is given none: where it stands, the time, and every variable in scope.
func (c *checker) ownSeed(at hcl.Range) node {
	if c.Timeless {
		reject(at, "this must be a constant, so random needs a seed, as in random(1, 6, param.name)")
	}
	c.draws, c.outmost = c.draws+1, -1
	fields := []value.Field{{Name: "a", Type: tString}, {Name: "b", Type: tTime}}
	parts := []code{constant(value.String(fmt.Sprint(c.Salt, " ", c.Label, " ", c.draws)), tString).run, (*Coder).Now}
	for i, v := range c.Vars {
		if v.Name != "" {
			fields, parts = append(fields, value.Field{Name: fmt.Sprintf("v%02d", i), Type: v.Type}), append(parts, slot(i))
		}
	}
	return node{of: value.RecordOf(fields...), at: at, run: func(c *Coder) vm.Place { return vm.Record(c.all(parts)...) }}
}

// random draws evenly from low to high. Only a float never reaches high.
func random(c call) node {
	c.arity(3, 3, "low, high) or random(low, high, seed")
	seed := c.args[2]
	draw := func(of typ, between func(drawn uint64, low, high val) val) form {
		return called(of, []typ{of, of, seed.of}, func(m *vm.Machine, args []val) val {
			if compare(args[0], args[1]) > 0 {
				vm.Failf("random's low, %s, is above its high, %s", of.Format(args[0]), of.Format(args[1]))
			}
			sum := sha256.Sum256(seed.of.Append(nil, m.Walk(args[2])))
			return between(binary.BigEndian.Uint64(sum[:]), args[0], args[1])
		})
	}
	return c.choose(
		draw(tInt, func(drawn uint64, low, high val) val { return value.Int(wholeBetween(drawn, low.Int(), high.Int())) }),
		draw(tFloat, func(drawn uint64, low, high val) val {
			share := float64(drawn>>11) / (1 << 53)
			// The conversions keep a processor from fusing the steps, which would change the last bit.
			mixed := float64(low.Float()*(1-share)) + float64(high.Float()*share)
			return value.Float(max(low.Float(), min(mixed, math.Nextafter(high.Float(), low.Float()))))
		}),
		draw(tDuration, func(drawn uint64, low, high val) val {
			return value.Duration(time.Duration(wholeBetween(drawn, int64(low.Duration()), int64(high.Duration()))))
		}))
}

func wholeBetween(drawn uint64, low, high int64) int64 {
	count := uint64(high-low) + 1
	if count == 0 { // every int
		return int64(drawn)
	}
	above, _ := bits.Mul64(drawn, count)
	return low + int64(above)
}
