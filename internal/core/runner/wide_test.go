package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// These read a list of records from ONE, and emit the same records as NAME.
var carryingBlocks = []string{
	`merge "NAME" {; from = ONE; type = list(Wide); }`,
	`map "NAME" {; from = ONE; type = list(Wide); to = [for r in value : { id = r.id, text = r.text }]; }`,
	`fold "NAME" {; from = ONE; state = list(Wide); start = []; next = value; }`,
	`format "NAME_" { from = ONE }; parse "NAME" {; from = NAME_; type = list(Wide); }`,
	`window "NAME_" {; from = ONE; count = 1; }; map "NAME" {; from = NAME_; to = value[0]; }`,
	`changed "NAME" { from = ONE }`,
	`delay "NAME" {; from = ONE; for = "1s"; }`,
}

// randomWideProgram has a chain that begins to widen somewhere, and gives a checksum of each list.
func randomWideProgram(random *rand.Rand, fields int) string {
	source := `input "in" { type = list({ id = int, text = string }) }; type "Wide" {; id = int; text = string;` + repeated("f%d = optional(int);", fields) + `};`
	last, widens := "in", random.IntN(3)
	for i := range 3 {
		block := random.IntN(len(carryingBlocks))
		if i == widens {
			block = random.IntN(4)
		}
		name := fmt.Sprint("c", i)
		source, last = source+strings.NewReplacer("NAME", name, "ONE", last).Replace(carryingBlocks[block])+";", name
	}
	return source + `map "sum" {; from = ` + last + `; to = sum([for r in value : r.id + length(r.text)]); }; output "out" { from = sum }`
}

// The cap is on all that is allocated, which bounds the peak, and does not depend on when the collector runs.
func TestWideTypesAndLargeValuesPassOrFailUnderACapOnMemory(t *testing.T) {
	if testkit.Short() || testkit.Raced {
		t.Skip("it has one goroutine, and copies much")
	}
	const most = 500 << 20 // building the long list at its full width takes at least 1.8 GB
	for seed := range *modelSeeds / 10 {
		random := rand.New(rand.NewPCG(seed, 0))
		fields := 1500 + random.IntN(500)
		source := randomWideProgram(random, fields)
		w := startWorld(t, source)
		var sums []string
		for _, v := range []struct {
			records, text int
			fits          bool
		}{
			// The long list comes first, since a large state would earn its call more steps, and so more memory.
			{50_000 + random.IntN(10_000), 0, false},
			{1 + random.IntN(4), 1<<18 + random.IntN(1<<19), true},
			{1 + random.IntN(50), random.IntN(100), true},
		} {
			id, failed := 1+random.IntN(99), len(w.outbox(shape.Errors))
			record := component.Record(component.Int(int64(id)), component.String(strings.Repeat("x", v.text)))
			list := component.List(slices.Repeat([]component.Value{record}, v.records)...)
			w.replan(1 + random.IntN(3))
			bytes := testkit.Allocated(func() {
				w.sendValues(list)
				w.live(w.now + 5e9)
			})
			if v.fits {
				sums = append(sums, fmt.Sprint(v.records*(id+v.text)))
			} else {
				failed++
			}
			if failures := w.outbox(shape.Errors); bytes > most || len(failures) != failed || w.printed("out") != strings.Join(sums, " ") {
				t.Fatalf("seed %d, %d fields, %+v: it took %d MiB, and gave %q, not %q, and %d failures, not %d\n%s",
					seed, fields, v, bytes>>20, w.printed("out"), sums, len(failures), failed, source[strings.LastIndex(source, "optional"):])
			}
		}
	}
}
