package mqtt

import "github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"

// An input that a full Body refuses stops reading, and messages then wait in its connection.
// Those with QoS 0 are dropped, as in an absence. They have no time of their own, and would enter as new.

// noteHoldUp follows each message, with the refusals from before it. If the Body was full while that message
// held the rest up, all that the broker has sent so far is stale.
func (c *connection) noteHoldUp(refusals uint64) {
	if c.marks.Refusals() == refusals {
		return
	}
	c.holdUps.Add(1)
	go func() { // Either request fails only if the connection or the run is over.
		_ = c.client.PingThen(c.ctx, func() { c.holdUps.Add(-1) })
		_ = c.marks.MayHaveMissed(c.ctx, mayMissHeldUp)
	}()
}

// isStale reports whether a message is to be dropped. A retained one is still its topic's state.
func (c *connection) isStale(m *mqttclient.Message) bool {
	return m.QoS == 0 && !m.Retain && c.holdUps.Load() > 0
}
