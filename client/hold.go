package client

import "time"

// On a full machine a host asks its clients to hold new values back for far longer than the gap between two writes.
// Acknowledgements and small credit ride with them. Calls do not wait, nor does a reader or sender that has fallen behind.

// beginHold follows a wave of several batches. Unlike a gap, a hold keeps to no grid: waves that left together
// would queue for most of it. It needs Client.mu.
func (l *link) beginHold() {
	if l.hello.Hold > 0 && !l.holding {
		l.holding = true
		time.AfterFunc(l.hello.Hold, l.endHold)
	}
}

func (l *link) endHold() {
	c := l.client
	c.mu.Lock()
	l.holding = false
	c.enlistQueued() // before another wave can begin the next hold
	c.mu.Unlock()
	c.Dispatch()
}

// enlistQueued puts the senders that wait for Dispatch in the next wave, unless they are held. It needs c.mu.
func (c *Client) enlistQueued() {
	if c.holding() {
		return
	}
	for _, s := range c.queued {
		s.queued = false
		c.enlist(s)
	}
	clear(c.queued)
	c.queued = c.queued[:0]
}

func (c *Client) holding() bool { return c.link != nil && c.link.holding }

// held reports whether the sender's new values wait for the end of a hold.
func (s *Sender) held() bool { return !s.behind && s.client.holding() }
