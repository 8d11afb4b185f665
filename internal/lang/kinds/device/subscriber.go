package device

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt"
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
)

// subscriber takes messages from a broker. Every host uses the same session, so the broker keeps
// what arrives during a move, and sends again whatever was not acknowledged.
type subscriber struct {
	broker
	filters []string
	// overlapping is set if a topic can match two of the filters.
	overlapping bool
	// retained says which retained messages count: "changed", "first", "ignore" or "always".
	retained string
	reader   *reader
}

func buildMQTTIn(b component.Builder) component.Processor {
	s := &subscriber{broker: newBroker(b), retained: choice(b, "retained", "changed", "changed", "first", "ignore", "always")}
	attribute := oneOf(b, "topic", "topics")
	if attribute == "topic" {
		s.filters = []string{component.Required[string](b, attribute)}
	} else if s.filters = union(component.Required[[]string](b, attribute)); len(s.filters) == 0 {
		b.Fail(attribute, "name at least one topic")
	}
	for i, filter := range s.filters {
		if !mqtt.ValidFilter(filter) {
			b.Fail(attribute, "%q is not a topic filter: + stands for one whole level, and # for all that remain", filter)
		}
		s.overlapping = s.overlapping || matches(s.filters[:i], filter)
	}
	b.Source(s, messages.Type())
	b.State(value.IntType)
	s.reader = newReader(b, component.Var{Name: "topic", Type: value.StringType})
	return s
}

func matches(filters []string, topic string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return mqtt.Overlap(filter, topic) })
}

func union(lists ...[]string) []string {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

// session is an input's bookmark: the broker that has a session for it, and all the filters that
// the session may have. An input that a deploy has put back has none.
type session struct {
	Broker  string
	Filters []string
}

// listening is one run of a subscriber.
type listening struct {
	*subscriber
	ctx   context.Context
	offer func(component.Value, func(bool))
	marks component.Bookmarks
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
		subscriber: s, ctx: ctx, offer: offer, marks: marks,
		unsettled: make(chan struct{}, window), quiet: time.NewTimer(lull), bursts: make(chan struct{}, 1),
	}
	client, had, err := l.resume(site)
	if err != nil {
		return err
	}
	defer client.Close()
	if err = l.catchUp(client); err == nil {
		err = l.subscribe(client, had)
	}
	if err == nil {
		err = l.stay(client)
	}
	return fmt.Errorf("%s: %w", s.url, err)
}

// resume connects, and returns the filters that the session may have.
func (l *listening) resume(site component.Site) (*mqtt.Client, []string, error) {
	mark, err := l.marks.Bookmark(l.ctx)
	if err == nil {
		l.numbered, err = l.numbersDrops(l.ctx, site)
	}
	if err != nil {
		return nil, nil, err
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %q", site.Body(), site.Component()))
	// In version 5, Mosquitto sends a message once for each filter that it matches.
	options := mqtt.Options{ID: fmt.Sprintf("bodyline%x", sum)[:clientIDBytes], Old: l.overlapping}
	var had session
	begins := json.Unmarshal([]byte(mark), &had) != nil || had.Broker != l.url.String()
	if begins {
		// Any session by this name was left by an earlier input, and holds what is not meant for this one.
		had, err = session{}, l.visit(l.ctx, site, options)
		l.tell(sessionBegun)
	} else {
		err = l.marks.MayHaveMissed(l.ctx, mayMissAway)
	}
	if l.numbered {
		l.tell(dropsNumbered)
	} else if l.tell(dropsUnnumbered); err == nil && l.qos > 0 {
		err = l.marks.MayHaveMissed(l.ctx, mayMissAny)
	}
	if err != nil {
		return nil, nil, err
	}
	options.Session, options.Window, options.Receive, options.MaxPayload = sessionLife, window, l.receive, maxPayload
	client, err := l.connect(l.ctx, site, options)
	if err == nil && !begins && !client.Resumed {
		l.tell(sessionLost)
	}
	return client, had.Filters, err
}

func (l *listening) tell(news string) { l.offer(notice(news).value(), nil) }

// catchUp returns once the Body knows which session this is, so that a new one has no message before
// then. A host may have made it and died, and only the number of its next packet shows that.
func (l *listening) catchUp(client *mqtt.Client) error {
	if l.numbered {
		askVersion(l.ctx, client, 1)
	}
	settled := make(chan bool, 1)
	l.offer(notice(caughtUp).value(), func(saved bool) { settled <- saved })
	select {
	case saved := <-settled:
		if !saved {
			return errors.New("the start of the session was not saved")
		}
		return nil
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
}

// subscribe gives the session this input's filters and no others. Those that stay miss nothing.
func (l *listening) subscribe(client *mqtt.Client, had []string) error {
	remember := func(filters []string) error {
		if slices.Equal(had, filters) {
			return nil
		}
		had = filters
		mark, _ := json.Marshal(session{l.url.String(), filters})
		return l.marks.SetBookmark(l.ctx, string(mark))
	}
	if err := remember(union(had, l.filters)); err != nil {
		return err
	}
	dropped := slices.DeleteFunc(slices.Clone(had), func(filter string) bool { return slices.Contains(l.filters, filter) })
	if len(dropped) > 0 {
		if err := client.Unsubscribe(l.ctx, dropped...); err != nil {
			return err
		}
	}
	// Renewing a subscription brings the retained messages, with any that changed meanwhile.
	if err := client.Subscribe(l.ctx, l.qos, l.filters...); err != nil {
		return err
	}
	return remember(l.filters)
}

// stay waits for the connection's end. What a broker has dropped shows only in the number of the
// next message, which may be long in coming, so at each lull it asks for one.
func (l *listening) stay(client *mqtt.Client) error {
	for {
		select {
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
			} else if l.heard.Swap(false) && l.numbered {
				askVersion(l.ctx, client, 1)
			}
		}
	}
}

func (l *listening) receive(received *mqtt.Message, ack func()) {
	m := notice(strayMessage)
	if received.Topic == versionTopic {
		m = notice(versionMessage)
	}
	if matches(l.filters, received.Topic) {
		m = newMessage(received.Payload)
		m.Topic, m.Retained = &received.Topic, &received.Retain
	}
	if received.QoS == 0 {
		if l.gauge.add(time.Now(), len(received.Payload)) {
			select {
			case l.bursts <- struct{}{}:
			default:
			}
		}
		l.offer(m.value(), nil)
		return
	}
	select {
	case l.unsettled <- struct{}{}: // a broker of version 3.1.1 knows nothing of the window
	case <-l.ctx.Done():
		return
	}
	if received.Topic != versionTopic {
		l.heard.Store(true)
	}
	l.quiet.Reset(lull)
	m.Packet, m.Duplicate = new(int(received.PacketID)), &received.Duplicate
	l.offer(m.value(), func(saved bool) {
		if saved {
			ack()
		}
		<-l.unsettled
	})
}
