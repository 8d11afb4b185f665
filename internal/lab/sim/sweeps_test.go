package sim

import (
	"regexp"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The strict roll call of the even seeds can cover for a broken rule of these stories, and its waits are excused.
func TestRebootsUnderTheLaxRollCall(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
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
