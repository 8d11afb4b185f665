package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// crowdedLoad is several times what slow hosts can save.
const crowdedLoad = 40_000

// These show what is left of journal/bugs/crowded-hosts.md. A story is played until a seed misses.
func TestCrowdedHosts(t *testing.T) {
	unlessShort(t)
	for name, crowded := range map[string]struct {
		hosts, neighbours, slowness int
		play                        func(*world)
	}{
		"loss-after-a-return": {3, 7, 150, (*world).loseAfterAReturn},
		"overload":            {3, 11, 200, (*world).loseUnderOverload},
		"storm":               {3, 11, 500, func(w *world) { w.outlast(w.powerCut(w.leader())) }},
		"mass-return":         {5, 11, 150, (*world).returnBesideAQuietBody},
	} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); known.Rare(t, knownMiss) {
				return
			}
			config := Config{adjust: func(w *world) { w.slowDown(); w.crowd, w.slowness = crowded.neighbours, crowded.slowness }}
			for config.Seed = range uint64(4) {
				result := runStory(config, func(*world) story { return story{name, crowded.hosts, crowded.hosts, crowded.play} })
				if result.Late > 0 || strings.HasPrefix(result.Failure, slowedDown) {
					t.Fatal(knownMiss + result.Failure)
				} else if result.Failure != "" {
					t.Fatalf("seed %d: %s", config.Seed, result.Failure)
				}
			}
		})
	}
}

func (w *world) loseAfterAReturn() {
	w.excuseAll(true)
	end := w.surgeAll(crowdedLoad)
	w.endure(10*time.Second, w.kill(w.machines[0]))
	w.wait(time.Second)
	w.excuseAll(false)
	w.outlast(w.kill(w.machines[1]))
	all(end, w.unload)()
}

func (w *world) loseUnderOverload() {
	w.excuseAll(true)
	end := w.surgeAll(crowdedLoad)
	w.wait(3 * time.Second)
	w.excuseAll(false)
	w.outlast(w.powerCut(w.leader()))
	all(end, w.unload)()
}

const slowedDown = "an untouched Body's value took"

// returnBesideAQuietBody brings back two hosts of busy Bodies. One that has no member on them must not feel it.
func (w *world) returnBesideAQuietBody() {
	at := slices.IndexFunc(w.neighbours, func(n *world) bool { return len(n.machines) == 3 })
	if at < 0 {
		return
	}
	quiet := w.neighbours[at]
	w.excuseAll(true)
	var ends []heal
	for _, b := range w.bodies() {
		if b != quiet {
			ends = append(ends, b.surge(crowdedLoad/len(w.neighbours)))
		}
	}
	w.endure(5*time.Second, all(w.kill(w.machines[3]), w.kill(w.machines[4])))
	var slowest time.Duration
	quiet.excused = false
	for range 5 {
		quiet.review()
		quiet.recover()
		took, _ := quiet.recovery.Took()
		slowest = max(slowest, took)
		w.wait(300 * ms)
	}
	all(all(ends...), w.unload)()
	for _, b := range w.bodies() {
		b.finish() // so that this hides no other failure
	}
	if slowest > time.Second {
		w.fail("%s %v", slowedDown, slowest)
	}
}
