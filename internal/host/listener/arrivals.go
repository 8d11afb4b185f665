package listener

import (
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// arrivals dates the bytes of a socket by when its kernel was last seen not to have them, however briefly its reader
// is held up each time. Only the reader uses it. See journal/bugs/paced-command-outlives-expiry.md.
type arrivals struct {
	// from is the earliest that the bytes last read can have come, by nonblock.Uptime.
	from time.Duration
	// looks are those that the reader has yet to reach.
	looks []look
	// emptyAt is when the last read left nothing in the socket, or 0 if it may have left some. askedAt is when the present one began.
	emptyAt, askedAt time.Duration
}

// look says that a client had sent just so many bytes at a time.
type look struct {
	bytes int64
	at    time.Duration
}

const (
	// lookGap is the least time between two looks that are kept. Each costs a read.
	lookGap = 20 * time.Millisecond
	// mostLooks bounds their memory. Without a look, bytes only count as older.
	mostLooks = 4096
)

func (a *arrivals) note(next look) {
	switch last := len(a.looks) - 1; {
	case last >= 0 && a.looks[last].bytes == next.bytes:
		a.looks[last] = next
	case last < 0, last < mostLooks && next.at-a.looks[last].at >= lookGap:
		a.looks = append(a.looks, next)
	}
}

// lookAtSocket records how much has come by now.
func (c *conn) lookAtSocket() {
	a, now := &c.arrivals, nonblock.Uptime()
	if unread := nonblock.CorkOf(c.socket).Arrived(); unread == 0 {
		a.emptyAt, a.looks = now, a.looks[:0]
	} else {
		if a.emptyAt != 0 {
			a.note(look{c.lapse.read, a.emptyAt})
		}
		a.emptyAt = 0
		a.note(look{c.lapse.read + int64(unread), now})
	}
}

// ofOneDate returns as much of a buffer as bytes of one date may fill.
func (c *conn) ofOneDate(p []byte) []byte {
	a := &c.arrivals
	if a.emptyAt == 0 {
		c.lookAtSocket()
	}
	for a.askedAt = c.lapse.countedAt; len(a.looks) > 0; a.looks = a.looks[1:] {
		if left := a.looks[0].bytes - c.lapse.read; left > 0 {
			return p[:min(int64(len(p)), left)]
		}
		a.from = a.looks[0].at
	}
	return p
}

// dateRead follows a read, which was short if it has emptied the socket.
func (c *conn) dateRead(short bool) {
	a, now := &c.arrivals, c.lapse.countedAt
	if a.emptyAt != 0 { // They came either before the reader asked, or just now.
		wait := max(a.askedAt-a.emptyAt, 0)
		if now-a.askedAt >= lookGap { // Or else the host was stopped as they came, too briefly for its pulse to show.
			_, silence := nonblock.HungUp(c.socket)
			wait = max(wait, silence)
		}
		a.from = max(now-wait, a.emptyAt)
	}
	if a.emptyAt = 0; short {
		a.emptyAt = now
	}
}
