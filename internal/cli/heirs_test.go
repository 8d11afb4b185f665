package cli

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func TestARemovalFailsOnlyForANewHolderThatIsAway(t *testing.T) {
	before := &protocol.Status{Holders: []string{"a", "b", "old"}}
	for away, fails := range map[string]bool{"": false, "b": false, "phone": false, "new": true} {
		after := &protocol.Status{Holders: []string{"a", "b", "new"}}
		for _, name := range []string{"a", "b", "phone", "new"} {
			after.Members = append(after.Members, protocol.MemberStatus{Name: name, Up: name != away})
		}
		if err := checkHeirs(before, after); (err != nil) != fails {
			t.Errorf("with %q away: %v", away, err)
		}
	}
}
