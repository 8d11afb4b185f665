package listener

import (
	"bufio"
	"bytes"
	"io"
	"sync/atomic"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A client may send its messages and go, without waiting for an answer. Every such connection is passed on with its age,
// and the broker either serves or reports it. See journal/bugs/broker-hasty-publish.md.

// remains describes the packets of a client that has gone.
type remains struct {
	bytes int
	// publishes is set if a message is among them, and exactly if one has QoS 2.
	publishes, exactly bool
}

// abandoned reports whether a client has gone without leaving a message. Its CONNECT must then not take over from a later one.
func (l *Listener) abandoned(c *conn) bool {
	if c.remains == nil {
		gone, _ := nonblock.HungUp(c.socket)
		switch reached := l.census.reaches(c); {
		case reached && !gone:
			return false
		case c.came == 0:
			return true
		case !gone:
			c.yield() // No more can come, and no end either.
		}
		c.readRemains()
	}
	return !c.remains.publishes
}

func (c *conn) age() time.Duration { return nonblock.Uptime() - c.came }

// readRemains takes what the kernel has, which so bounds it. The connection then no longer needs its socket.
func (c *conn) readRemains() {
	said, _ := io.ReadAll(io.LimitReader(c.in, shelfBytes))
	c.remains = &remains{bytes: len(said)}
	in := bufio.NewReader(bytes.NewReader(said))
	for pk := new(packets.Packet); readPacket(in, c.version, maxPacketBytes, pk, nil) == nil; {
		if pk.FixedHeader.Type == packets.Publish {
			c.remains.publishes, c.remains.exactly = true, c.remains.exactly || pk.FixedHeader.Qos == 2
		}
	}
	c.in = bufio.NewReader(bytes.NewReader(said)) // A faulty packet is reported when its turn comes.
}

// date adds what the broker needs to judge a connection that has waited.
func (l *Listener) date(c *conn, hello *brokerlink.Hello) {
	hello.Age, hello.Repeatable = c.age(), c.lasting && c.hasSentQoS2()
	hello.Earliest, hello.Latest = c.earliest, c.latest
	hello.Patient = c.remains == nil && c.in.Buffered() == 0 && nonblock.CorkOf(c.socket).Arrived() == 0
	hello.Unkept = l.shelf.unkept.Swap(0)
}

// entryBefore returns one that the host had on disk before a connection came, if it knows of any.
func (h *hub) entryBefore(c *conn) brokerlink.Place {
	select {
	case <-h.known:
		if h.startedAt < c.came {
			return h.firstKnew
		}
	case <-h.ctx.Done():
	}
	return brokerlink.Place{}
}

// hasSentQoS2 reports whether such a message follows the CONNECT. Of a client that is still there, it knows only what came with that.
func (c *conn) hasSentQoS2() bool {
	if c.remains != nil {
		return c.remains.exactly
	}
	ahead, _ := c.in.Peek(c.in.Buffered())
	for in, pk := bufio.NewReaderSize(bytes.NewReader(ahead), 0), new(packets.Packet); ; {
		size, err := readHead(in, c.version, maxPacketBytes, pk)
		if err != nil || pk.FixedHeader.Type == packets.Publish && pk.FixedHeader.Qos == 2 {
			return err == nil
		}
		_, _ = in.Discard(size) // The next read meets the end.
	}
}

// The remains that wait for a leader may take shelfBytes. Each counts connBytes more than its size.
const shelfBytes, connBytes = 32 << 20, 16 << 10

// shelf bounds those remains, and counts the ones that it had no room for until the broker is told.
type shelf struct {
	bytes  atomic.Int64
	unkept atomic.Uint64
}

// keep reports whether there is room for a connection that must wait.
func (s *shelf) keep(c *conn) bool {
	if c.remains == nil || c.shelved > 0 {
		return true
	}
	c.shelved = int64(c.remains.bytes + connBytes)
	fits := s.bytes.Add(c.shelved) <= shelfBytes
	if !fits {
		s.unkept.Add(1)
	}
	return fits
}

func (s *shelf) release(c *conn) { s.bytes.Add(-c.shelved) }
