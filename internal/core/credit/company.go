package credit

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A batch of over floodWeight is part of a flood.
const floodWeight = 8 * lightWeight

// Company tells whether a flood is alone in a Body. Long queues then pass more, and delay nobody else. Its zero value is ready.
type Company struct {
	// The last two senders of small values, the latest first.
	small [2]smallSender
	Alone bool
}

type smallSender struct {
	id    uint64
	until time.Duration
}

// Note takes a batch that enters. A light one counts only if its sender is idle, since a flood leaves scraps.
func (c *Company) Note(sender uint64, weight int, idle bool, now time.Duration) {
	switch {
	case idle && Light(weight):
		if c.Alone = false; c.small[0].id != sender {
			c.small[1] = c.small[0]
		}
		c.small[0] = smallSender{sender, now + 5*timing.QueueTime}
	case weight > floodWeight:
		over := func(s smallSender) bool { return s.id == sender || now >= s.until } // a flood begins small
		c.Alone = over(c.small[0]) && over(c.small[1])
	}
}
