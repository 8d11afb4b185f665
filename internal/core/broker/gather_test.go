package broker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

func TestAStepAwaitsOnlyAWaveThatIsDueWithIt(t *testing.T) {
	const gap = 2 * time.Millisecond
	for name, c := range map[string]struct {
		foretold time.Duration
		awaited  bool
	}{
		"the same moment": {gap, true}, "a little early": {gap - waveSpread/2, true}, "a little late": {gap + waveSpread/2, true},
		"a quiet listener": {0, false}, "a clock that is ahead": {gap / 2, false}, "a clock that is behind": {gap * 3 / 2, false},
	} {
		r := newRig(t)
		first, second := r.hosts[0].connect(brokerlink.Hello{Client: "first"}), r.hosts[1].connect(brokerlink.Hello{Client: "second"})
		r.settle()
		ping(r, second, c.foretold)
		r.wait(gap)
		if wait := ping(r, first, gap); wait > waveSpread || (wait > 0) != c.awaited {
			t.Errorf("%s: the first wave waits %v", name, wait)
		}
		r.tick(waveSpread / 2)
		if wait := ping(r, first, gap); wait > waveSpread/2 {
			t.Errorf("%s: a further wave prolongs the wait to %v", name, wait)
		}
		if wait := ping(r, second, gap); wait > 0 {
			t.Errorf("%s: both waves have come, and wait %v", name, wait)
		}
	}
}

func TestAQuietListenersWaveSharesTheCommitOfACrowd(t *testing.T) {
	for foretold, want := range map[time.Duration]time.Duration{0: 0, longestGather: longestGather/2 + waveSpread, 3 * longestGather: 0} {
		r := newRig(t)
		quiet, crowded := r.hosts[0].connect(brokerlink.Hello{Client: "quiet"}), r.hosts[1].connect(brokerlink.Hello{Client: "crowded"})
		r.settle()
		ping(r, crowded, foretold)
		r.wait(longestGather / 2)
		if wait := ping(r, quiet, 0); wait != want {
			t.Errorf("with a wave foretold after %v, it waits %v", foretold, wait)
		}
		if wait := ping(r, crowded, foretold); wait > 0 {
			t.Errorf("both waves have come, and wait %v", wait)
		}
	}
}

// ping sends a wave that says when the next will come, and returns how long the step then waits.
func ping(r *rig, c *conn, next time.Duration) time.Duration {
	c.send(brokerlink.Ping, 0, nil)
	c.host.link.Expect(next)
	c.host.sendUp()
	return max(r.broker.AwaitsWaveUntil()-r.facts.Now, 0)
}
