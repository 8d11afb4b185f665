package mqttclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// refused is the lowest reason code that means no.
const refused = 0x80

// Refusal is the reason code with which a broker said no, or hung up.
type Refusal byte

// lasting names the refusals that the same message would meet again, and passing some others.
var (
	lasting = map[Refusal]string{
		0x81: "malformed packet", 0x82: "protocol error", 0x87: "not authorised", 0x8F: "invalid topic filter", 0x90: "invalid topic",
		0x95: "message too large", 0x99: "invalid payload", 0x9A: "retain is not supported", 0x9B: "this qos is not supported",
	}
	passing = map[Refusal]string{
		0x85: "invalid client identifier", 0x86: "bad username or password", 0x88: "server unavailable", 0x89: "server busy",
		0x8A: "banned", 0x8B: "server shutting down", 0x8D: "keep-alive timed out", 0x8E: "session taken over", 0x97: "quota exceeded",
	}
)

func (r Refusal) Error() string {
	if name := lasting[r] + passing[r]; name != "" {
		return name
	}
	return fmt.Sprintf("reason code %#x", byte(r))
}

// These say what is certain after Publish has failed. After any other error it may have published.
var (
	ErrRejected = errors.New("the broker rejected the message")
	ErrNotNow   = errors.New("the broker cannot take the message now")
	// ErrUnheard means that the broker took the message, and had nobody to pass it to.
	ErrUnheard = errors.New("the broker has no subscriber for the message")
)

// ErrDropped ends a Lossy connection on which the broker has skipped an answer.
var ErrDropped = errors.New("the broker dropped packets, because the connection was full")

// Publish returns once the broker has taken a message, or for QoS 0 once it is sent.
func (c *Client) Publish(ctx context.Context, m Message) error {
	c.asking.Lock()
	defer c.asking.Unlock()
	m.PacketID = c.nextID()
	frame, err := c.dialect.encode(&m)
	switch limits := c.limits; {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrRejected, err)
	case limits.MaximumPacketSize != nil && uint64(len(frame)) > uint64(*limits.MaximumPacketSize):
		return fmt.Errorf("%w: it has %d bytes, and the broker's limit is %d", ErrRejected, len(frame), *limits.MaximumPacketSize)
	case m.Retain && limits.RetainAvailable != nil && *limits.RetainAvailable == 0:
		return fmt.Errorf("%w: %w", ErrRejected, Refusal(packets.DisconnectRetainNotSupported))
	case limits.MaximumQOS != nil && m.QoS > *limits.MaximumQOS:
		return fmt.Errorf("%w: %w", ErrRejected, Refusal(packets.DisconnectQoSNotSupported))
	case c.Err() != nil:
		return fmt.Errorf("%w: %w", ErrNotNow, c.Err())
	}
	if len(frame) >= racedBytes {
		defer c.race(ctx, len(frame))()
	}
	taken := &packets.Puback{}
	if m.QoS == 0 {
		err = c.send(ctx, frame)
	} else {
		taken, err = ask[*packets.Puback](ctx, c, frame)
	}
	switch {
	case err == nil && taken.ReasonCode == packets.PubackNoMatchingSubscribers:
		return ErrUnheard
	case err != nil || taken.ReasonCode < refused:
		return rejection(err)
	case taken.ReasonCode == packets.PubackQuotaExceeded:
		return fmt.Errorf("%w: %w", ErrNotNow, Refusal(taken.ReasonCode))
	}
	return fmt.Errorf("%w: %w", ErrRejected, Refusal(taken.ReasonCode))
}

// rejection marks a hang-up that the same message would cause again.
func rejection(err error) error {
	if why := Refusal(0); errors.As(err, &why) && lasting[why] != "" {
		return fmt.Errorf("%w: %w", ErrRejected, why)
	}
	return err
}

// Ping returns once the broker has read all that was sent before. ErrRejected is about one of those messages.
func (c *Client) Ping(ctx context.Context) error { return c.PingThen(ctx, func() {}) }

// PingThen is a Ping that calls then at the answer's place among the messages.
func (c *Client) PingThen(ctx context.Context, then func()) error {
	c.asking.Lock()
	defer c.asking.Unlock()
	c.nextID() // for its nudges
	c.onPong.Store(&then)
	ping, err := c.dialect.encode(&packets.Pingreq{})
	if err == nil {
		c.awaited.Store(c.pings.Add(1))
		_, err = ask[*packets.Pingresp](ctx, c, ping)
	}
	return rejection(err)
}

// Subscription says how to subscribe. Version 3.1.1 lacks Live.
type Subscription struct {
	QoS byte
	// Live asks for none of the messages that the broker has retained. Each message then has its publisher's retain flag.
	Live bool
	// Identifier, unless it is 0, comes with each message that the subscription brings. Version 3.1.1 lacks it too.
	Identifier int
	// Ends has filters to unsubscribe from first, in the same write. The answer to that is not awaited.
	Ends []string
}

// Subscribe adds subscriptions or renews them.
func (c *Client) Subscribe(ctx context.Context, how Subscription, filters ...string) error {
	if len(filters) == 0 {
		return nil
	}
	c.asking.Lock()
	defer c.asking.Unlock()
	var ending []byte
	if len(how.Ends) > 0 {
		var err error
		// It is numbered as the nudge of a request that is never pending, so its answer is passed over.
		ending, err = c.dialect.encode(&packets.Unsubscribe{PacketID: c.nextID() + lastRequestID, Topics: how.Ends})
		if err != nil {
			return err
		}
	}
	request := &packets.Subscribe{PacketID: c.nextID(), Properties: &packets.Properties{}}
	if how.Identifier != 0 {
		request.Properties.SubscriptionIdentifier = &how.Identifier
	}
	for _, filter := range filters {
		options := packets.SubOptions{Topic: filter, QoS: how.QoS}
		if how.Live {
			options.RetainAsPublished, options.RetainHandling = true, packets.RetainDoNotSend
		}
		request.Subscriptions = append(request.Subscriptions, options)
	}
	frame, err := c.dialect.encode(request)
	if err != nil {
		return err
	}
	granted, err := ask[*packets.Suback](ctx, c, append(ending, frame...))
	if err != nil {
		return fmt.Errorf("cannot subscribe: %w", err)
	}
	for i, code := range granted.Reasons[:min(len(granted.Reasons), len(filters))] {
		if code >= refused {
			return fmt.Errorf("the broker refused the subscription to %q: %w", filters[i], Refusal(code))
		}
	}
	return nil
}

// Unsubscribe ends subscriptions, if the session has them.
func (c *Client) Unsubscribe(ctx context.Context, filters ...string) error {
	if len(filters) == 0 {
		return nil
	}
	c.asking.Lock()
	defer c.asking.Unlock()
	frame, err := c.dialect.encode(&packets.Unsubscribe{PacketID: c.nextID(), Topics: filters})
	if err == nil {
		_, err = ask[*packets.Unsuback](ctx, c, frame)
	}
	return err
}

// Peek returns a topic's retained message, if the broker sends it before its next answer, or else "".
// It is for a client that has no subscriptions.
func (c *Client) Peek(ctx context.Context, topic string) string {
	c.peeked.Store(new(""))
	if c.Subscribe(ctx, Subscription{}, topic) == nil {
		_ = c.Unsubscribe(ctx, topic) // a lost connection shows at its next use
	}
	return *c.peeked.Swap(nil)
}

// Requests are numbered up to lastRequestID. A nudge has the number of the request that it follows, plus that.
const lastRequestID = math.MaxInt16

// nudge sends a request that does nothing. If its answer comes before that of the pending request, the broker has dropped that.
func (c *Client) nudge() {
	_ = c.write(&packets.Unsubscribe{PacketID: c.lastID + lastRequestID, Topics: []string{c.options.ID}}) // a failure ends the connection
}

func (c *Client) nextID() uint16 {
	c.lastID = c.lastID%lastRequestID + 1
	return c.lastID
}

// send writes a request, or else ends the connection.
func (c *Client) send(ctx context.Context, frame []byte) error {
	defer context.AfterFunc(ctx, func() { c.end(ctx.Err()) })()
	if c.unread.Add(int64(len(frame))) >= slowestRate {
		_ = c.conn.SetReadDeadline(c.deadline(c.silence)) // for the read that is under way
	}
	if c.writeFrame(frame) == nil {
		return nil
	}
	<-c.Done()
	return c.Err()
}

// ask sends a ping or the request numbered lastID, and ends the connection unless its answer comes.
func ask[Answer packets.Packet](ctx context.Context, c *Client, frame []byte) (answer Answer, err error) {
	defer context.AfterFunc(ctx, func() { c.end(ctx.Err()) })()
	c.pending.Store(uint32(c.lastID))
	_ = c.send(ctx, frame) // a failure ends the connection
	packet := c.await()
	c.unread.Store(0)
	if packet == nil {
		return answer, c.Err()
	}
	answer, ok := packet.Content.(Answer)
	if _, pong := packet.Content.(*packets.Pingresp); !ok || !pong && packet.PacketID() != c.lastID {
		c.end(errors.New("the broker answered what was not asked"))
		return answer, c.Err()
	}
	return answer, nil
}

// await returns the next answer, or nil if the connection ends. An answer may be behind any number of
// messages, so the broker is silent only if nothing at all comes.
func (c *Client) await() *packets.ControlPacket {
	tick := time.NewTicker(patience / checks)
	defer tick.Stop()
	for reads, idle := c.reads.Load(), time.Duration(0); ; {
		select {
		case packet := <-c.answers:
			return packet
		case <-tick.C:
			if c.options.Lossy {
				c.nudge()
			}
			if now := c.reads.Load(); now != reads || c.receiving.Load() {
				reads, idle = now, 0
			} else if idle += patience / checks; idle >= patience+c.extra() {
				c.end(errSilent)
			}
		case <-c.Done():
			select {
			case packet := <-c.answers: // it answered, and then hung up
				return packet
			default:
				return nil
			}
		}
	}
}
