package api

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestARemovalFailsOnlyForANewHolderThatIsAway(t *testing.T) {
	heldBy := func(voters ...uint64) *view.View {
		v := &view.View{Holders: view.Holders{Voters: voters}}
		for i, name := range []string{"a", "b", "old", "phone", "new"} {
			v.Members = append(v.Members, view.Member{ID: view.MemberID(i + 1), ReplicaID: uint64(i + 1), Name: name})
		}
		v.Plan.Roster = v.Name(v.Holders)
		return v
	}
	for away, want := range map[string]string{"": "", "b": "", "phone": "", "new": "new"} {
		after := body.Status{View: heldBy(1, 2, 5)}
		for _, m := range after.View.Members {
			if m.Name != away {
				after.Up = append(after.Up, m.ID)
			}
		}
		if got := lostHeir(heldBy(1, 2, 3), after); got != want {
			t.Errorf("with %q away, the lost heir is %q", away, got)
		}
	}
}
