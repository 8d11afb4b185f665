package listener

import (
	"bufio"
	"net"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// connect returns both ends of a TCP connection.
func connect(t *testing.T) (c *conn, client net.Conn) {
	door, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer door.Close()
	client, err = net.Dial("tcp", door.Addr().String())
	must(t, err)
	socket, err := nonblock.Listener{Listener: door}.Accept()
	must(t, err)
	t.Cleanup(func() { client.Close(); socket.Close() })
	return newConn(socket, alwaysAwake), client
}

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// See journal/bugs/paced-command-outlives-expiry.md.
func TestAMessageAgesInItsSocketBehindShortRests(t *testing.T) {
	t.Parallel()
	const rests, rest, size = 8, 3 * lookGap, 64
	c, client := connect(t)
	c.in = bufio.NewReaderSize(timely{c.socket, c}, size)
	var unread int
	send := func(messages int) (had time.Duration) {
		_, err := client.Write(make([]byte, messages*size))
		must(t, err)
		for unread += messages * size; nonblock.CorkOf(c.socket).Arrived() < unread; {
			time.Sleep(time.Millisecond)
		}
		return nonblock.Uptime()
	}
	// next gives when the host takes the next message to have come, or bounds for that.
	next := func() (earliest, latest time.Duration) {
		_, err := c.in.Discard(size)
		must(t, err)
		unread -= size
		earliest = nonblock.Uptime()
		_, age := c.aged(brokerlink.Event{Kind: brokerlink.Publish}).Unaged()
		return earliest - age, nonblock.Uptime() - age
	}
	had, lastRest := send(rests+1), time.Duration(0)
	for i := range rests {
		if i == rests-1 {
			lastRest = nonblock.Uptime()
		}
		next()
		c.watching(func() { time.Sleep(rest) }, c.lookAtSocket)
		c.arrivals.afterWaiting(nonblock.Uptime())
	}
	send(1)
	if came, _ := next(); came > had+2*time.Millisecond {
		t.Errorf("a message counts from %v after it had come", came-had)
	}
	if _, came := next(); came < lastRest {
		t.Errorf("a fresh message counts from %v before the rest that it followed", lastRest-came)
	}
}
