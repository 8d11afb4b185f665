package credit

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// A batch of over floodWeight shows a flood, and one of over heavyWeight a sender that is part of it.
	floodWeight, heavyWeight = 16 << 10, 1 << 10
	// A sender is remembered for memoryQueues times as long as a queue should take.
	memoryQueues = 5
)

// Company tells whether a flood is alone in a Body. Long queues then pass more, and delay nobody else. Its zero value is ready.
type Company struct {
	Alone bool
	// small has the last two senders of nothing but small batches, the latest first.
	small [2]smallSender
	// heavy has the other senders since turnedAt, and those of the time before.
	heavy    [2]map[uint64]bool
	turnedAt time.Duration
}

type smallSender struct {
	id    uint64
	until time.Duration
}

// Note takes a batch that enters.
func (c *Company) Note(sender uint64, weight int, now time.Duration) {
	const memory = memoryQueues * timing.QueueTime
	if now-c.turnedAt > memory {
		c.heavy, c.turnedAt = [...]map[uint64]bool{nil, c.heavy[0]}, now
	}
	if weight > heavyWeight {
		if c.heavy[0] == nil {
			c.heavy[0] = map[uint64]bool{}
		}
		c.heavy[0][sender] = true
		c.Pass(weight, now)
	} else if !c.heavy[0][sender] && !c.heavy[1][sender] {
		if c.Alone = false; c.small[0].id != sender {
			c.small[1] = c.small[0]
		}
		c.small[0] = smallSender{sender, now + memory}
	}
}

// Pass takes a record of any kind, since a backlog that drains is a flood too.
func (c *Company) Pass(weight int, now time.Duration) {
	if weight > floodWeight {
		gone := func(s smallSender) bool { return now >= s.until || c.heavy[0][s.id] } // a flood begins small
		c.Alone = gone(c.small[0]) && gone(c.small[1])
	}
}
