package timing

import (
	"testing"
	"time"
)

// recovery adds up the way from a leader's loss to the first step of a moved component, with every
// message as slow as can be. The first holder in turn campaigns, unless it cannot and so many must wait.
func recovery(noticing, trip, sync time.Duration, skipped int) time.Duration {
	noticed := noticing + trip // the first to notice tells the others, and they say where their logs end
	elected := noticed + Turn(0, skipped, trip) + trip + sync
	open := elected + trip + sync // the first entry, and beside it the leader streams
	return open + trip/2          // the start, with the first values
}

func TestARecoveryAddsUpToLessThanIsPromised(t *testing.T) {
	const ms, sync, noticing = time.Millisecond, 20 * time.Millisecond, 2 * time.Second
	for trip := time.Duration(0); trip <= 500*ms; trip += 50 * ms {
		if took := recovery(noticing, trip, sync, 0); took > 4*time.Second {
			t.Errorf("at %v, a recovery takes %v, which leaves a value under a second for its path", trip, took)
		}
		for name, took := range map[string]time.Duration{
			"a holder that misses its turn": recovery(noticing, trip, sync, 1),
			"a member that opens no line":   recovery(noticing, trip, sync, 0) + StreamWait(trip),
		} {
			if took > 5*time.Second {
				t.Errorf("at %v, %s makes a recovery take %v", trip, name, took)
			}
		}
		if Campaign(FirstBackoff, trip) < 2*trip+sync || OpenWait(trip) < 2*(trip+sync) || StreamWait(trip) <= trip {
			t.Errorf("at %v, some wait ends before what it waits for can come", trip)
		}
	}
	if took := recovery(noticing, 100*ms, sync, 0); took > 2500*ms {
		t.Errorf("at 100 ms, a recovery takes %v", took)
	}
}
