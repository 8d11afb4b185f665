package runner

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// together spreads every round over three goroutines.
type together struct{ spreads int }

func (*together) Ways(int, time.Duration) int { return 3 }

func (t *together) Spread(ways int, work func(int)) {
	var all sync.WaitGroup
	for way := range ways {
		all.Go(func() { work(way) })
	}
	all.Wait()
	t.spreads++
}

// The model test shows that spread rounds are right when their ways are taken in turn. This shows,
// above all under the race detector, that taking them at once changes nothing.
func TestWaysAtOnceMakeTheSameSteps(t *testing.T) {
	for _, shape := range []workload.Shape{workload.Reference, workload.Merges} {
		bodies, waves := manyAlone(t, shape, 2, 20)
		spreader := &together{}
		bodies[0].runner.Spreader, bodies[1].runner.Spreader = backwards(3), spreader
		for i, wave := range waves {
			bodies[0].run(t, wave)
			if bodies[1].run(t, wave); !bytes.Equal(bodies[0].record, bodies[1].record) {
				t.Fatalf("%s: the steps for wave %d differ", shape, i)
			}
		}
		if spreader.spreads < len(waves)/2 {
			t.Errorf("%s: only %d rounds were spread", shape, spreader.spreads)
		}
	}
}
