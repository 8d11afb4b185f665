package credit

import (
	"testing"
	"time"
)

// Each answer takes 400 ms however little is sent, because other Bodies fill the machine.
func TestAQueueOfOtherBodiesDoesNotNarrowACrowdedHostsCredit(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		w, sender := Window{Path: Path{Crowded: crowded}}, Granted{}
		answer := func(took time.Duration) {
			w.Answered(took, w.Size(), ample)
			grant := w.Grant(took)
			grant.Crowded = crowded
			sender.Take(grant, min(sender.Size(), w.Size()), took)
		}
		for range 20 {
			answer(5 * time.Millisecond)
		}
		before := w.Size()
		for range 20 {
			answer(400 * time.Millisecond)
		}
		if (w.Size() >= brisk) != crowded || (sender.Size() >= brisk) != crowded {
			t.Errorf("crowded %v: a window of %d became %d, and the sender has %d", crowded, before, w.Size(), sender.Size())
		}
	}
}
