package record

import (
	"math/rand/v2"
	"slices"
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

// See journal/bugs/timer-between-two-outages.md.
func TestValuesAndFiredTimersKeepTheirOrderThroughOutagesAndSteps(t *testing.T) {
	for seed := range uint64(3000) {
		random, now := rand.New(rand.NewPCG(seed, 0)), int64(2400*time.Hour)
		clock := view.Clock{}.After(&view.Plan{Epoch: 1, Retiming: &view.Retiming{Fresh: true, Gap: 1}})
		var copies []Origin
		for epoch := uint64(2); epoch < 14; epoch++ {
			jump := random.Int64N(20e8) * []int64{1, 10, 1000}[random.IntN(3)]
			fresh := view.Retiming{Fresh: true, Gap: jump + 1, Margin: 6e8, Soon: random.IntN(2) == 0, Last: now}
			retiming := []view.Retiming{fresh, fresh, {By: jump, Joins: true}, {By: -jump, Joins: true}}[random.IntN(4)]
			clock, now = clock.After(&view.Plan{Epoch: epoch, Retiming: &retiming}), now+retiming.Gap+retiming.By
			for i := range copies {
				r := wire.NewReader(new(copies[i].Corrected(&clock, epoch-1)).Append(nil))
				if copies[i] = ReadOrigin(&r); i > 0 && copies[i-1].Compare(&copies[i]) >= 0 {
					t.Fatalf("seed %d, epoch %d: %+v has passed %+v, in %+v", seed, epoch, copies[i], copies[i-1], clock)
				}
			}
			// Two timers were due a nanosecond apart, perhaps during the outage.
			due := now - random.Int64N(retiming.Gap+1) + 2
			for i, tie := range []uint64{2 << 32, 1 << 32} {
				copies = append(copies, Origin{Time: due + int64(i), Now: due, Seq: TimerSeq, Tie: tie}.Dated(&clock))
			}
			now += int64(time.Second)
			copies = append(copies, Origin{Time: now, Now: now, Seq: int64(epoch)})
			slices.SortFunc(copies, func(a, b Origin) int { return a.Compare(&b) })
		}
	}
}
