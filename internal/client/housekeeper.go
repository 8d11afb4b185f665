package client

import (
	"time"

	"github.com/hearthnet/bodyline/internal/client/pipeline"
)

// tick paces timeouts and retries.
const tick = pipeline.Tick

func (c *Client) keepHouse() {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for {
		select {
		case <-c.roused:
			timer.Reset(tick)
		case <-timer.C:
			if c.housekeep(true) {
				timer.Reset(tick)
			}
		case <-c.chores:
			c.housekeep(false)
		case <-c.ctx.Done():
			return
		}
	}
}

// rouse sees to it that another tick comes. It needs c.mu.
func (c *Client) rouse() {
	if c.dozing {
		c.dozing = false
		c.roused.raise()
	}
}

// housekeep tends every stream, and reports whether any needs another tick.
func (c *Client) housekeep(ticked bool) (again bool) {
	now := time.Now()
	c.mu.Lock()
	streams := make([]stream, 0, len(c.streams))
	for s := range c.streams {
		again = s.tend(now) || again
		streams = append(streams, s)
	}
	if c.acks.send(c.link); again {
		c.rouse()
	} else if ticked {
		c.dozing = true
	}
	c.mu.Unlock()
	for _, s := range streams {
		s.announce()
	}
	return again
}
