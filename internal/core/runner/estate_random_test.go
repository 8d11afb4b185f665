package runner

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Plans come while steps are on their way or unsaved, no state is sent ahead, and some calls fail after they have stored.
func TestStateThatIsTakenOverChangesNoResult(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const source = `input "in" { type = int };
		fold "it" {; from = in; key = value % 7; start = 0; next = state + value; emit = state + 0 * div(1, value % 5);}; output "out" { from = it }`
	inherited := 0
	for seed := range *modelSeeds {
		for _, inherits := range []bool{true, false} {
			random, w := rand.New(rand.NewPCG(seed, 0)), startWorld(t, source)
			w.far, w.config.CacheBytes, w.config.LargeBytes = true, []int{300, 1 << 20}[seed%2], []int{1, 12, 1 << 20}[seed%3]
			var want []string
			var sums [7]int
			for range 60 {
				n := random.IntN(1000)
				if n%5 != 0 {
					sums[n%7] += n
					want = append(want, fmt.Sprint(sums[n%7]))
				}
				w.send(component.IntType.Append(nil, component.Int(int64(n))))
				w.save(w.last())
				for range random.IntN(6) {
					w.advance(w.sites[random.IntN(len(w.sites))])
				}
				if random.IntN(4) > 0 {
					continue
				}
				if w.workInVain(); !inherits {
					w.sites = nil
				}
				w.replan(1 + random.IntN(4)/3)
				inherited += min(w.sites[0].cache.bytes, 1)
			}
			if w.settle(); w.printed("out") != strings.Join(want, " ") || len(w.failures()) != 60-len(want) {
				t.Fatalf("seed %d, inheriting %v: %d failures and %s, not %s", seed, inherits, len(w.failures()), w.printed("out"), want)
			}
		}
	}
	if inherited == 0 {
		t.Error("no runner took any state over")
	}
}
