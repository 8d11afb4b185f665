package sim

import (
	"cmp"
	"regexp"
	"testing"
)

// mostMisses is how many of 60 seeds may miss, if that is more than 3. At the rate measured in 400 seeds,
// chance passes each limit less than once in 10,000 changes.
var mostMisses = map[string]int{
	"far-flapping":       12, // 20 of 400
	"far-plans":          12, // 18
	"far-large-values":   12, // 17
	"narrow-large-state": 18, // 46
}

// The mark of a known miss would also cover one that had become common, and the seeds behind the first that misses.
func TestKnownMissesStayRare(t *testing.T) {
	unlessShort(t)
	for story, miss := range misses {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			var missed []uint64
			for seed := range uint64(60) {
				switch failure := Run(Config{Seed: seed, Story: story}).Failure; {
				case miss.MatchString(failure):
					missed = append(missed, seed)
				case failure != "":
					t.Errorf("seed %d: %s", seed, failure)
				}
			}
			if most := cmp.Or(mostMisses[story], 3); len(missed) > most {
				t.Errorf("seeds %v miss, which is more than %d of 60", missed, most)
			}
		})
	}
}

// The strict roll call of the even seeds can cover for a broken rule of these stories, and its waits are excused.
func TestRebootsUnderTheLaxRollCall(t *testing.T) {
	unlessShort(t)
	ofReboots := regexp.MustCompile(`clone|image|witness|roll-call|floor|dark`)
	for _, story := range filter(Stories(), ofReboots.MatchString) {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(3); seed <= 13; seed += 2 {
				play(t, story, seed)
			}
		})
	}
}
