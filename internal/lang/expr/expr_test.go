package expr

import (
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/hashicorp/hcl/v2"
	"github.com/hashicorp/hcl/v2/hclsyntax"
	"pgregory.net/rapid"

	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

var (
	sampleType = must(value.ParseType(`{n = int, x = float, s = string, w = optional(enum("open", "shut")), none = optional(int), ` +
		`l = list(int), m = map(int), r = optional({a = int}), rs = list({a = int}), d = duration, "odd-key" = bool}`))
	sample = must(sampleType.ParseJSON([]byte(`{"n":7,"x":2.5,"s":"Küche","w":"open","l":[3,1,2],"m":{"a":1,"c":3},
		"rs":[{"a":1},{"a":2}],"d":"90s","odd-key":true}`)))
	noon   = time.Date(2026, time.July, 1, 12, 0, 0, 0, time.UTC)
	berlin = must(time.LoadLocation("Europe/Berlin"))
)

func compile(text string, vars ...Var) (*Expr, error) {
	parsed, diagnostics := hclsyntax.ParseExpression([]byte(text), "e", hcl.InitialPos)
	if diagnostics.HasErrors() {
		return nil, diagnostics
	}
	e, mistake := Compile(parsed, nil, Env{Source: []byte(text), Language: version.Newest, Zone: berlin, Vars: vars})
	if mistake != nil {
		return nil, mistake
	}
	return e, nil
}

// outcome gives a result as "JSON: type", or else the mistake or failure.
func outcome(t testing.TB, text string) string {
	e, err := compile(text, Var{"value", sampleType})
	if err != nil {
		return err.Error()
	}
	v, err := e.Eval(noon, sample)
	if err != nil {
		return "fails: " + err.Error()
	}
	if err := e.Type().Check(v); err != nil {
		t.Fatalf("%s broke its type: %v", text, err)
	}
	return fmt.Sprintf("%s: %s", e.Type().AppendJSON(nil, v), e.Type())
}

// transcript has an expression on each line, then →, then the start of its outcome.
const transcript = `
value.n + 1 → 8: int
sortby([{a = 2, b = "x"}, {a = 1, b = "y"}, {a = 2, b = "w"}], "a")[*].b → ["y","x","w"]: list(string)
sortby(value.rs, [for r in value.rs : -r.a]) → [{"a":2},{"a":1}]
sortby(value.l, [1]) → fails: sortby has 3 items, but 1 keys
sortby(value.rs, "b") → e:1:18: {a = int} has no field "b"
sortby(value.l, value.rs) → e:1:1: {a = int} has no order
[random(3, 3), random(1, 6, "a") - random(1, 6, "a")] → [3,0]: list(int)
random(0.0, 1.0) == random(0.0, 1.0) → false: bool
sort(distinct([for n in range(200) : random(-1, 2)])) → [-1,0,1,2]
round(mean([for n in range(4000) : random(10, 20.0)])) → 15: int
alltrue([for n in range(99) : contains([1, 2], floor(minutes(random("1m", "179s"))))]) → true: bool
random(-9223372036854775808, 9223372036854775807, 1) != 0 && random(-1e308, 1e308, 1) != 0 → true: bool
random(value.n, 1) → fails: random's low, 7, is above its high, 1
sun("2003-10-17T19:30:30Z", 39.742476, -105.1786) → {"azimuth":194.3,"elevation":39.9}
sun("2026-06-21T12:02:00Z", -66.56, 0).elevation → 0: float
sun(now, 91, 0) → fails: a latitude is from
value.n + 1.0 → 8: float
value.n / 2 → 3.5: float
4 / 2 → 2: float
div(-value.n, 2) → -3: int
-value.n % 4 → -3: int
-9223372036854775808 → -9223372036854775808: int
9007199254740993 + value.n → 9007199254741000: int
9223372036854775807 + value.n → fails: overflow
value.n / (value.n - 7) → fails: division by zero
1 / 0 → e:1:1: division by zero
false ? 1 / 0 : 2 → 2: float
sqrt(-value.x) → fails: the result is NaN
round(1e300 * value.x) → fails: overflow
value.x % 2 → e:1:1: expected int, found float; use round
[round(2.5), floor(-0.5), ceil(value.x), abs(-3), int("12"), clamp(value.n, 0, 5)] → [3,-1,3,3,12,5]: list(int)
[round(2.345, 1), min(value.n, value.x, 3), max(value.l), mean(value.l), sum([])] → [2.3,2.5,3,2,0]: list(float)
[round(1.005, 2), round(-21.25, 1), round(1250.0, -2), round(0.5, 400), round(1e300, 10), round(value.x, -400)] → [1.01,-21.3,1300,0.5,1e+300,0]
[fixed(-0.04, 1), fixed(21.25, 1), fixed(value.x, 0), fixed(9.995, 2), fixed(0.1, 20), fixed(1250, -2)] → ["0.0","21.3","3","10.00","0.10000000000000000000","1300"]
"${round(-0.04, 1)} ${-value.x * 0} ${[-0.0, 0 / -value.x]} ${float("-0")} ${int("1e3")}" → "0 0 [0,0] 0 1000"
float("1_0") → e:1:1: "1_0" is not a number
float("0x1p4") → e:1:1: "0x1p4" is not a number
[parsetime("20060102", "20211023"), parsetime("02.01.2006 15:04 -0700", "01.02.2026 07:15 +0300")] → ["2021-10-22T22:00:00Z","2026-02-01T04:15:00Z"]
[for t in ["25.10.26 02:30", "29.03.26 02:30"] : parsetime("02.01.06 15:04", t)] → ["2026-10-25T00:30:00Z","2026-03-29T01:30:00Z"]
[for z in ["CEST", "GMT"] : parsetime("2006-01-02 15 MST", "2026-07-01 12 ${z}")] → ["2026-07-01T10:00:00Z","2026-07-01T12:00:00Z"]
parsetime("2006-01-02 15 MST", "2026-07-01 12 PDT") → e:1:1: "PDT" is not a name of the program's zone
[for z in ["GMT+3", "GMT-11"] : parsetime("2006-01-02 15 MST", "2026-07-01 12 ${z}")] → ["2026-07-01T09:00:00Z","2026-07-01T23:00:00Z"]
[for z in ["UTC+03:00"] : parsetime("2006-01-02 15 MST-07:00", "2026-07-01 12 ${z}")] → ["2026-07-01T09:00:00Z"]
[duration("0d3h20m"), duration("0d"), duration("-0d1h"), duration("-1d1h")] → ["3h20m0s","0s","-1h0m0s","-25h0m0s"]
formattime("15:04Z", now) → "12:00Z"
formattime("YYYY-MM", now) → e:1:12: "YYYY" means nothing in the layout "YYYY-MM"
formattime(value.s, now) → fails: the layout "Küche" has no part of a time
parsetime("2006-01-02 15:04", "2025-10-26 02:${value.n + 10}") → "2025-10-26T01:17:00Z"
urlencode("${value.s} & +2") → "K%C3%BCche%20%26%20%2B2"
parsetime("2006", value.s) → fails: "Küche" is no time in the layout "2006"
value.n > value.x && !(value.s < "A") || false → true: bool
value.n == 7.0 → true: bool
value.n == "7" → e:1:12: this is string, but the others are int
value.w != "open" → false: bool
value.w == "opne" → e:1:12: expected enum("open", "shut"), found "opne"
contains(["shut", "ajar"], value.w) → e:1:10: expected enum("open", "shut"), found "ajar"
coalesce(value.w, "shut") → "open": enum("open", "shut")
coalesce(value.w, "unknown") → "open": string
value.none + 1 → e:1:1: cannot compute optional(int) + int; it may be null
value.none != null && value.none > 1 → false: bool
value.none == null ? -1 : value.none * 2 → -1: int
value.none != null || value.none > 1 → e:1:23: cannot compute
[for value in [value] : value.none != null ? value.none : 0] → [0]: list(int)
value.r.a → null: optional(int)
value.r.a != null ? value.r : { a = 0 } → {"a":0}: {a = int}
required(value.none) → fails: a required value is null
value.n > 1 ? 1 : null → 1: optional(int)
value.n-1 → e:1:6: unknown field "n-1"; HCL reads n-1 as one name, so to subtract write n - 1
n → e:1:1: unknown name "n"; did you mean value.n?
off → e:1:1: unknown name "off"; the choices are now, value, and text needs quotes
lngth(value.l) → e:1:1: unknown function "lngth"; did you mean "length"?
value["odd-key"] → true: bool
value.s + "!" → e:1:1: cannot compute string + string; to join text
"${value.n}" → "7": string
"${value.s} ${value.x} ${value.d} ${value.l} ${value.none} ${value.w}" → "Küche 2.5 1m30s [3,1,2] null open": string
"%{for n in value.l}${n};%{endfor}%{if value.n > 1}y%{endif}" → "3;1;2;y": string
[upper(value.s), substr(value.s, 1, 2), substr(value.s, -2, -1), fixed(value.x, 2), replace("a-b", "-", "+")] → ["KÜCHE","üc","he","2.50","a+b"]
join("/", split(",", "a,b")) → "a/b": string
regex("(\\d+) W", "draws 12 W")[1] → "12": string
matches("(", value.s) → e:1:9: error parsing regexp
string(base64decode(base64encode(value.s))) → "Küche": string
[length(value.s), length(value.l), length(value.m), value.l[0], value.l.1, value.m.c] → [5,3,2,3,1,3]
value.l[value.n] → fails: there is no item 7 in a list of 3
value.m["b"] → fails: the map has no key "b"
lookup(value.m, "b") → null: optional(int)
lookup({ a = 1, b = 2.5 }, value.s, 0) → 0: float
[for i, n in sort(value.l) : i * n if n > 1] → [2,6]: list(int)
{ for k, n in value.m : upper(k) => n / 2 } → {"A":0.5,"C":1.5}: map(float)
value.rs[*].a → [1,2]: list(int)
[for r in value.rs : {z = {y = r.a, x = 0}, a = 0}][*].z.y → [1,2]: list(int)
[for r in value.rs : {z = [r.a]}][*].z[0] → [1,2]: list(int)
distinct(concat(reverse(value.l), [1.5, 3])) → [2,1,3,1.5]: list(float)
[first(value.l), last(value.l), slice(value.l, 1, 2)[0]] → [3,2,1]
remove(put(put(value.m, "b", 2), "c", 0.5), "a") → {"b":2,"c":0.5}: map(float)
merge({ a = 1, b = 2 }, { b = "x" }) → {"a":1,"b":"x"}: {a = int, b = string}
keys(merge(value.m, { b = 2 })) → ["a","b","c"]: list(string)
{ a = 1, a = 2 } → e:1:10: the field "a" is given twice
[1, "a"] → e:1:5: this is string, but the others are int
now - "1d" + value.d * 2 → "2026-06-30T12:03:00Z": time
now - time("2026-07-01T13:00:00+02:00") > "59m" → true: bool
value.d > 60 → e:1:1: cannot compute duration > int
"${weekday(now)} ${date(now)} ${clock(now)} ${hour(now)} ${seconds(value.d)}" → "wed 2026-07-01 14:00 14 90"
[for a in range(value.n * 1000) : [for b in range(1000) : a * b]] → fails: too much work
range(value.n * 1000000000) → fails: a range may have
[for l in [range(500000)] : [for i in range(value.n * 1000) : l]] → fails: the result is larger
`

func TestTranscript(t *testing.T) {
	for line := range strings.Lines(strings.TrimSpace(transcript)) {
		text, want, _ := strings.Cut(strings.TrimSpace(line), " → ")
		if got := outcome(t, text); !strings.HasPrefix(got, want) {
			t.Errorf("%s\n got %.200s\nwant %s", text, got, want)
		}
	}
}

func TestIntegersAreExactOrFail(t *testing.T) {
	exact := map[string]func(z, a, b *big.Int) *big.Int{
		"a + b": (*big.Int).Add, "a - b": (*big.Int).Sub, "a * b": (*big.Int).Mul, "div(a, b)": (*big.Int).Quo, "a % b": (*big.Int).Rem,
	}
	numbers := rapid.OneOf(rapid.Int64(), rapid.SampledFrom([]int64{-1 << 63, -1, 1, 1<<63 - 1, 1 << 32}))
	for text, compute := range exact {
		e := must(compile(text, Var{"a", tInt}, Var{"b", tInt}))
		rapid.Check(t, func(t *rapid.T) {
			a, b := numbers.Draw(t, "a"), numbers.Filter(func(n int64) bool { return n != 0 }).Draw(t, "b")
			want := compute(new(big.Int), big.NewInt(a), big.NewInt(b))
			got, err := e.Eval(noon, value.Int(a), value.Int(b))
			if want.IsInt64() != (err == nil) || err == nil && got.Int() != want.Int64() {
				t.Fatalf("%s gave %d, %v; want %v", text, got.Int(), err, want)
			}
		})
	}
}

func drawExpression(t *rapid.T, depth int) string {
	atoms := []string{"value", "value.n", "value.x", "value.s", "value.w", "value.none", "value.l", "value.m", "value.r", "value.rs",
		"value.d", "now", "null", "[]", "{}", "0", "-1", "0.5", `"open"`, `"2m"`, "true", "[null]", "{ a = 1 }"}
	if depth == 0 {
		return rapid.SampledFrom(atoms).Draw(t, "atom")
	}
	shape := rapid.SampledFrom([]string{"F(_)", "F(_, _)", "F(_, _, _)", "(_ + _)", "(_ * _)", "(_ == _)", "[_, _]", "{ a = _ }", "(_)[_]", "(_).a",
		"(value.n > 0 ? _ : _)", "(value.n < 0 ? _ : _)", "[for v in _ : [v, _]]", `"${_}"`}).Draw(t, "shape")
	parts := strings.Split(strings.Replace(shape, "F", rapid.SampledFrom(Functions()).Draw(t, "function"), 1), "_")
	text := parts[0]
	for _, part := range parts[1:] {
		text += drawExpression(t, rapid.IntRange(0, depth-1).Draw(t, "depth")) + part
	}
	return text
}

// Whatever the checker accepts gives a value of the type that it inferred, or a clean failure.
func TestWellTypedExpressionsDoNotGoWrong(t *testing.T) {
	testkit.Long(t)
	rapid.Check(t, func(r *rapid.T) {
		for range 100 {
			outcome(t, drawExpression(r, 3))
		}
	})
}

func FuzzCompile(f *testing.F) {
	for line := range strings.Lines(transcript) {
		text, _, _ := strings.Cut(line, " → ")
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if len(text) < 200 {
			outcome(t, text)
		}
	})
}

func BenchmarkEval(b *testing.B) {
	for name, text := range map[string]string{
		"field":  `value.n`,
		"filter": `value.n > -500 && value.w != "open"`,
		"record": `{ count = value.n + 1, sum = value.x + value.n, most = max(value.x, value.n) }`,
	} {
		e := must(compile(text, Var{"value", sampleType}))
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = e.Eval(noon, sample)
			}
		})
	}
}
