// Package mqttclient is a client of MQTT 5 brokers, and of those that know only 3.1.1.
//
// Paho encodes the packets. Its clients are not used, because the one for version 5 reads ahead
// without a bound in bytes and sends acknowledgements on a timer (journal/mqtt.md). This client
// reads only as fast as its caller takes messages. It never redials or resends, since by then
// another host may have taken its place.
package mqttclient

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/hearthnet/bodyline/internal/core/shield"
)

const (
	keepAlive = 15 * time.Second
	// patience is how long a broker may take to answer.
	patience = 10 * time.Second
	checks   = 10
	// A path is taken to carry at least slowestRate bytes a second. Buffers on the way hide how far a request has come.
	slowestRate = 4 << 10
	// parting is how long a client waits for the broker to hang up.
	parting = 100 * time.Millisecond
)

// Message is one publication.
type Message = packets.Publish

// Options says how to connect.
type Options struct {
	Dial                   func(context.Context) (net.Conn, error)
	ID, Username, Password string
	// Session, unless zero, resumes the session of ID, which then outlives the connection by
	// that long. Zero ends any such session. In 3.1.1 only the broker expires sessions.
	Session time.Duration
	// Window, unless zero, is how many messages a broker of version 5 may leave unacknowledged.
	Window uint16
	// Lossy is for a broker that answers in order, but drops packets when the connection is full.
	// The client then finds out if an answer was dropped, and ends with ErrDropped.
	Lossy bool
	// Receive is called with each message in turn, and calls ack when the broker may forget it.
	// A payload past MaxPayload is cut, but stays longer than that.
	Receive    func(m *Message, ack func())
	MaxPayload int
}

// Client is one connection. Its requests take turns.
type Client struct {
	// Resumed is set if the broker still had the session.
	Resumed bool
	// Old is set in version 3.1.1, which acknowledges a denied publish like any other.
	Old bool

	options Options
	dialect dialect
	conn    net.Conn
	reader  *bufio.Reader
	// silence is how long the broker may say nothing.
	silence time.Duration
	limits  *packets.Properties
	writing sync.Mutex
	// reads counts the times that bytes have come, and receiving is set while Receive holds the rest up.
	reads     atomic.Uint64
	receiving atomic.Bool
	listener  sync.WaitGroup
	// pings counts those sent, and awaited is the one whose answer a request waits for.
	pings, awaited atomic.Uint64
	// unread counts the bytes of requests since the broker last answered one.
	unread atomic.Int64

	// pending is the number of the request that has no answer yet, or 0.
	pending atomic.Uint32
	// onPong, if set, is called before anything that follows the awaited answer is read.
	onPong atomic.Pointer[func()]
	// peeked is set while Peek awaits a message, and then has its payload.
	peeked atomic.Pointer[string]

	// asking is held for the whole of a request, and guards lastID.
	asking  sync.Mutex
	lastID  uint16
	answers chan *packets.ControlPacket
	life    context.Context
	end     context.CancelCauseFunc
}

// Connect dials a broker, and dials again for version 3.1.1 if it does not take 5.
func Connect(ctx context.Context, o Options) (*Client, error) {
	c, err := connect(ctx, o, version5)
	// Some old brokers only hang up, and so does any that is restarting. It counts once the broker is seen to be up.
	if errors.Is(err, ErrHungUp) {
		if err := answers(ctx, o, version311); err != nil {
			return nil, err
		}
		c, err = connect(ctx, o, version5)
	}
	// A broken link looks the same, so the broker must also hang up on a guest.
	if errors.Is(err, ErrHungUp) && !errors.Is(answers(ctx, o, version5), ErrHungUp) {
		return nil, err
	}
	if !errors.Is(err, errVersion) && !errors.Is(err, ErrHungUp) {
		return c, err
	}
	c, err = connect(ctx, o, version311)
	if err == nil {
		c.Old = true
	}
	return c, err
}

var (
	errVersion = errors.New("the broker did not accept this version of MQTT")
	// ErrHungUp is also what a proxy shows while the broker behind it is away.
	ErrHungUp = errors.New("the broker hung up without an answer")
)

// answers returns nil if a broker answers a greeting in this version, even with a refusal. It touches no session.
func answers(ctx context.Context, o Options, d dialect) error {
	c, err := connect(ctx, o.guest(), d)
	if err == nil {
		c.Close()
	} else if _, refused := errors.AsType[Refusal](err); !refused && !errors.Is(err, errVersion) {
		return err
	}
	return nil
}

// guest gives the options of a further connection, which touches no session.
func (o Options) guest() Options {
	return Options{Dial: o.Dial, ID: "bodyline" + rand.Text()[:15], Username: o.Username, Password: o.Password}
}

func connect(ctx context.Context, o Options, d dialect) (*Client, error) {
	conn, err := o.Dial(ctx)
	if err != nil {
		return nil, err
	}
	c := &Client{options: o, dialect: d, conn: conn, silence: patience, answers: make(chan *packets.ControlPacket, 1)}
	c.reader = bufio.NewReader(patient{c})
	c.life, c.end = context.WithCancelCause(context.Background())
	context.AfterFunc(c.life, func() { _ = conn.Close() })
	defer context.AfterFunc(ctx, func() { c.end(ctx.Err()) })()

	accepted, err := c.greet()
	if err != nil {
		c.end(err)
		return nil, c.Err()
	}
	c.Resumed, c.limits = accepted.SessionPresent, accepted.Properties
	interval := keepAlive
	if asked := c.limits.ServerKeepAlive; asked != nil && *asked > 0 {
		interval = min(interval, time.Duration(*asked)*time.Second)
	}
	c.silence += interval
	go c.ping(interval)
	c.listener.Go(func() { c.end(fmt.Errorf("the connection was lost: %w", shield.Call(c.listen))) })
	return c, nil
}

func (c *Client) greet() (*packets.Connack, error) {
	o := c.options
	hello := &packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: o.ID, CleanStart: o.Session == 0, KeepAlive: uint16(keepAlive.Seconds()),
		Username: o.Username, UsernameFlag: o.Username != "", Password: []byte(o.Password), PasswordFlag: o.Password != "",
		Properties: &packets.Properties{SessionExpiryInterval: new(uint32(o.Session.Seconds()))},
	}
	if o.Window > 0 {
		hello.Properties.ReceiveMaximum = &o.Window
	}
	if err := c.write(hello); err != nil {
		return nil, err
	}
	var answer *packets.ControlPacket
	failure := ErrHungUp
	_, err := c.reader.Peek(1)
	if err == nil {
		failure = errVersion // an old broker answers in its own form
		answer, err = c.read()
	}
	if timeout := net.Error(nil); errors.As(err, &timeout) && timeout.Timeout() {
		return nil, errSilent
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", failure, err)
	}
	accepted, ok := answer.Content.(*packets.Connack)
	switch {
	case !ok || accepted.ReasonCode == packets.ConnackUnsupportedProtocolVersion || accepted.ReasonCode > 0 && accepted.ReasonCode < refused:
		return nil, errVersion
	case accepted.ReasonCode >= refused:
		return nil, fmt.Errorf("the broker refused the connection: %w", Refusal(accepted.ReasonCode))
	}
	return accepted, nil
}

var errSilent = fmt.Errorf("the broker did not answer within %v", patience)

// patient reads from a broker until it falls silent.
type patient struct{ *Client }

func (p patient) Read(b []byte) (int, error) {
	_ = p.conn.SetReadDeadline(p.deadline(p.silence)) // if it is closed, Read says so
	defer p.reads.Add(1)
	return p.conn.Read(b)
}

// extra is how much longer than usual the broker may take, for what it has yet to read.
func (c *Client) extra() time.Duration {
	return time.Duration(c.unread.Load()/slowestRate) * time.Second
}

func (c *Client) deadline(usual time.Duration) time.Time { return time.Now().Add(usual + c.extra()) }

func (c *Client) read() (packet *packets.ControlPacket, err error) {
	frame, err := c.dialect.readFrame(c.reader, c.options.MaxPayload+maxHeaders)
	if err == nil {
		err = shield.Call(func() (err error) { packet, err = c.dialect.decode(frame); return err })
	}
	return packet, err
}

func (c *Client) write(p packets.Packet) error {
	frame, err := c.dialect.encode(p)
	if err != nil {
		return err
	}
	return c.writeFrame(frame)
}

func (c *Client) writeFrame(frame []byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	_ = c.conn.SetWriteDeadline(c.deadline(patience))
	_, err := c.conn.Write(frame)
	if err != nil {
		// The broker may have said why it hung up, and the reader must have time to hear that.
		time.AfterFunc(parting, func() { c.end(fmt.Errorf("the connection was lost: %w", err)) })
	}
	return err
}

func (c *Client) ping(interval time.Duration) {
	for tick := time.Tick(interval); ; {
		select {
		case <-tick:
			c.pings.Add(1)
			_ = c.write(&packets.Pingreq{})
		case <-c.life.Done():
			return
		}
	}
}

func (c *Client) listen() error {
	for pongs := uint64(0); ; {
		packet, err := c.read()
		if err != nil {
			return err
		}
		switch p := packet.Content.(type) {
		case *packets.Publish:
			if awaited := c.peeked.Load(); awaited != nil {
				c.peeked.CompareAndSwap(awaited, new(string(p.Payload)))
				continue
			}
			if c.options.Receive == nil || p.QoS > 1 {
				return errors.New("the broker sent a message that was not asked for")
			}
			id := p.PacketID // the payload need not wait for the acknowledgement
			c.receiving.Store(true)
			c.options.Receive(p, func() {
				if id != 0 {
					_ = c.write(&packets.Puback{PacketID: id})
				}
			})
			c.receiving.Store(false)
		case *packets.Disconnect:
			if p.ReasonCode < refused {
				return io.EOF
			}
			return Refusal(p.ReasonCode)
		case *packets.Puback, *packets.Suback, *packets.Unsuback:
			if id := packet.PacketID(); id <= lastRequestID {
				c.answer(packet)
			} else if uint32(id-lastRequestID) == c.pending.Load() {
				return ErrDropped
			}
		case *packets.Pingresp:
			if pongs++; pongs == c.awaited.Load() {
				if then := c.onPong.Swap(nil); then != nil {
					(*then)()
				}
				c.answer(packet)
			}
		}
	}
}

func (c *Client) answer(packet *packets.ControlPacket) {
	c.pending.Store(0)
	select {
	case c.answers <- packet:
	default:
	}
}

// Conn is the connection, for its socket's sake.
func (c *Client) Conn() net.Conn { return c.conn }

// Done is closed when the connection has ended, and Err then says why.
func (c *Client) Done() <-chan struct{} { return c.life.Done() }

// Err is nil until the connection has ended.
func (c *Client) Err() error { return context.Cause(c.life) }

// Close says goodbye.
func (c *Client) Close() {
	defer time.AfterFunc(parting, func() { c.end(net.ErrClosed) }).Stop()
	_ = c.write(&packets.Disconnect{})
	<-c.Done()
}

// Drain returns once the connection has ended, and Receive will not be called again.
func (c *Client) Drain() { c.listener.Wait() }
