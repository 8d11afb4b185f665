package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/order"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var orderSeeds = flag.String("order", "", "the seeds of TestOneOrder, as FIRST-LAST, or one seed to be traced")

// See journal/one-test.md.
func TestOneOrder(t *testing.T) { playOrder(t, OrderStory) }

func TestOrderOnSharedConnections(t *testing.T) {
	if tally := playOrder(t, SharedStory); !testkit.Short() && *orderSeeds == "" && tally["values that passed others on their connection"] == 0 {
		t.Error("no value passed another on its connection")
	}
}

func TestOrderWhileOneSourceIsPaused(t *testing.T) { playOrder(t, PausedStory) }

func playOrder(t *testing.T, story string) order.Tally {
	testkit.Long(t)
	t.Parallel()
	first, last := uint64(1), uint64(60)
	if testkit.Short() {
		last = 6
	}
	var trace io.Writer
	if n, _ := fmt.Sscanf(*orderSeeds, "%d-%d", &first, &last); n == 1 {
		last, trace = first, os.Stdout
	}
	var mu sync.Mutex
	var next atomic.Uint64
	var players sync.WaitGroup
	tally, failed := order.Tally{}, 0
	next.Store(first)
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for seed := next.Add(1) - 1; seed <= last; seed = next.Add(1) - 1 {
				result := Run(Config{Story: story, Seed: seed, Trace: trace})
				mu.Lock()
				for _, counts := range []map[string]int{result.Order, result.Faults} {
					for name, count := range counts {
						tally[name] += count
					}
				}
				if result.Failure != "" {
					failed++
					t.Errorf("seed %d: %s", seed, result.Failure)
				}
				mu.Unlock()
			}
		})
	}
	players.Wait()
	t.Logf("%d of %d seeds failed; they had %v", failed, last+1-first, tally)
	return tally
}
