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
		ping := func(c *conn, next time.Duration) (wait time.Duration) {
			c.send(brokerlink.Ping, 0, nil)
			c.host.link.Expect(next)
			c.host.sendUp()
			return max(r.broker.AwaitsWaveUntil()-r.facts.Now, 0)
		}
		ping(second, c.foretold)
		r.wait(gap)
		if wait := ping(first, gap); wait > waveSpread || (wait > 0) != c.awaited {
			t.Errorf("%s: the first wave waits %v", name, wait)
		}
		r.tick(waveSpread / 2)
		if wait := ping(first, gap); wait > waveSpread/2 {
			t.Errorf("%s: a further wave prolongs the wait to %v", name, wait)
		}
		if wait := ping(second, gap); wait > 0 {
			t.Errorf("%s: both waves have come, and wait %v", name, wait)
		}
	}
}
