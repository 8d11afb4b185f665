package sim

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestAnImageFromWhenTheBodyHadOneHolderForksNothing(t *testing.T) {
	t.Parallel()
	restoreEarlyImage(t, 2)
}

func TestAnImageFromWhenTheBodyHadOneMemberForksNothing(t *testing.T) {
	if t.Parallel(); !known.Bug(t, "fork:") {
		restoreEarlyImage(t, 1)
	}
}

// restoreEarlyImage takes it while the Body has so many hosts, and starts it out of reach once there are three.
func restoreEarlyImage(t *testing.T, hosts int) {
	early := story{"early-image", hosts, hosts, func(w *world) {
		founder := w.leader()
		w.takeBackups()
		if hosts == 1 {
			w.join([]string{view.Storage}, func() {})
			w.wait(2 * time.Second)
		}
		w.join([]string{view.Storage}, func() {})
		w.await("three holders", settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Voters) == 3 })
		mend := w.split(founder)
		w.reimage(founder)()
		w.endure(3*time.Second, mend)
	}}
	if result := runStory(Config{Seed: 2}, func(*world) story { return early }); result.Failure != "" {
		t.Error(result.Failure)
	}
}

// Any change to the core gives these seeds new meanings, so each may stop showing its miss. See journal/bugs/late-recoveries.md.
func TestRecoveriesThatWereSeenLate(t *testing.T) {
	unlessShort(t)
	for story, seed := range map[string]uint64{"harsh-far": 68, "far-restart": 310, "strained-hosts": 295} {
		t.Run(story, func(t *testing.T) {
			if t.Parallel(); known.Rare(t, knownMiss) {
				return
			}
			if result := Run(Config{Seed: seed, Story: story}); result.Late > 0 {
				t.Error(knownMiss + result.Failure)
			} else if result.Failure != "" {
				t.Error(result.Failure)
			}
		})
	}
}

// A stall brings two plans, each of which throws away the blobs under way. Seed 47 was late.
func TestALeadersDiskStallsAmongBlobs(t *testing.T) {
	unlessShort(t)
	if t.Parallel(); known.Rare(t, knownMiss) {
		return
	}
	stall := story{"stall-among-blobs", 3, 3, func(w *world) { w.badWiFi(); w.flood(); w.outlast(w.stallDisk(w.leader())) }}
	config := Config{adjust: func(w *world) { w.heavy, w.latency, w.slowness = true, 5*ms, 10 }}
	for config.Seed = 47; config.Seed < 60; config.Seed++ {
		if result := runStory(config, func(*world) story { return stall }); result.Late > 0 {
			t.Fatal(knownMiss + result.Failure)
		} else if result.Failure != "" {
			t.Fatalf("seed %d: %s", config.Seed, result.Failure)
		}
	}
}

// journal/bugs/needless-hand-over.md. Any change to the core gives the seed a new meaning.
func TestHostsThatAreAllSlowKeepTheirLeaderUnderLargeValues(t *testing.T) {
	unlessShort(t)
	if t.Parallel(); known.Rare(t, "a needless plan") {
		return
	}
	if result := Run(Config{Seed: 16, Story: "all-hosts-slow", adjust: func(w *world) { w.light = false }}); result.Failure != "" {
		t.Error(result.Failure)
	}
}
