package record

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestACopyOfAnOriginKeepsItsPlaceThroughOutagesAndSteps(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		clock := view.Clock{}.After(&view.Plan{Epoch: 1, Retiming: &view.Retiming{Fresh: true, Gap: 1}})
		original := Origin{Time: int64(24 * time.Hour), Now: int64(24 * time.Hour), Seq: random.Int64N(2)}
		copied, turn := original, original.Turn()
		for epoch := uint64(2); epoch < 12; epoch++ {
			retiming := &view.Retiming{By: random.Int64N(int64(time.Hour)) - int64(10*time.Minute), Joins: true}
			if random.IntN(2) == 0 {
				retiming = &view.Retiming{Fresh: true, Gap: 1 + random.Int64N(int64(2*time.Second)), Margin: int64(time.Second), Soon: random.IntN(2) == 0}
			}
			clock = clock.After(&view.Plan{Epoch: epoch, Retiming: retiming})
			next, last := copied.Corrected(&clock, epoch-1), turn.Origin().Corrected(&clock, epoch-1)
			r := wire.NewReader(last.Turn().Append(next.Append(nil)))
			copied, turn = ReadOrigin(&r), ReadTurn(&r)
			if want := original.Corrected(&clock, 1); copied.Compare(&want) != 0 || turn.Time != want.Time {
				t.Fatalf("seed %d, epoch %d: the original is at %+v, its copy at %+v, and its turn at %+v", seed, epoch, want, copied, turn)
			}
		}
	}
}
