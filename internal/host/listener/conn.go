package listener

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

const (
	// partingPatience is how long a client has to take the last packets of its connection.
	partingPatience = time.Second
	// secondLook is how long a socket is read again after its keep-alive has run out.
	secondLook = 100 * time.Millisecond
	// maxUnanswered bounds the replies that a client has asked for and not taken. Past that, it is not read.
	maxUnanswered = 4096
)

// conn is one client's connection. It is read and written on the host's loop, which so wakes no other thread for a message.
type conn struct {
	// socket is the TCP connection, which has the deadlines. MQTT's bytes go through in and out, which may add TLS and WebSocket.
	socket net.Conn
	in     *bufio.Reader
	out    io.Writer
	// foreign is set if the client is a browser's page from outside the home.
	foreign bool
	// framed is set for a WebSocket, which stays off the loop because its library waits on locks of its own.
	framed bool
	// log is told of a panic in reading or writing, which ends only this connection.
	log shield.Log
	// place is held until the broker has answered the CONNECT.
	place *place
	// came is when the CONNECT reached this machine, by nonblock.Uptime. It is 0 until that is read.
	came time.Duration
	// earliest and latest are that moment's bounds on the leader's clock, or 0.
	earliest, latest time.Duration
	// remains is set once the client has gone without an answer, and shelved is their cost if they have had to wait.
	remains  *remains
	shelved  int64
	hush     hush
	arrivals arrivals
	recall   recall
	// room is for the packet in hand.
	room *claim
	// reachable ends shortly before the socket is closed for the loss of its address.
	reachable context.Context
	giveUp    context.CancelFunc

	// These come from the CONNECT. assigned is the client id, if the client left that to the broker.
	version  byte
	assigned string
	// largest is the client's limit on a packet, and silence is how long it may send nothing. Each is 0 if there is none.
	largest uint32
	silence time.Duration
	// bridge is set for another broker, which wants none of its own messages back, and the others' retain flags.
	bridge bool
	// transient is set if the session ends with the connection.
	transient bool
	// lasting is set unless it also began with it.
	lasting bool
	// keepAlive, unless it is 0, is what the client is told to use in place of its own.
	keepAlive uint16

	aliases    [maxAliases]string
	ownAliases ownAliases
	// unanswered has a token for each reply that the writer owes.
	unanswered chan struct{}
	// answeredAt is when the last packet came before which it owed none. Whatever the client may have to repeat is no older.
	answeredAt time.Duration
	// yielding is set once the client has a later connection. It is when this one is no longer read.
	yielding atomic.Pointer[time.Time]
	// parting is set once writes have a deadline.
	parting atomic.Bool
	// sinceFleeting is 0 until a message is delivered at QoS 0. Then it is one more than the bytes of the writes after the last.
	sinceFleeting atomic.Int64
	// channel is set once the broker has been sent its CONNECT.
	channel atomic.Pointer[channel]
}

// newConn takes the host's Unwatched.
func newConn(socket net.Conn, unwatched func(time.Duration) time.Duration) *conn {
	c := &conn{socket: socket, out: socket, log: slog.Error, unanswered: make(chan struct{}, maxUnanswered)}
	c.beginArrivals(unwatched)
	c.hush.over, c.hush.end = context.WithCancel(context.Background())
	return c
}

// timely is a client's socket, read within its keep-alive. It lies beneath TLS and WebSocket, which could not read on after a deadline.
type timely struct {
	net.Conn
	*conn
}

// Read moves the deadline only once that has passed, so that a packet costs no timer.
func (c timely) Read(p []byte) (n int, err error) {
	if c.place != nil && !c.place.timed && nonblock.CorkOf(c.socket).Arrived() == 0 {
		c.place.dawdles()
	}
	p = c.beforeRead(p)
	defer func() { c.afterRead(n, len(p)) }()
	for due, looked := time.Now().Add(c.silence), false; ; {
		if until := c.yielding.Load(); until != nil {
			return c.readLastWords(p, *until)
		}
		if n, err = c.socket.Read(p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
		left := time.Until(due)
		if left <= 0 && looked {
			return n, packets.ErrKeepAliveTimeout
		}
		// After a pause of this host the deadline has passed, although the client's packets are waiting.
		looked = left <= 0
		c.expect(max(left, secondLook))
	}
}

// expect gives the client so long for its next packet, if it has a keep-alive.
func (c *conn) expect(patience time.Duration) {
	if c.silence > 0 {
		_ = c.socket.SetReadDeadline(time.Now().Add(patience))
	}
}

// part bounds the wait for the last writes, so that a client that reads nothing cannot keep its connection.
func (c *conn) part() {
	c.parting.Store(true)
	c.hush.end()
	_ = c.socket.SetWriteDeadline(time.Now().Add(partingPatience))
}

// hangUp ends the connection once the client has had time to read the last packets. Closing a socket that has
// unread input would reset it, and could destroy them.
func (c *conn) hangUp() {
	time.AfterFunc(partingPatience, func() { c.socket.Close() })
	for _, layer := range [...]io.Writer{c.out, c.socket} {
		if half, ok := layer.(interface{ CloseWrite() error }); ok {
			_ = half.CloseWrite() // It may be closed already.
		}
	}
}

// hasStalled reports whether the client's end has yet to acknowledge a delivery at QoS 0.
func (c *conn) hasStalled() bool {
	since := c.sinceFleeting.Load()
	return since > 0 && int64(nonblock.CorkOf(c.socket).Unacknowledged()) >= since
}

// run serves an admitted client until its connection ends. It reports true if the broker must be asked again.
func (c *conn) run(h *hub, hello *brokerlink.Hello, answered func()) (again bool) {
	ch := h.open(c.part, c.yield, c.hasHungUp)
	defer ch.close()
	ch.acks.quota = int(min(cmp.Or(hello.ReceiveMaximum, brokerlink.MaxInFlight), brokerlink.MaxInFlight))
	if ch.send(brokerlink.Connect, 0, wire.MustJSON(hello)) != nil {
		return true
	}
	c.channel.Store(ch)
	// Nothing more is read until the connection is saved, and so has fenced the client's earlier ones.
	var first []brokerlink.Order
	for len(first) == 0 {
		select {
		case <-ch.stirred:
			first = ch.takeOrders(nil)
		case <-h.ctx.Done():
			return true
		}
	}
	if answered(); first[0].Kind == brokerlink.Overtaken {
		return true
	}
	c.place.leave()
	defer context.AfterFunc(h.ctx, func() { c.socket.Close() })()
	c.converse(ch, first)
	return false
}

// converse serves a connection that the broker has answered.
func (c *conn) converse(ch *channel, first []brokerlink.Order) {
	ctx, end := context.WithCancel(ch.hub.ctx)
	defer end()
	var out *outlet
	var farewell brokerlink.Farewell
	var err error
	read := func(task *loop.Task) {
		// The move to the loop has dropped the socket's deadlines, and would have waited for a write.
		if c.expect(c.silence); c.parting.Load() {
			c.part()
		}
		c.beforeAnswer()
		out = newOutlet(c, ch, first, end)
		farewell, err = c.read(ctx, task, ch.senderFor(task, c))
		farewell.Stalled = !farewell.Orderly && c.hasStalled()
		farewell.Attended = !farewell.Orderly && ch.wasAttended()
	}
	if c.framed {
		read(nil)
	} else {
		ch.hub.loop.Serve(c.socket, read)
	}
	farewell.Fault = faultIn(err)
	out.withdraw(&farewell)
	last := c.lastEvent(farewell)
	_ = ch.send(last.Kind, 0, last.Body) // If the hub has ended, the broker forgets it whole.
	c.part()
	out.finish(err)
}

// lastEvent ends the connection at the broker. It says since when the client may have waited for an answer.
func (c *conn) lastEvent(farewell brokerlink.Farewell) brokerlink.Event {
	wait := nonblock.Uptime() - max(c.answeredAt, c.came)
	farewell.Unanswered = farewell.Fault == "" && len(c.unanswered) > 0 && wait >= brokerlink.LateAge
	return brokerlink.Event{Body: wire.MustJSON(farewell)}.Dated(brokerlink.Quit, wait)
}
