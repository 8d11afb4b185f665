package listener

import (
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// arrivals dates the bytes of a socket by when its kernel was last seen not to have them, however briefly its reader
// is held up each time. Only the reader uses it, and its times are by nonblock.Uptime.
//
// While a host is away or has no room, a message may wait even in its client's kernel. So such a stall also counts for all
// that the client may have sent during it. See journal/bugs/paced-command-outlives-expiry.md and broker-outage-keeps-old-command.md.
type arrivals struct {
	// unwatched is the host's. ranAt is a moment by which it had read all that had come for the readers that waited.
	unwatched func(now time.Duration) time.Duration
	ranAt     func() time.Duration
	// read counts the socket's bytes, and segments those of TCP as of the last time that they were asked for.
	read     int64
	segments uint32
	// passed is the last look that the reader has gone beyond, and so dates the bytes last read. It has yet to reach the looks.
	passed look
	looks  []look
	// emptyAt is when the last read left nothing in the socket, or 0 if it may have left some. askedAt is when the present one began.
	emptyAt, askedAt time.Duration
	// stalls adds them all up, as of countedAt.
	stalls, countedAt time.Duration
	// between is set while the reader waits for a packet to begin, or for a CONNECT.
	between bool
}

// look says that just so many bytes had come at a time. The client sent any later ones after so much of the stalls.
type look struct {
	bytes      int64
	at, stalls time.Duration
}

const (
	// lookGap is the least time between two looks that are kept. Each costs a read.
	lookGap = 20 * time.Millisecond
	// mostLooks bounds their memory. Without a look, bytes only count as older.
	mostLooks = 4096
	// watchGap is the time between two looks at a socket that is not read.
	watchGap = brokerlink.LateAge / 4
	// openBytes of unread input close no kernel's window. Behind more, the client's own kernel may hold what it sent long ago.
	openBytes = 16 << 10
)

// stalled is the sum of the stalls that the bytes last read may have waited through.
func (a *arrivals) stalled() time.Duration { return a.stalls - a.passed.stalls }

// from is the earliest that they count from.
func (a *arrivals) from() time.Duration { return min(a.passed.at, a.countedAt-a.stalled()) }

// afterWork counts all the time since the last count, and afterWaiting only that for which the host was away.
func (a *arrivals) afterWork(now time.Duration)    { a.count(now, now) }
func (a *arrivals) afterWaiting(now time.Duration) { a.count(now, a.unwatched(now)) }

func (a *arrivals) count(now, most time.Duration) {
	if stop := min(now-a.countedAt, most); stop >= brokerlink.LateAge {
		a.stalls += stop
	}
	a.countedAt = now
}

func (a *arrivals) note(next look) {
	switch last := len(a.looks) - 1; {
	case last >= 0 && a.looks[last].bytes == next.bytes:
		a.looks[last] = look{next.bytes, max(next.at, a.looks[last].at), max(next.stalls, a.looks[last].stalls)}
	case last < 0, last < mostLooks && (next.at-a.looks[last].at >= lookGap || next.stalls > 0):
		a.looks = append(a.looks, next)
	}
}

// beginArrivals has a connection that was just accepted count as unread since its opening.
func (c *conn) beginArrivals(unwatched func(time.Duration) time.Duration) {
	now := nonblock.Uptime()
	opened := now - nonblock.Unanswered(c.socket, unwatched(now))
	c.arrivals = arrivals{unwatched: unwatched, ranAt: func() time.Duration { return 0 }, passed: look{at: opened}, countedAt: opened, between: true}
}

// lookAtSocket records how much has come by now.
func (c *conn) lookAtSocket() { c.look(0) }

// lookInStall is for a wait that is not the client's own doing, and so may be a stall.
func (c *conn) lookInStall() {
	if stop := nonblock.Uptime() - c.arrivals.countedAt; stop >= brokerlink.LateAge {
		c.look(c.arrivals.stalls + stop)
	} else {
		c.look(0)
	}
}

// look is given the sum of the stalls by now, or 0 if the client may have yet to catch up.
func (c *conn) look(stalls time.Duration) {
	a, now := &c.arrivals, nonblock.Uptime()
	unread := nonblock.CorkOf(c.socket).Arrived()
	if unread > openBytes {
		stalls = 0
	}
	if unread > 0 && a.emptyAt != 0 {
		a.note(look{bytes: a.read, at: a.emptyAt})
	}
	if a.note(look{a.read + int64(unread), now, stalls}); unread == 0 {
		a.emptyAt = now
	} else {
		a.emptyAt = 0
	}
}

// watching runs something that keeps the reader from its socket, and meanwhile looks at what arrives.
func (c *conn) watching(wait, look func()) {
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	timer = time.AfterFunc(watchGap, func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			look()
			timer.Reset(watchGap)
		}
	})
	mu.Unlock()
	wait()
	mu.Lock()
	defer mu.Unlock()
	timer.Stop()
	timer = nil
	c.lookAtSocket()
}

// beforeRead returns as much of a buffer as bytes of one date may fill. Stalls no longer count once nothing is left of them,
// but within a packet, the client's own kernel may still have the rest.
func (c *conn) beforeRead(p []byte) []byte {
	a := &c.arrivals
	if a.afterWork(nonblock.Uptime()); a.emptyAt == 0 {
		c.lookAtSocket()
	}
	if a.stalled() > 0 && a.between && nonblock.CorkOf(c.socket).Arrived() == 0 {
		a.passed.stalls = a.stalls
	}
	a.askedAt = a.countedAt
	for i, next := range a.looks {
		if left := next.bytes - a.read; left > 0 {
			a.looks = a.looks[i:]
			return p[:min(int64(len(p)), left)]
		}
		a.passed = look{next.bytes, next.at, min(max(next.stalls, a.passed.stalls), a.stalls)}
	}
	a.looks = a.looks[:0]
	return p
}

func (c *conn) afterRead(bytes, room int) {
	a, now := &c.arrivals, nonblock.Uptime()
	a.read += int64(bytes)
	if a.afterWaiting(now); a.emptyAt != 0 { // They came either before the reader asked, or while it waited.
		wait := max(a.askedAt-a.emptyAt, 0)
		if now-a.askedAt >= lookGap {
			wait = max(wait, c.hiddenWait(now))
		}
		a.passed.at = max(now-wait, a.emptyAt)
	}
	if a.emptyAt = 0; bytes < room {
		a.emptyAt = now
	}
}

// hiddenWait is how long the bytes that a waiting reader has just got may have lain in the kernel, if the host was stopped as they came.
// The kernel dates only its last segment.
func (c *conn) hiddenWait(now time.Duration) time.Duration {
	a, before := &c.arrivals, c.arrivals.segments
	var silence time.Duration
	if a.segments, silence = nonblock.Received(c.socket); a.segments == before+1 {
		return silence
	}
	return max(silence, now-a.ranAt())
}

// beforeAnswer ends the wait for a CONNACK, so that it does not count for what the client sends in return.
func (c *conn) beforeAnswer() {
	c.arrivals.afterWork(nonblock.Uptime())
	c.look(c.arrivals.stalls)
}

// awaitPacket returns once the next packet has begun.
func (c *conn) awaitPacket() error {
	c.arrivals.between = true
	err := c.betweenPackets()
	if err == nil {
		_, err = c.in.Peek(1)
	}
	c.arrivals.between = false
	return err
}

// aged gives a message that has just been read the longest wait that it can have had.
func (c *conn) aged(e brokerlink.Event) brokerlink.Event {
	a := &c.arrivals
	a.afterWork(nonblock.Uptime())
	e = e.Older(a.stalled(), func(uint64) bool { return c.hasHungUp() })
	return e.Older(a.countedAt-a.from()-a.stalled(), stillThere)
}

// stillThere is for a wait that only slows a publisher, whose messages then count though it has hung up.
func stillThere(uint64) bool {
	return false
}

func (c *conn) hasHungUp() bool {
	gone, _ := nonblock.HungUp(c.socket)
	return gone
}
