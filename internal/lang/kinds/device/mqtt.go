package device

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"sync"
	"time"
	"unicode"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/hearthnet/bodyline/component"
)

const (
	keepAlive = 15 * time.Second
	// clientIDBytes is as long a client identifier as every broker must accept.
	clientIDBytes = 23
	maxTopicBytes = 1<<16 - 1
	// partingMillis is how long a client may take to say goodbye.
	partingMillis = 100
)

// broker is an MQTT 3.1.1 server.
type broker struct {
	url, username, passwordSecret string
	qos                           byte
}

func newBroker(b component.Builder) broker {
	u, err := url.Parse(component.Required[string](b, "broker"))
	if err != nil || u.Scheme != "mqtt" && u.Scheme != "mqtts" || u.Hostname() == "" || len(u.Path) > 1 {
		b.Fail("broker", "a broker looks like mqtt://HOST:1883, or mqtts://HOST:8883 for TLS")
	}
	if u.User != nil {
		b.Fail("broker", "a password here would be stored with the program; use username and password_secret")
	}
	qos := component.Optional(b, "qos", 1)
	if qos != 0 && qos != 1 {
		b.Fail("qos", "qos is 0 or 1")
	}
	if b.Has("password_secret") && !b.Has("username") {
		b.Fail("password_secret", "a password needs a username")
	}
	port := cmp.Or(u.Port(), map[string]string{"mqtt": "1883", "mqtts": "8883"}[u.Scheme])
	return broker{
		url: u.Scheme + "://" + net.JoinHostPort(u.Hostname(), port), qos: byte(qos),
		username: component.Optional(b, "username", ""), passwordSecret: component.Optional(b, "password_secret", ""),
	}
}

// guest returns the options of a client that leaves nothing on the broker and evicts nobody.
func guest() *paho.ClientOptions {
	return paho.NewClientOptions().SetClientID(("bodyline" + rand.Text())[:clientIDBytes])
}

// connect dials once. A client never redials by itself, because by then another host may have
// taken its place.
func (m broker) connect(ctx context.Context, site component.Site, options *paho.ClientOptions) (paho.Client, error) {
	s := &secrets{site: site}
	if m.passwordSecret != "" {
		password, err := s.get(m.passwordSecret)
		if err != nil {
			return nil, err
		}
		options.SetPassword(password)
	}
	options.SetCustomOpenConnectionFn(func(u *url.URL, _ paho.ClientOptions) (net.Conn, error) { return reach(ctx, site, u) })
	client := paho.NewClient(options.AddBroker(m.url).SetUsername(m.username).SetProtocolVersion(4).
		SetAutoReconnect(false).SetKeepAlive(keepAlive).SetConnectTimeout(dialTimeout).SetWriteTimeout(defaultTimeout))
	if err := await(ctx, client.Connect()); err != nil {
		client.Disconnect(0)
		return nil, s.clean(fmt.Errorf("%s: %w", m.url, err))
	}
	return client, nil
}

func await(ctx context.Context, token paho.Token) error {
	select {
	case <-token.Done():
		return token.Error()
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(defaultTimeout):
		return fmt.Errorf("the broker did not answer within %v", defaultTimeout)
	}
}

func (m broker) Probe(site component.Site) error {
	client, err := m.connect(context.Background(), site, guest())
	if err == nil {
		client.Disconnect(partingMillis)
	}
	return err
}

// publisher publishes one message for each value, on a connection that it keeps between them.
type publisher struct {
	broker
	retain bool
	// idle holds a paho.Client for each place, except while an action is using it.
	idle sync.Map
}

// publication is one message to publish.
type publication struct{ Topic, Payload string }

func buildMQTTOut(b component.Builder) component.Processor {
	from, p := b.From(), &publisher{broker: newBroker(b), retain: component.Optional(b, "retain", false)}
	oneOf(b, "topic")
	topic, payload := text(b, "topic", from), text(b, "payload", from)
	return (&effect[publication]{actor: p, prepare: func(now time.Time, v component.Value) (order publication, err error) {
		if order.Topic, err = topic(now, v); err != nil {
			return order, err
		}
		if !validTopic(order.Topic) || strings.ContainsAny(order.Topic, "+#") {
			return order, fmt.Errorf("cannot publish to %.80q: a topic is not empty, and has no +, # or control character", order.Topic)
		}
		order.Payload, err = payload(now, v)
		return order, err
	}}).declare(b)
}

// validTopic refuses what makes a broker hang up.
func validTopic(topic string) bool {
	return topic != "" && len(topic) <= maxTopicBytes && !strings.ContainsFunc(topic, unicode.IsControl)
}

func (p *publisher) act(ctx context.Context, site component.Site, action component.Action, order publication) (*message, error) {
	kept, _ := p.idle.LoadAndDelete(place(site))
	client, _ := kept.(paho.Client)
	if client == nil || !client.IsConnectionOpen() {
		var err error
		if client, err = p.connect(ctx, site, guest()); err != nil {
			return nil, component.NotDone(err)
		}
	}
	if err := action.Lease(); err != nil { // Connecting can outlast it.
		client.Disconnect(0)
		return nil, err
	}
	err := await(ctx, client.Publish(order.Topic, p.qos, p.retain, order.Payload))
	if err == nil {
		hangUp(p.idle.Swap(place(site), client))
		return nil, nil
	}
	client.Disconnect(0)
	if errors.Is(err, paho.ErrNotConnected) {
		return nil, component.NotDone(err)
	}
	return nil, fmt.Errorf("%s: %w", p.url, err)
}

func (p *publisher) Release(site component.Site) { hangUp(p.idle.LoadAndDelete(place(site))) }

func hangUp(client any, found bool) {
	if found {
		client.(paho.Client).Disconnect(partingMillis)
	}
}
