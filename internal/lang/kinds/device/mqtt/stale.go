package mqtt

import (
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// An input that cannot save, as in a full Body, stops reading, and messages then wait in its connection.
// Those with QoS 0 are dropped, as in an absence. They have no time of their own, and would enter as new.

// longestHoldUp is more than any recovery should take.
const longestHoldUp = 5 * time.Second

// noteHoldUp follows each message. If that held the rest up for too long, all that the broker has sent so far is stale.
func (c *connection) noteHoldUp(began time.Time) {
	if time.Since(began) <= longestHoldUp {
		return
	}
	c.holdUps.Add(1)
	go func() { // Either request fails only if the connection or the run is over.
		_ = c.client.PingThen(c.ctx, func() { c.holdUps.Add(-1) })
		_ = c.marks.MayHaveMissed(c.ctx, mayMissHeldUp)
	}()
}

// isStale reports whether a message is to be dropped. A retained one is still its topic's state.
func (c *connection) isStale(m mqttclient.Received) bool {
	return m.QoS == 0 && !m.Retain && c.holdUps.Load() > 0
}
