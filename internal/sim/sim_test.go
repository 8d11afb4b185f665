package sim

import (
	"strings"
	"testing"
)

func play(t *testing.T, story string, seed uint64) Result {
	t.Helper()
	result := Run(Config{Seed: seed, Story: story})
	if result.Failure != "" {
		t.Errorf("%s\nreplay it with: bodylab sim --story %s --seeds %d --trace", result.Failure, result.Story, seed)
	}
	return result
}

func TestStories(t *testing.T) {
	for _, story := range Stories() {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				play(t, story, seed)
			}
		})
	}
}

func TestChaos(t *testing.T) {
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

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(8) {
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
