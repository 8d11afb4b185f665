package holders

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/remove-returns-while-heir-restarts.md
func TestTheAPISaysThatARemovalHasLostItsHeir(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it waits 10 s for the heir")
	}
	t.Parallel()
	a := WithBacklog(t, 20)
	NewDevice(t, "b").Join(a, "storage")
	c := NewDevice(t, "c").Join(a, "storage")
	a.HeldBy(a.Name, "b", "c")
	c.Kill()
	heir := LabDevice(t, "heir", 0)
	heir.Enrol(a.Invite(), "storage")
	heir.Impose("link", "500ms") // so that the leader still awaits its copy for seconds after giving it a vote
	heir.Run()
	a.Await("the heir", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == "heir" && m.Up })
	})

	owner, err := bodyline.Connect(bodyline.Options{Dir: a.Dir})
	Must(t, err)
	defer owner.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	outcome := make(chan error, 1)
	go func() { _, err := owner.Retire(ctx, bodyline.Removal{Name: "c"}); outcome <- err }()
	a.Await("the heir's vote", func(s bodyline.Status) bool { return slices.Contains(s.Holders, "heir") })
	heir.Kill()
	if err := <-outcome; err == nil {
		t.Error("the removal passes for a handover")
	} else if !strings.Contains(err.Error(), "heir") {
		t.Error(err)
	}
}
