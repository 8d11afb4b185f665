package listener

import (
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A message waits while its host is away, or has no room for it, and then perhaps even in its client's kernel. So those
// stops count for all that the client may have sent during them. See journal/bugs/broker-outage-keeps-old-command.md.

// lapse adds up the times for which a connection was not read. Only its reader uses it.
type lapse struct {
	// unwatched is the host's.
	unwatched func(now time.Duration) time.Duration
	// span is the sum since the reader last had all that the client had sent, as of countedAt.
	span, countedAt time.Duration
	// between is set while the reader waits for a packet to begin, or for a CONNECT.
	between bool
	// read counts the socket's bytes. marks are those that it has yet to reach, and forgiven is the sum of the last that it did.
	read     int64
	marks    []mark
	forgiven time.Duration
}

// mark says that a client had sent just so many bytes when the connection's stops came to this sum.
type mark struct {
	bytes int64
	sum   time.Duration
}

// markGap is the time between two looks at a socket that is not read.
const markGap = brokerlink.LateAge / 4

// openBytes of unread input close no kernel's window. Behind more, the client's own kernel may hold what it sent long ago.
const openBytes = 16 << 10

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
	c.arrivals.from = c.lapse.countedAt
}

// markArrived records how much the client has sent by now, in a stop that counts.
func (c *conn) markArrived() {
	l, now := &c.lapse, nonblock.Uptime()
	unread := nonblock.CorkOf(c.socket).Arrived()
	if unread > openBytes {
		return
	}
	next := mark{l.read + int64(unread), l.forgiven + l.span + now - l.countedAt}
	if last := len(l.marks) - 1; last >= 0 && l.marks[last].bytes == next.bytes {
		l.marks = l.marks[:last]
	}
	l.marks = append(l.marks, next)
}

// markStop is for a wait that is not the client's own doing.
func (c *conn) markStop() {
	if c.lookAtSocket(); nonblock.Uptime()-c.lapse.countedAt >= brokerlink.LateAge {
		c.markArrived()
	}
}

// watching runs something that keeps the reader from its socket, and meanwhile marks what arrives.
func (c *conn) watching(wait, mark func()) {
	var mu sync.Mutex
	var look *time.Timer
	mu.Lock()
	look = time.AfterFunc(markGap, func() {
		mu.Lock()
		defer mu.Unlock()
		if look != nil {
			mark()
			look.Reset(markGap)
		}
	})
	mu.Unlock()
	wait()
	mu.Lock()
	defer mu.Unlock()
	look.Stop()
	look = nil
	c.lookAtSocket()
}

// beforeRead returns as much of a buffer as bytes of one age may fill. It ends a lapse once nothing is left of it.
// Within a packet, the client's own kernel may still have the rest.
func (c *conn) beforeRead(p []byte) []byte {
	l := &c.lapse
	l.afterWork(nonblock.Uptime())
	p = c.ofOneDate(p)
	if l.span > 0 && l.between && nonblock.CorkOf(c.socket).Arrived() == 0 {
		l.span, l.marks = 0, nil
	}
	for ; len(l.marks) > 0; l.marks = l.marks[1:] {
		next := l.marks[0]
		if next.bytes > l.read {
			return p[:min(int64(len(p)), next.bytes-l.read)]
		}
		l.span, l.forgiven = max(l.span-(next.sum-l.forgiven), 0), next.sum
	}
	return p
}

func (c *conn) afterRead(bytes, room int) {
	c.lapse.read += int64(bytes)
	c.lapse.afterWaiting(nonblock.Uptime())
	c.dateRead(bytes < room)
}

// beforeAnswer ends the wait for a CONNACK, so that it does not count for what the client sends in return.
func (c *conn) beforeAnswer() {
	c.lookAtSocket()
	if c.lapse.afterWork(nonblock.Uptime()); c.lapse.span > 0 {
		c.markArrived()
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
	e = e.Older(c.lapse.span, func(uint64) bool { return c.hasHungUp() })
	return e.Older(c.lapse.countedAt-c.arrivals.from-c.lapse.span, stillThere)
}

// stillThere is for a wait that only slows a publisher, whose messages then count though it has hung up.
func stillThere(uint64) bool {
	return false
}

func (c *conn) hasHungUp() bool {
	gone, _ := nonblock.HungUp(c.socket)
	return gone
}
