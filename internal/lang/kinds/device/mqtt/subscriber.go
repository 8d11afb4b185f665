package mqtt

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// window is how many messages may be unacknowledged. A burst that fits waits in the
	// connection, and not in the broker's queue, which overflows.
	window = 4096
	// sessionLife is how long a broker keeps the session of an input that is away, or gone.
	sessionLife = 7 * 24 * time.Hour
	// A burst is over after a lull.
	lull = time.Second
	// Without a lull, what was queued is taken to have come after longestQueue.
	longestQueue = time.Minute
	// Where no message marks a queue's end, steady traffic looks the same, and holds up subscribing for unmarkedQueue.
	unmarkedQueue = 5 * time.Second
)

var errSessionGone = errors.New("the broker forgot the session while its topics were changing")

// subscriber takes messages from a broker. Every host uses the same session, so the broker keeps
// what arrives during a move, and sends again whatever was not acknowledged.
type subscriber struct {
	broker
	filters []string
	// overlapping is set if a topic can match two of the filters.
	overlapping bool
	// retained says which retained messages count: "changed", "first", "ignore" or "always".
	retained string
	reader   *device.Reader
}

func BuildIn(b component.Builder) component.Processor {
	s := &subscriber{broker: newBroker(b), retained: device.Choice(b, "retained", "changed", "changed", "first", "ignore", "always")}
	attribute := device.OneOf(b, "topic", "topics")
	if attribute == "topic" {
		s.filters = []string{component.Required[string](b, attribute)}
	} else if s.filters = device.Union(component.Required[[]string](b, attribute)); len(s.filters) == 0 {
		b.Fail(attribute, "name at least one topic")
	}
	for _, filter := range s.filters {
		if !mqttclient.ValidFilter(filter) {
			b.Fail(attribute, "%q is not a topic filter: + stands for one whole level, and # for all that remain", filter)
		}
	}
	s.overlapping = overlap(s.filters)
	b.Source(s, device.Messages.Type())
	b.State(value.IntType)
	s.reader = device.NewReader(b, component.Var{Name: "topic", Type: value.StringType})
	s.reader.Address = device.FrameOf(s.url.String())
	return s
}

// HearsAllOf reports whether an edit has left the input its broker and its topics.
func (s *subscriber) HearsAllOf(before component.Source) bool {
	old, is := before.(*subscriber)
	return is && old.reader.Address == s.reader.Address && slices.Equal(device.Union(old.filters, s.filters), s.filters)
}

func matches(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return mqttclient.Overlap(filter, topic) })
}

// listening is one run of a subscriber.
type listening struct {
	*subscriber
	ctx   context.Context
	offer func(component.Value, func(bool))
	marks component.Bookmarks
	site  component.Site
	// saved is the session as the bookmark has it.
	session, saved session
	held           atomic.Pointer[[]string]
	// arrivals counts the numbered messages, and marked is set once the input's own is among them.
	arrivals atomic.Uint64
	marked   atomic.Bool
	// unsettled has an entry for each numbered message on its way to be saved.
	unsettled chan struct{}
	// numbered is set if the broker's drops show as gaps in its packet numbers.
	numbered bool
	// heard is set by each numbered message of a device, and quiet marks the next lull.
	heard atomic.Bool
	quiet *time.Timer
	// bursts tells of what gauge has noticed.
	gauge  gauge
	bursts chan struct{}
}

func (s *subscriber) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	marks, ok := site.(component.Bookmarks)
	if !ok {
		return errors.New("mqtt_in runs only in a Body")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &listening{
		subscriber: s, ctx: ctx, offer: offer, marks: marks, site: site,
		unsettled: make(chan struct{}, window), quiet: time.NewTimer(lull), bursts: make(chan struct{}, 1),
	}
	client, err := l.resume()
	if err != nil {
		return err
	}
	defer func() { client.Close() }()
	if err = l.catchUp(client); err == nil {
		client, err = l.subscribe(client)
	}
	if err == nil {
		err = l.stay(client)
	}
	return fmt.Errorf("%s: %w", s.url, err)
}

func (l *listening) tell(news string) { l.offer(device.Notice(news).Value(), nil) }

// catchUp returns once the Body knows which session this is, so that a new one has no message before
// then. A host may have made it and died, and only the number of its next packet shows that.
// It also lets the broker's queue empty, since a retained message with QoS 0 would overtake that.
// An edit of the topics cannot wait, since the broker keeps nothing for a topic until it is subscribed.
func (l *listening) catchUp(client *mqttclient.Client) error {
	l.askNumber(client)
	waits, limit := client.Resumed && slices.Equal(l.session.Filters, l.filters), unmarkedQueue
	if l.numbered {
		limit = longestQueue
	}
	for began := time.Now(); ; {
		before := l.arrivals.Load()
		if err := l.save(device.Notice(caughtUp)); err != nil || !waits || l.marked.Load() || time.Since(began) > limit {
			return err
		}
		// All those are acknowledged, so a broker that has more sends some before it answers.
		if err := client.Ping(l.ctx); err != nil || l.arrivals.Load() == before {
			return err
		}
	}
}

// save returns once a notice, and so all before it, has been saved.
func (l *listening) save(news device.Message) error {
	settled := make(chan bool, 1)
	l.offer(news.Value(), func(saved bool) { settled <- saved })
	select {
	case saved := <-settled:
		if !saved {
			return errors.New("the state of the session was not saved")
		}
		return nil
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// askNumber has the broker number a message of its own. That too may be dropped, and must not count as lost.
func (l *listening) askNumber(client *mqttclient.Client) {
	if l.numbered {
		l.tell(versionAsked)
		askVersion(l.ctx, client, 1)
	}
}

// stay waits for the connection's end. What a broker has dropped shows only in the number of the
// next message, which may be long in coming, so at each lull it asks for one.
func (l *listening) stay(client *mqttclient.Client) error {
	emptied := time.NewTimer(longestQueue)
	defer emptied.Stop()
	l.quiet.Reset(lull)
	if l.numbered {
		go l.watchUptime()
	}
	for {
		select {
		case <-emptied.C:
			if err := l.forgetDropped(); err != nil {
				return err
			}
		case <-l.ctx.Done():
			return l.ctx.Err()
		case <-client.Done():
			return client.Err()
		case <-l.bursts:
			if err := l.marks.MayHaveMissed(l.ctx, mayMissBehind); err != nil {
				return err
			}
		case <-l.quiet.C:
			if len(l.unsettled) > 0 {
				l.quiet.Reset(lull)
			} else if emptied.Reset(0); l.heard.Swap(false) {
				l.askNumber(client)
			}
		}
	}
}

func (l *listening) receive(received *mqttclient.Message, ack func()) {
	m := device.NewMessage(received.Payload)
	m.Topic, m.Retained = &received.Topic, &received.Retain
	switch {
	case matches(l.filters, received.Topic):
	case received.Topic == versionTopic:
		if m = device.Notice(versionMessage); !received.Duplicate { // or else an earlier host asked for it
			l.marked.Store(true)
		}
	default:
		m.Request, m.Topic = device.Notice(strayMessage+received.Topic).Request, nil // with a Topic, it would be the last value
	}
	if l.gauge.add(time.Now(), received) {
		select {
		case l.bursts <- struct{}{}:
		default:
		}
	}
	if received.QoS == 0 {
		l.offer(l.reader.Stamped(m), nil)
		return
	}
	select {
	case l.unsettled <- struct{}{}: // a broker of version 3.1.1 knows nothing of the window
	case <-l.ctx.Done():
	}
	if l.ctx.Err() != nil { // The successor gets this one, and so must get all that follow.
		return
	}
	if received.Topic != versionTopic {
		l.heard.Store(true)
	}
	l.arrivals.Add(1)
	l.quiet.Reset(lull)
	m.Packet, m.Duplicate = new(spared(*l.held.Load(), received)<<packetBits|int(received.PacketID)), &received.Duplicate
	l.offer(l.reader.Stamped(m), func(saved bool) {
		if saved {
			ack()
		}
		<-l.unsettled
	})
}

// spared counts the filters past the first that a live message matches. Each costs a packet number.
func spared(filters []string, m *mqttclient.Message) (copies int) {
	if len(filters) > 1 && !m.Retain {
		for _, filter := range filters {
			if mqttclient.Overlap(filter, m.Topic) {
				copies++
			}
		}
	}
	return max(copies-1, 0)
}
