package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/two-seeds-out-of-order.md.

func TestPathsKeepTheirOrderBehindAJoinThatLetsOthersPass(t *testing.T) {
	if !known.Bug(t, "though they are paths from one source") {
		requireOrder(t, 7400783)
	}
}

func TestADelayBehindAWatchdogKeepsItsPlaceAtAnOutput(t *testing.T) {
	if !known.Bug(t, "but an ordinary case gives") {
		requireOrder(t, 7401653)
	}
}

func requireOrder(t *testing.T, seed uint64) {
	if failure := Run(Config{Story: OrderStory, Seed: seed}).Failure; failure != "" {
		t.Fatal(failure)
	}
}
