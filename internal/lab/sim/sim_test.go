package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func play(t *testing.T, story string, seed uint64) Result {
	t.Helper()
	result := Run(Config{Seed: seed, Story: story})
	requirePass(t, result, seed)
	return result
}

func requirePass(t *testing.T, result Result, seed uint64) {
	t.Helper()
	if result.Failure != "" {
		t.Errorf("%s\nreplay it with: bodylab sim --story %s --seeds %d --trace", result.Failure, result.Story, seed)
	}
}

// unlessShort skips more of the same. A run uses one goroutine, so the race detector can find only
// what runs share, and one seed of each kind of story shows that.
func unlessShort(t *testing.T) {
	if testkit.Short() {
		t.Skip("the full run has it")
	}
}

func TestStories(t *testing.T) {
	t.Parallel()
	for _, story := range Stories() {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			if strings.HasPrefix(story, "large-values-") {
				unlessShort(t)
			}
			for seed := range uint64(2) {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					if seed > 0 {
						unlessShort(t)
					}
					if result := Run(Config{Seed: seed, Story: story}); misses[story].excused && misses[story].covers(result) {
						t.Log(knownMiss + result.Failure)
					} else {
						requirePass(t, result, seed)
					}
				})
			}
		})
	}
}

func TestChaos(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	faults := map[string]int{}
	var saved, tapped, readings, effects int64
	for seed := range uint64(60) {
		result := play(t, "chaos", seed)
		saved, tapped = saved+result.Saved, tapped+result.Tapped
		readings, effects = readings+result.Readings, effects+result.Effects
		for name, count := range result.Faults {
			faults[name] += count
		}
	}
	if min(saved, tapped, readings, effects) == 0 || len(faults) < 18 {
		t.Errorf("the runs did too little: %d saved, %d tapped, %d readings, %d effects, faults %v", saved, tapped, readings, effects, faults)
	}
}

// Each of these failed once. A seed changes its meaning as the code changes, so the bugs also have
// stories that aim at them.
func TestSeedsThatOnceFailed(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	for _, kept := range []struct {
		bug, story string
		seeds      []uint64
	}{
		{"a lagging leader shuts out a new tenure", "slow-leader-disk", []uint64{18, 34, 106}},
		{"a lagging leader shuts out a new tenure", "chaos", []uint64{374, 1677}},
		{"a dead replica is kept before a live one", "chaos", []uint64{3772}},
		{"a checkpoint that would fit is put off for good", "disks-fill-deploy", []uint64{9, 17, 68, 186}},
		{"a page of timers reads all that have changed since the checkpoint", "many-timers", []uint64{8, 32}},
		{"a stale offer of a copy leaves a holder unfit", "old-line", []uint64{11, 15}},
		{"a replay waits for answers to what was dropped", "", []uint64{41043}},
		{"a second loss restarts the copy that the Body waits for", "copy-outlasts-loss", []uint64{193, 194, 199, 200}},
		{"holders with no state become the majority", "retire-beside-heirs", []uint64{193, 197, 199, 200}},
		{"the only holder that can win is backing off when a floor lifts", "chaos", []uint64{204053, 209550, 19507, 52697}},
		{"a member never hears of the new leader", "unknown-heir", []uint64{1}},
		{"a member never hears of the new leader", "chaos", []uint64{7634}},
		{"a member misses that news while it is greeting", "churn", []uint64{33999, 67341}},
		{"the heir does not know that the joint state is over", "heir-restarts", []uint64{2, 4, 8, 9}},
		{"the heir does not know that the joint state is over", "chaos", []uint64{3724}},
		{"the outgoing holder will not stand", "heir-restarts", []uint64{22, 26, 199}},
		{"correcting a guessed clock fires timers early", "chaos", []uint64{875}},
		{"a clone and its original each make a majority", "clone-past-a-cut", []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}},
		{"a clone and its original each make a majority", "clone-across-a-split", []uint64{1, 4, 6, 7}},
		{"a member clears a clone from memory and forgets it", "forgetful-witness", []uint64{2, 3, 5, 6, 7}},
		{"an inquiry passes on marks but no floor", "image-past-a-cut", []uint64{24, 27, 33, 52}},
		{"a stalled disk holds up an inquiry", "chaos", []uint64{268, 957, 1064, 45892}},
		{"the roll call waits for a holder that has left", "churn", []uint64{286, 771, 1185, 1381, 3145}},
		{"a holder in its roll call never hears of a swap", "churn", []uint64{5}},
		{"a holder in its roll call never hears of a swap", "roll-call-in-swap", []uint64{197, 199}},
		{"a timer is early by a message's delay", "late-time", []uint64{88}},
		{"working off a small error hurries timers", "clocks-nudged", []uint64{1, 2, 3}},
		{"a step of the time holds timers back", "clocks-jump", []uint64{384, 387}},
		{"a step of the time holds timers back", "wrong-guess", []uint64{387, 399}},
		{"only the first hosts to meet a second history stop", "two-histories", []uint64{363, 379}},
		{"a message to an earlier boot takes the place of a new one", "old-line", []uint64{276, 296}},
		{"a message to an earlier boot takes the place of a new one", "chaos", []uint64{30619}},
		{"a backlog of large values drains too slowly", "wrong-guess", []uint64{100366, 104827, 109619, 204974}},
		{"a backlog of large values drains too slowly", "chaos", []uint64{100695, 109936, 111549}},
		{"a backlog of large values drains too slowly", "wrong-guess", []uint64{29, 66, 123764}},
		{"a backlog of large values drains too slowly", "chaos", []uint64{496, 621, 1394, 2802, 7124, 173626, 221208, 306455, 350829}},
		{"a flapping leader stays, because every holder doubts its links", "chaos", []uint64{439440}},
		{"each stall of a link closes the window for pieces", "flapping-leader", []uint64{6, 208, 376}},
		{"each stall of a link closes the window for pieces", "flapping-replica", []uint64{148, 345}},
		{"a plan waits behind pieces", "large-values", []uint64{644}},
		{"a returning holder is sent pieces too late", "large-values", []uint64{29, 107, 113}},
		{"a replica drops pieces that are still to be logged", "large-values", []uint64{1570}},
		{"a change of standbys ends a farewell", "reboot-while-asleep", []uint64{500088, 500203, 500220}},
		{"a clone misses a member in its roll call", "strict-clone", []uint64{39667}},
		{"a leader keeps resigning for a successor that cannot win", "successor-behind", []uint64{6, 107}},
	} {
		t.Run(kept.bug, func(t *testing.T) {
			t.Parallel()
			for _, seed := range kept.seeds {
				play(t, kept.story, seed)
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range map[bool]uint64{false: 8, true: 1}[testkit.Short()] {
		var first, second strings.Builder
		digest := Run(Config{Seed: seed}).Digest
		a, b := Run(Config{Seed: seed, Trace: &first}), Run(Config{Seed: seed, Trace: &second})
		if a.Digest != digest || b.Digest != digest || first.String() != second.String() {
			t.Errorf("seed %d ran in different ways", seed)
		}
		if digests[digest] {
			t.Errorf("seed %d ran as an earlier one did", seed)
		}
		digests[digest] = true
	}
}

func TestAnUnknownStoryFails(t *testing.T) {
	if got := Run(Config{Story: "saga"}).Failure; got != `there is no story called "saga"` {
		t.Errorf("got %q", got)
	}
}

func TestWhatIsPendingIsAStory(t *testing.T) {
	for name := range pending {
		if !slices.Contains(Stories(), name) {
			t.Errorf("there is no story called %q", name)
		}
	}
}
