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
			if again, next := c.housekeep(true); again {
				timer.Reset(next)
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

// housekeep tends every stream, and reports whether any needs another tick, and how soon.
func (c *Client) housekeep(ticked bool) (again bool, next time.Duration) {
	now, next := time.Now(), tick
	c.mu.Lock()
	c.queueing.Fetch()
	c.receiving.Fetch()
	var senders []*Sender
	for s := range c.streams {
		again = s.tend(now) || again
		if sender, ok := s.(*Sender); ok && sender.owesCallbacks() {
			senders = append(senders, sender)
		}
	}
	if l := c.link; l.usable() {
		if c.acks.send(l); len(c.due)+l.out.Len() > 0 {
			// While waves leave, what a tick finds can go with the next. If none comes, a tick at their end sends it.
			again = true
			if left := l.wavesUntil - c.now(); left > 0 {
				next = min(next, left)
			} else if !l.holding {
				l.nudge()
			}
		}
	}
	if again {
		c.rouse()
	} else if ticked {
		c.dozing = true
	}
	c.mu.Unlock()
	for _, s := range senders {
		s.announce()
	}
	return again, next
}
