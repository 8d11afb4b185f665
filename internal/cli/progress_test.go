package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/api"
)

func TestAWaitEndsOnceThePlanHasLaggedForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lag planLag
		for i, lags := range []bool{true, true, false, false, true, true} {
			if ends := lag.outlasts(&api.Status{PlanLags: lags}); ends != (i == 5) {
				t.Errorf("after answer %d, the wait ends: %v", i, ends)
			}
			time.Sleep(2 * time.Second)
		}
	})
}
