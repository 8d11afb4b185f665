package expr

import (
	"regexp/syntax"

	"github.com/hashicorp/hcl/v2"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// What compiling a whole program may cost. journal/program-cost.md has the measurements.
const (
	maxHeldBytes    = 64 << 20
	maxCompileSteps = 200_000_000
	// maxDepth bounds nesting together with that of the constants which an expression refers to.
	maxDepth = 5000

	nodeBytes, nodeSteps = 96, 50
	valueBytes           = 24
	// maxPatternBytes bounds the parse of a regular expression, which comes before its cost is known.
	maxPatternBytes = 16 << 10
)

// Budget bounds the memory and time that compiling takes. A short text can ask for a lot of both,
// and every member pays. Costs are counted, not measured, so all hosts agree. The zero value is full.
type Budget struct {
	bytes, steps int64
	depth        int
}

// Hold pays for memory, and panics with a Mistake if that is too much.
func (b *Budget) Hold(at hcl.Range, bytes int64) {
	if b.bytes += bytes; b.bytes > maxHeldBytes {
		reject(at, "the program would take more than its limit of %d MiB in memory; "+
			"expressions, constants, patterns and connections count again for each use of a group", maxHeldBytes>>20)
	}
}

// Spend pays for time, in the steps of an evaluation, and panics with a Mistake if that is too much.
func (b *Budget) Spend(at hcl.Range, steps int) {
	if b.steps += int64(steps); b.steps > maxCompileSteps {
		reject(at, "checking the program would take more than its limit of %d million steps; "+
			"constants count again each time that they are used", maxCompileSteps/1_000_000)
	}
}

// Keep pays for holding a value.
func (b *Budget) Keep(at hcl.Range, v value.Value) { b.Hold(at, footprint(v)) }

// Exhausted reports whether a limit has been passed.
func (b *Budget) Exhausted() bool { return b.bytes > maxHeldBytes || b.steps > maxCompileSteps }

func footprint(v value.Value) int64 {
	bytes := int64(len(v.Text()))
	for _, item := range v.Items() {
		if bytes += valueBytes + footprint(item); bytes > maxHeldBytes {
			break
		}
	}
	return bytes
}

// compute evaluates a constant, and pays for the work and the result.
func (b *Budget) compute(at hcl.Range, root code) (value.Value, error) {
	evaluator := Evaluator{Allowance: maxCompileSteps}
	v, err := evaluator.Eval(&Expr{root: root})
	if b != nil {
		b.Spend(at, int(min(evaluator.Spent, maxCompileSteps)))
		b.Keep(at, v)
	}
	return v, err
}

// patternBytes estimates the compiled size of a regular expression. A repeat is written out, and
// each state may get its own table of the characters that can come next.
func patternBytes(re *syntax.Regexp) int64 {
	const stateBytes, runeBytes = 128, 16
	bytes := stateBytes + runeBytes*int64(len(re.Rune))
	if re.Op == syntax.OpLiteral {
		bytes = stateBytes * int64(len(re.Rune))
	}
	for _, sub := range re.Sub {
		bytes += patternBytes(sub)
	}
	if re.Op == syntax.OpRepeat {
		bytes *= int64(max(re.Min, re.Max, 1))
	}
	return min(bytes, maxHeldBytes+1)
}
