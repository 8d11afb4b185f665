package expr

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// The digest is the same with GOARCH=386, and with GOAMD64=v3, which fuses products as arm64 does.
func TestExpLogAndPowAreCloseAndTheSameOnEveryHost(t *testing.T) {
	random, digest := rand.New(rand.NewPCG(1, 2)), uint64(0)
	compiled := map[string]*Expr{}
	check := func(text string, x, y, want float64, places int64) {
		if compiled[text] == nil {
			compiled[text] = must(compile(text, Var{"x", value.FloatType}, Var{"y", value.FloatType}))
		}
		got := must(compiled[text].Eval(time.Time{}, value.Float(x), value.Float(y))).Float()
		if off := int64(math.Float64bits(got) - math.Float64bits(want)); max(off, -off) > places {
			t.Fatalf("%s of %v is %v, not %v", text, x, got, want)
		}
		digest = digest*1099511628211 + math.Float64bits(got)
	}
	for range 50_000 {
		x := math.Ldexp(float64(random.Int64N(1<<53)-1<<52), -43-random.IntN(20))
		y := math.Ldexp(float64(random.Int64N(1<<53)-1<<52), -49)
		check("exp(x)", x, y, math.Exp(x), 2)
		x = math.Abs(x)
		check("log(x)", x, y, math.Log(x), 2)
		check("pow(x, y)", x, y, math.Pow(x, y), 32)
	}
	if digest != 0xc982db4486cf951c {
		t.Errorf("the digest is %#x", digest)
	}
	for _, pair := range [][2]float64{{exp(0), 1}, {exp(1), math.E}, {exp(-1e300), 0}, {exp(710), math.Inf(1)}, {log(1), 0}, {log(math.E), 1},
		{log(2), math.Ln2}, {log(10), math.Ln10}, {pow(8, 1.0/3), 2}, {pow(27, 1.0/3), 3}, {pow(4, 1.5), 8}, {pow(100, 2.5), 1e5}, {pow(16, 0.25), 2}} {
		if pair[0] != pair[1] {
			t.Errorf("got %v, not %v", pair[0], pair[1])
		}
	}
}
