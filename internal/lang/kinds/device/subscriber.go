package device

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	// recentPackets is how many saved messages are remembered, in case the broker never heard
	// that they were. It is well above the number that brokers leave unacknowledged.
	recentPackets = 256
	// subscriptionRefused is a broker's answer to a filter that the client may not read.
	subscriptionRefused = 0x80
)

// subscriber takes messages from a broker. Every host uses the same session, so the broker keeps
// what arrives during a move, and sends again whatever was not acknowledged.
type subscriber struct {
	broker
	filters []string
	// retained says which retained messages count: "first", "ignore" or "always".
	retained string
	reader   *reader
}

func buildMQTTIn(b component.Builder) component.Processor {
	s := &subscriber{broker: newBroker(b), retained: choice(b, "retained", "first", "first", "ignore", "always")}
	attribute := oneOf(b, "topic", "topics")
	if attribute == "topic" {
		s.filters = []string{component.Required[string](b, attribute)}
	} else if s.filters = component.Required[[]string](b, attribute); len(s.filters) == 0 {
		b.Fail(attribute, "name at least one topic")
	}
	for _, filter := range s.filters {
		if !validFilter(filter) {
			b.Fail(attribute, "%q is not a topic filter: + stands for one whole level, and # for all that remain", filter)
		}
	}
	b.Source(s, messages.Type())
	b.State(value.IntType)
	s.reader = newReader(b, component.Var{Name: "topic", Type: value.StringType})
	return s
}

func validFilter(filter string) bool {
	levels := strings.Split(filter, "/")
	for i, level := range levels {
		if strings.ContainsAny(level, "+#") && level != "+" && (level != "#" || i < len(levels)-1) {
			return false
		}
	}
	return validTopic(filter)
}

// session names the broker's session. Other topics make another, so no old subscription lingers.
func (s *subscriber) session(site component.Site) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %q %q", site.Body(), site.Component(), s.filters))
	return fmt.Sprintf("bodyline%x", sum)[:clientIDBytes]
}

func (s *subscriber) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	ctx, lost := context.WithCancelCause(ctx)
	defer lost(nil)
	options := paho.NewClientOptions().SetClientID(s.session(site)).SetCleanSession(false).SetAutoAckDisabled(true)
	options.SetConnectionLostHandler(func(_ paho.Client, err error) { lost(fmt.Errorf("%s: the connection was lost: %w", s.url, err)) })
	options.SetDefaultPublishHandler(func(_ paho.Client, received paho.Message) {
		m := newMessage(received.Payload())
		m.Topic, m.Retained = new(received.Topic()), new(received.Retained())
		if received.Qos() > 0 {
			m.Packet, m.Duplicate = new(int(received.MessageID())), new(received.Duplicate())
		}
		offer(m.value(), func(saved bool) {
			if saved {
				received.Ack()
			}
		})
	})
	client, err := s.connect(ctx, site, options)
	if err != nil {
		return err
	}
	defer client.Disconnect(partingMillis)

	// The broker may have forgotten the session, so subscribe every time.
	filters := map[string]byte{}
	for _, filter := range s.filters {
		filters[filter] = s.qos
	}
	token := client.SubscribeMultiple(filters, nil)
	if err := await(ctx, token); err != nil {
		return fmt.Errorf("%s: cannot subscribe: %w", s.url, err)
	}
	for filter, granted := range token.(*paho.SubscribeToken).Result() {
		if granted == subscriptionRefused {
			return fmt.Errorf("%s refused the subscription to %q", s.url, filter)
		}
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

func (s *subscriber) Process(ctx component.Context, _ int, v component.Value) error {
	m := messages.Decode(v)
	if s.redelivered(ctx, m) || s.replayed(ctx, m) {
		return nil
	}
	return s.reader.read(ctx, m, value.String(orZero(m.Topic)))
}

// redelivered reports whether m was saved before, by a host that did not live to acknowledge it.
func (s *subscriber) redelivered(ctx component.Context, m message) bool {
	if m.Packet == nil {
		return false
	}
	hash := fnv.New64a()
	_, _ = fmt.Fprintf(hash, "%d %q %s", *m.Packet, orZero(m.Topic), m.data())
	key, fingerprint := "packet "+strconv.Itoa(*m.Packet%recentPackets), value.Int(int64(hash.Sum64()))
	if orZero(m.Duplicate) {
		if saved, ok := ctx.Load(key); ok && saved.Equal(fingerprint) {
			return true
		}
	}
	ctx.Store(key, fingerprint)
	return false
}

// replayed reports whether m is a retained message that must not count. The broker sends those
// at each subscription, so by default one counts only if nothing was ever heard on its topic.
func (s *subscriber) replayed(ctx component.Context, m message) bool {
	if s.retained != "first" {
		return s.retained == "ignore" && orZero(m.Retained)
	}
	key := fmt.Sprintf("topic %.16x", sha256.Sum256([]byte(orZero(m.Topic))))
	_, heard := ctx.Load(key)
	if !heard {
		ctx.Store(key, value.Int(0))
	}
	return heard && orZero(m.Retained)
}
