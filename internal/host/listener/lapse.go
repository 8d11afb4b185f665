package listener

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A message waits in the kernel while its host is away, or has no room for it. No kernel says since when, so it counts as
// having come when the host stopped reading. See journal/bugs/broker-outage-keeps-old-command.md.

// lapse adds up the times for which a connection was not read. Only its reader uses it.
type lapse struct {
	// unwatched is the host's.
	unwatched func(now time.Duration) time.Duration
	// span is the sum since the reader last had all that the client had sent, as of countedAt.
	span, countedAt time.Duration
	// between is set while the reader waits for a packet to begin, or for a CONNECT.
	between bool
}

// afterWork counts all the time since the last count, and afterWaiting only that for which the host was away.
func (l *lapse) afterWork(now time.Duration)    { l.count(now, now) }
func (l *lapse) afterWaiting(now time.Duration) { l.count(now, l.unwatched(now)) }

func (l *lapse) count(now, most time.Duration) {
	if stop := min(now-l.countedAt, most); stop >= brokerlink.LateAge {
		l.span += stop
	}
	l.countedAt = now
}

// beginLapse has a connection that was just accepted count as unread since its opening.
func (c *conn) beginLapse(unwatched func(time.Duration) time.Duration) {
	now := nonblock.Uptime()
	c.lapse = lapse{unwatched: unwatched, countedAt: now - nonblock.Unanswered(c.socket, unwatched(now)), between: true}
}

// beforeRead ends a lapse once nothing is left of it. Within a packet, the client's own kernel may still have the rest.
func (c *conn) beforeRead() {
	l := &c.lapse
	l.afterWork(nonblock.Uptime())
	if l.span > 0 && l.between && nonblock.CorkOf(c.socket).Arrived() == 0 {
		l.span = 0
	}
}

// awaitPacket returns once the next packet has begun.
func (c *conn) awaitPacket() error {
	c.lapse.between = true
	err := c.betweenPackets()
	if err == nil {
		_, err = c.in.Peek(1)
	}
	c.lapse.between = false
	return err
}

// aged gives a message that has just been read the longest wait that it can have had.
func (c *conn) aged(e brokerlink.Event) brokerlink.Event {
	c.lapse.afterWork(nonblock.Uptime())
	return e.Older(c.lapse.span, func(uint64) bool { return c.hasHungUp() })
}

func (c *conn) hasHungUp() bool {
	gone, _ := nonblock.HungUp(c.socket)
	return gone
}
