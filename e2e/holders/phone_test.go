package holders

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The phone has the older replica, so it would be first to stand. The tablet could not reach it.
func TestAMemberThatOnlyDialsOutHoldsAndDisplaysButLeavesTheLead(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := NewDevice(t, "server").Found("storage")
	phone := DialOnly(t, "phone").Join(server, "storage,display")
	phone.Await("the phone's replica", func(s bodyline.Status) bool { return len(s.Standbys) == 1 })
	pi := NewDevice(t, "pi").Join(server, "storage")
	tablet := DialOnly(t, "tablet").Join(phone, "sensor")
	phone.Do("deploy", Sums)
	status := server.AwaitUp("phone", "pi", "tablet")
	if !slices.Contains(status.Holders, "phone") || status.Placement["screen"] != "phone" {
		t.Fatalf("status is %+v", status)
	}
	SendNumbers(t, tablet.Dir, 1, 3)

	// Without either of the others, nothing is saved unless the phone saves it.
	for i, lost := range []*Device{server, pi} {
		lost.Kill()
		tablet.Await("a leader that all can reach", func(s bodyline.Status) bool {
			return s.Settled && s.Leader != lost.Name && s.Leader != "phone"
		})
		SendNumbers(t, tablet.Dir, 4+i, 4+i)
		lost.Run().AwaitUp("phone", "tablet")
	}

	phone.Kill()
	SendNumbers(t, tablet.Dir, 6, 6)
	ReceiveSums(t, phone.Run().Dir, 1, 6)
}

func TestStatusKnowsThatTwoPhonesAreNoMajority(t *testing.T) {
	t.Parallel()
	server := NewDevice(t, "server").Found("storage")
	DialOnly(t, "tablet").Join(server, "storage")
	DialOnly(t, "phone").Join(server, "storage").Await("three holders that survive nothing", func(s bodyline.Status) bool {
		return s.Settled && len(s.Holders) == 3 && s.Survives == 0 && strings.Contains(s.Advice, "only one holder can be dialled")
	})
}
