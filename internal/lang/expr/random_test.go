package expr

import (
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// forms of each type. A capital letter after $ stands for an expression of that type.
var randomForms = map[byte][]string{
	'I': {"value.n", "0", "-1", "3", "2147483648", "-9223372036854775807", "value.rs[1].a", "|",
		"$I + $I", "$I - $I", "$I * $I", "$I % $I", "-$I", "div($I, $I)", "abs($I)", "round($F)", "min($I, $I)", "length($L)", "length($S)", "$L[$I]", "sum($L)",
		"$M[$S]", "lookup($M, $S, $I)", "coalesce($O, $O, $I)", "required($O)", "$R.a", "last($L)", "clamp($I, $I, $I)", "value.none != null ? value.none : $I", "unix($T)"},
	'F': {"value.x", "0.0", "-1.5", "1e308", "|", "$F + $F", "$F - $I", "$I * $F", "$F / $F", "$I / $I", "-$F", "sqrt($F)", "max($F, $I)", "mean($L)", "$R.b.c", "$D / $D", "$B ? $I : $F"},
	'B': {`value["odd-key"]`, "true", "false", "|", "!$B", "$B && $B", "$B || $B", "$I < $I", "$I >= $I", "$F <= $F", "$F > $I", "$S < $S", "$D > $D", "$T <= $T", "$I == $I", "$F != $F", "$I == $F",
		"$S == $S", "$S != $S", "$O == null", "$O != $O", "$O == $I", "$L == $L", "$R != $R", "$B == $B", `value.w == "open"`, "contains($L, $I)", "contains($L, $F)", "contains($M, $S)",
		"startswith($S, $S)", `matches("^[a-c]*$", $S)`, "alltrue([for i in $L : i > $I])"},
	'S': {"value.s", `"a"`, `""`, `"c"`, "|", `"${$S}-${$I}"`, `"${$F}${$O}${$B}"`, `"${$D}"`, "upper($S)", "substr($S, $I, $I)", "jsonencode($R)", `join($S, keys($M))`, "coalesce(value.w, $S)", "weekday($T)"},
	'O': {"value.none", "value.r.a", `lookup(value.m, "c")`, "|", "$B ? null : $I", "lookup($M, $S)", "($B ? $R : null).a", "($B ? null : $L)[$I]", "coalesce($O, $O)"},
	'L': {"value.l", "[1, 2]", "value.rs[*].a", "|", "[$I, $I]", "append($L, $I)", "concat($L, $L)", "sort($L)", "distinct($L)", "slice($L, $I)", "range($I % 5)", "values($M)",
		"[for i in $L : i * $I]", "[for n, i in $L : n + i if $B || i > 1]", "flatten([for i in $L : [for j in $L : i - j]])", "[for r in [$R, $R] : r.a]"},
	'M': {"value.m", "tomap({a = 1})", "|", "put($M, $S, $I)", "remove($M, $S)", "merge($M, $M)", `{for k, v in $M : "${k}${$S}" => v + $I}`, "tomap({c = $I, a = $I})"},
	'R': {`{a = 1, b = {c = 2.5, d = "x"}}`, "|", "{a = $I, b = {c = $F, d = $S}}", "merge($R, {a = $I})", "$B ? $R : {b = {d = $S, c = $I}, a = $I}", "first([$R, $R])", "coalesce($B ? null : $R, $R)"},
	'D': {"value.d", `duration("1ns")`, "|", "$D + $D", "$D * $I", "$D * $F", "$T - $T", "-$D"},
	'T': {"now", "|", "$T + $D", "$T - $D", "fromunix($I)"},
}

var hole = regexp.MustCompile(`\$[A-Z]`)

func randomExpression(random *rand.Rand, of byte, depth int) string {
	choices := randomForms[of]
	if n := random.IntN(8); depth > 0 && n == 0 {
		choices = []string{fmt.Sprintf("$B ? $%c : $%[1]c", of)}
	} else {
		simple, compound, _ := strings.Cut(strings.Join(choices, "\n"), "\n|\n")
		if choices = strings.Split(compound, "\n"); depth == 0 || n == 1 {
			choices = strings.Split(simple, "\n")
		}
	}
	return hole.ReplaceAllStringFunc(choices[random.IntN(len(choices))], func(h string) string {
		return "(" + randomExpression(random, h[1], depth-1) + ")"
	})
}

func randomExpressions(visit func(text string)) {
	random := rand.New(rand.NewPCG(1, 1))
	for n := range 8000 {
		visit(randomExpression(random, "IFBSOLMRDT"[n%10], 1+random.IntN(4)))
	}
}

var record = flag.Bool("record", false, "write testdata/outcomes.txt, which must be done with an evaluator that is known to be good")

// The file has a checksum of each outcome, from the evaluator of closures at commit 2bd4275.
func TestRandomExpressionsGiveKnownOutcomes(t *testing.T) {
	testkit.Long(t)
	known, _ := os.ReadFile("testdata/outcomes.txt")
	sums, got := strings.Fields(string(known)), []byte{}
	randomExpressions(func(text string) {
		result := outcome(t, text)
		sum := fmt.Sprintf("%04x", uint16(crc32.ChecksumIEEE([]byte(result))))
		if n := len(got) / 5; !*record && (n >= len(sums) || sum != sums[n]) {
			t.Errorf("%s now gives %s", text, result)
		}
		if got = append(got, sum+" "...); len(got)%150 == 0 {
			got[len(got)-1] = '\n'
		}
	})
	if *record {
		if err := os.WriteFile("testdata/outcomes.txt", got, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}
