package mqtt

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// connection is one connection to an input's session.
type connection struct {
	*listening
	client *mqttclient.Client
	// replaces is set if it has taken over from an earlier connection of the same run.
	replaces bool
	// ready is closed once messages may be taken.
	ready chan struct{}
	// unsettled has an entry for each numbered message on its way to be saved.
	unsettled chan struct{}
	// quiet marks the next lull.
	quiet *time.Timer
	// stalled is closed at a gap in the packet numbers, after which no numbered message is taken.
	stalled chan struct{}
	// toConfirm is signalled when there are acknowledgements to confirm.
	toConfirm chan struct{}
	// holdUps counts the waits of its reader for a full Body, whose stale messages have yet to end.
	holdUps atomic.Int32

	// acking is held while acknowledgements are sent, so that they keep their order. While withholding is set, they wait in withheld.
	acking      sync.Mutex
	withholding bool
	withheld    []func()

	// mu guards the rest, which the client's reader uses.
	mu sync.Mutex
	// doubling is that of the session, until its queue has emptied. afterSplice is set if that is an earlier connection's splice.
	doubling    []string
	afterSplice bool
	splicing    splicing
	// queued are the filters that the session had before this connection, and asked those that this run has subscribed to.
	queued, asked []string
	// flagged is set if the subscriptions are live ones.
	flagged bool
	// emptied is set once all that the broker had queued has come.
	emptied bool
	// heard is set by each message after which the broker may have dropped others unseen.
	heard bool
	// arrivals counts the numbered messages taken, and acked those whose acknowledgement has been sent.
	arrivals, acked int
	// atArrival, if set, is called before the next numbered message.
	atArrival func()
	gauge     gauge
	numbering
	replays
	// unconfirmed has the numbers of the messages whose acknowledgements the broker is not yet known to have read.
	unconfirmed map[uint16]bool
}

func (l *listening) newConnection() *connection {
	return &connection{
		listening: l, ready: make(chan struct{}), unsettled: make(chan struct{}, window), quiet: time.NewTimer(lull),
		stalled: make(chan struct{}), toConfirm: make(chan struct{}, 1), unconfirmed: map[uint16]bool{},
		doubling: l.session.Doubling, afterSplice: l.session.Spliced,
		replays: replays{spoken: map[string]bool{}, replayed: map[string]int64{}, interrupted: l.session.Replaying, ignored: l.session.Ignored},
	}
}

// attach connects to the session. Its messages wait for begin.
func (c *connection) attach() (err error) {
	c.client, err = c.connect(c.ctx, c.site, mqttclient.Options{
		ID: c.session.clientID(), Session: sessionLife, Window: window, Lossy: c.numbered, Receive: c.receive, MaxPayload: device.MaxPayload,
	})
	return err
}

// begin starts to take messages, and returns once the Body knows which session this is, so that a new one has no
// message before then. A host may have made it and died, and only the number of its next packet shows that.
func (c *connection) begin() error {
	switch {
	case c.client.Old:
		c.setOptions(plain)
	case !c.client.Resumed:
		c.setOptions(live)
	default:
		c.setOptions(c.session.Options)
	}
	if c.emptied = !c.client.Resumed; c.client.Resumed {
		c.queued = c.session.Filters
	}
	if !c.replaces {
		c.earlier = c.queued
	}
	close(c.ready)
	if !c.numbered {
		go c.confirm()
	} else if !c.replaces || !c.client.Resumed {
		c.askNumber()
	}
	return c.save(device.Notice(caughtUp))
}

// setOptions says what the retain flag means from here on.
func (c *connection) setOptions(o options) {
	c.mu.Lock()
	c.session.Options, c.flagged = o, o != plain
	c.mu.Unlock()
	if o != plain {
		c.tell(flagsAsPublished)
	} else {
		c.tell(flagsOnReplays)
	}
}

// askNumber has the broker number a message of its own. That too may be dropped, and must not count as lost.
func (c *connection) askNumber() {
	c.tell(versionAsked)
	if c.client.Subscribe(c.ctx, mqttclient.Subscription{QoS: 1}, versionTopic) == nil {
		_ = c.client.Unsubscribe(c.ctx, versionTopic) // a lost connection shows at its next use
	}
}

// serve subscribes, and then waits for the connection's end. It returns ErrDropped if it must be replaced.
func (c *connection) serve() error {
	if err := c.subscribe(); err != nil {
		return err
	}
	if !c.numbered {
		c.tell(queueEmptied)
	}
	c.quiet.Reset(lull)
	for fetch := time.NewTimer(0); ; {
		var err error
		select {
		case <-c.ctx.Done():
			err = c.ctx.Err()
		case <-c.client.Done():
			err = c.client.Err()
		case <-c.stalled:
			err = mqttclient.ErrDropped
		case <-c.quiet.C:
			err = c.checkEnd()
		case c.session.Sighted = <-c.sightings:
			err = c.remember(c.subscribed)
		case <-fetch.C:
			if c.fetchRetained() == nil {
				err = c.stopIgnoring()
			} else if c.client.Err() == nil && !c.isStalled() && c.ctx.Err() == nil {
				fetch.Reset(guestRetry)
				err = c.marks.MayHaveMissed(c.ctx, mayMissRetained)
			}
		}
		if err != nil {
			return err
		}
	}
}

// checkEnd follows a lull. What a broker has dropped shows only in the number of the next message,
// which may be long in coming, so it asks for one.
func (c *connection) checkEnd() error {
	if len(c.unsettled) > 0 {
		c.quiet.Reset(lull)
		return nil
	}
	c.mu.Lock()
	heard, before := c.heard, c.arrivals
	c.heard = false
	c.mu.Unlock()
	if !heard || !c.numbered {
		return nil
	}
	c.askNumber()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.arrivals == before && c.client.Err() == nil {
		return mqttclient.ErrDropped // Messages whose packets were dropped fill the broker's whole window.
	}
	return nil
}

func (l *listening) pause(d time.Duration) {
	select {
	case <-time.After(d):
	case <-l.ctx.Done():
	}
}

func (c *connection) receive(received *mqttclient.Message, ack func()) {
	select {
	case <-c.ready:
	case <-c.ctx.Done():
		return
	}
	if c.isStale(received) {
		return
	}
	defer c.noteHoldUp(c.marks.Refusals())
	admitted, taken := c.admit(received)
	if admitted.first != nil {
		admitted.first()
	}
	if !taken || c.ctx.Err() != nil {
		return
	}
	m := admitted.message
	if received.QoS == 0 {
		c.offer(c.reader.Stamped(m), nil)
		return
	}
	select {
	case c.unsettled <- struct{}{}: // a broker of version 3.1.1 knows nothing of the window
	case <-c.ctx.Done():
	}
	if c.ctx.Err() != nil { // The successor gets this one, and so must get all that follow.
		return
	}
	number := received.PacketID
	c.offer(c.reader.Stamped(m), func(saved bool) {
		if saved {
			c.acknowledge(number, ack)
		}
		<-c.unsettled
	})
}

// admission is a message as it is to be saved, and what must go before it. Offers can block, so they are made without mu.
type admission struct {
	first   func()
	message device.Message
}

// admit returns what is to be saved of a message, if anything.
func (c *connection) admit(received *mqttclient.Message) (a admission, taken bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watchForBursts(&c.gauge, received)
	if received.QoS > 0 || c.gauge.bytes >= burstBytes {
		c.heard = c.heard || received.Topic != versionTopic
		c.quiet.Reset(lull)
	}
	m := device.NewMessage(received.Payload)
	m.Topic, m.Retained, m.Duplicate = &received.Topic, &received.Retain, &received.Duplicate
	if received.QoS > 0 {
		if c.numbered && !c.follows(received) {
			return a, false
		}
		m.Packet = new(int(received.PacketID))
		c.arrivals++
		a.first, c.atArrival = c.atArrival, nil
	}
	switch wanted := matches(c.filters, received.Topic); {
	case !wanted && received.Topic == versionTopic:
		m = device.Message{Notice: new(versionMessage), Packet: m.Packet, Duplicate: m.Duplicate}
	case c.splicing.isSpare(received):
		m = aside(copiedMessage, m)
	case countMatches(c.doubling, received.Topic) > 1 && (c.flagged || !received.Retain) && c.mayBeCopy(received):
		m = aside(doubledMessage, m)
	case !c.sortRetained(&m), !wanted && matches(c.subscribed, received.Topic):
		m = aside(copiedMessage, m)
	case !wanted:
		m = aside(strayMessage, m)
	case !c.flagged && *m.Retained && c.wasIgnored(m):
		m = aside(ignoredMessage, m)
	}
	a.message = m
	return a, m.Notice == nil || *m.Notice == ignoredMessage || *m.Notice == doubledMessage || received.QoS > 0
}

func (c *connection) acknowledge(number uint16, ack func()) {
	c.acking.Lock()
	defer c.acking.Unlock()
	if c.withholding {
		c.withheld = append(c.withheld, func() { c.sendAck(number, ack) })
	} else {
		c.sendAck(number, ack)
	}
}

func (c *connection) sendAck(number uint16, ack func()) {
	ack()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.acked++; !c.numbered {
		c.unconfirmed[number] = true
		select {
		case c.toConfirm <- struct{}{}:
		default:
		}
	}
}
