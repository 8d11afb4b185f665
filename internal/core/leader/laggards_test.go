package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

func TestAHolderSetsThePaceBeforeItsLogIsTrimmed(t *testing.T) {
	const horizon, step = 600 * time.Millisecond, 50 * time.Millisecond
	var kept, returned holderPace
	kept.review(0, 1, false, step, horizon)
	if kept.review(0, 900, true, 2*step, horizon); !kept.far {
		t.Error("a holder that a flood has left far behind sets no pace until it is late")
	}
	if kept.review(0, 900, true, step+stuckHorizons*horizon, horizon); kept.far {
		t.Error("one that is stuck sets the pace")
	}
	returned.target = 900
	if returned.review(10, 900, true, step, horizon); returned.far {
		t.Error("one that has never kept up sets the pace")
	}
	if tuning := (local.Tuning{}).WithDefaults(); tuning.KeptLogBytes < replica.LagBytes+2*tuning.FlightBytes {
		t.Errorf("%d bytes of log leave no room for what is under way by then", tuning.KeptLogBytes)
	}
}
