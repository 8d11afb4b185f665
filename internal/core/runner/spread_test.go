package runner

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// TestChainsMatchOrdinaryCalls shows that spread rounds are right. This shows, above all under the
// race detector, that their steps do not depend on how many goroutines take them.
func TestWavesAtOnceMakeTheSameSteps(t *testing.T) {
	testkit.Long(t)
	for _, shape := range []workload.Shape{workload.Reference, workload.Merges, workload.Wide, workload.FanIn, workload.Mixed} {
		requireSpreadRounds(t, shape)
	}
}

func requireSpreadRounds(t *testing.T, shape workload.Shape) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	bodies, waves := manyAlone(t, shape, 2, 50)
	spreads := 0
	for i, wave := range waves[:30] {
		for n, cores := range []int{1, 2 * maxHands} {
			runtime.GOMAXPROCS(cores)
			bodies[n].runner.SpreadValues = 1
			bodies[n].run(t, wave)
		}
		if spreads += min(bodies[1].hands/2, 1); !bytes.Equal(bodies[0].record, bodies[1].record) {
			t.Fatalf("%s: the steps for wave %d differ", shape, i)
		}
	}
	if spreads < 15 {
		t.Errorf("%s: only %d rounds were spread", shape, spreads)
	}
}
