package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

const (
	knownMiss = "a known miss of promise 4: "
	// sample is how many seeds show whether a miss is rare.
	sample = 60
)

// miss bounds the late recoveries of a story: how long one takes, and how many seeds of the sample have any.
type miss struct {
	longest time.Duration
	most    int
	// excused is set if it is so common that the story's seeds in TestStories may show it. No other test excuses any.
	excused bool
}

// misses has the stories that recover late in a few seeds. Any change gives the seeds new meanings, so none can be named.
// The run must still keep every other promise to its end. journal/bugs/late-recoveries.md has the measured rates and times.
var misses = map[string]miss{
	"far-flapping":       {10 * time.Second, 7, true},
	"near-flapping":      {8 * time.Second, 3, false},
	"harsh-far":          {8 * time.Second, 2, false},
	"far-plans":          {30 * time.Second, 10, true},
	"far-large-values":   {2 * time.Minute, 8, true},
	"narrow-large-state": {2 * time.Minute, 18, true},
}

func isKnownMiss(result Result) bool {
	return result.Late > 0 && result.Late <= misses[result.Story].longest
}

// requireRare keeps the excuse from covering a miss that has become common.
func requireRare(t *testing.T, story string) {
	var missed []uint64
	for seed := range uint64(sample) {
		if result := Run(Config{Seed: seed, Story: story}); isKnownMiss(result) {
			missed = append(missed, seed)
		} else {
			requirePass(t, result, seed)
		}
	}
	if most := misses[story].most; len(missed) > most {
		t.Errorf("seeds %v of %s miss, which is more than %d of %d", missed, story, most, sample)
	}
}

func forMisses(t *testing.T, test func(t *testing.T, story string)) {
	unlessShort(t)
	for story := range misses {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			test(t, story)
		})
	}
}

func TestKnownMissesStayRare(t *testing.T) { forMisses(t, requireRare) }

func TestKnownMisses(t *testing.T) {
	forMisses(t, func(t *testing.T, story string) {
		if known.Rare(t, knownMiss) {
			return
		}
		for seed := range uint64(sample) {
			if result := Run(Config{Seed: seed, Story: story}); isKnownMiss(result) {
				t.Fatal(knownMiss + result.Failure)
			}
		}
	})
}

// Each story holds up every link for longer than the limit, which no promise excuses.
func TestALateRecoveryHidesNothing(t *testing.T) {
	t.Parallel()
	freeze := func(w *world, d time.Duration) {
		mend := w.impairBothWays(w.machines, w.machines, flickering)
		w.review()
		w.after(d, mend)
		w.wait(7 * time.Second)
	}
	for want, play := range map[string]func(*world){
		"slow-recovery:": func(w *world) { freeze(w, 9*time.Second) },
		"stuck:":         func(w *world) { freeze(w, time.Hour); w.kill(w.leader())() },
		"a later fault":  func(w *world) { freeze(w, 9*time.Second); w.fail("a later fault") },
	} {
		result := runStory(Config{Seed: 1}, func(*world) story { return story{"frozen", 3, 3, play} })
		if !strings.HasPrefix(result.Failure, want) || (result.Late > 8*time.Second) != (want == "slow-recovery:") {
			t.Errorf("got %q, late by %v; want %q", result.Failure, result.Late, want)
		}
	}
}

// The far stories and those of slow hosts leave out large values, so that no lateness need be excused in them. Here they have them.
// The runs that are late hide nothing, since all must pass in every other way first.
func TestFarStoriesWithLargeValues(t *testing.T) {
	unlessShort(t)
	for _, story := range []string{
		"far-hosts-300", "far-hosts", "far-hub", "far-link", "far-restart", "far-flapping", "harsh-far",
		"far-senders", "all-hosts-slow", "flapping-disk",
	} {
		t.Run(story, func(t *testing.T) {
			if t.Parallel(); known.Rare(t, knownMiss) {
				return
			}
			var late []string
			for seed := range uint64(12) {
				result := Run(Config{Seed: seed, Story: story, adjust: func(w *world) { w.light = false }})
				if result.Late > 0 && result.Late <= misses["far-large-values"].longest {
					late = append(late, result.Failure)
				} else if result.Failure != "" {
					t.Fatalf("seed %d: %s", seed, result.Failure)
				}
			}
			if len(late) > 0 {
				t.Error(knownMiss, late)
			}
		})
	}
}
