package device

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt"
)

// clientIDBytes is as long a client identifier as every broker must accept.
const clientIDBytes = 23

// broker is an MQTT server.
type broker struct {
	url                      *url.URL
	username, passwordSecret string
	qos                      byte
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
	return broker{
		url: &url.URL{Scheme: u.Scheme, Host: addressOf(u)}, qos: byte(qos),
		username: component.Optional(b, "username", ""), passwordSecret: component.Optional(b, "password_secret", ""),
	}
}

// guest returns the options of a client that leaves nothing on the broker and evicts nobody.
func guest() mqtt.Options { return mqtt.Options{ID: ("bodyline" + rand.Text())[:clientIDBytes]} }

func (m broker) connect(ctx context.Context, site component.Site, options mqtt.Options) (client *mqtt.Client, err error) {
	s := &secrets{site: site}
	if options.Username = m.username; m.passwordSecret != "" {
		if options.Password, err = s.get(m.passwordSecret); err != nil {
			return nil, err
		}
	}
	options.Dial = func(ctx context.Context) (net.Conn, error) { return reach(ctx, site, m.url) }
	if client, err = mqtt.Connect(ctx, options); err != nil {
		return nil, s.clean(fmt.Errorf("%s: %w", m.url, err))
	}
	return client, nil
}

// visit connects and leaves, which ends any session of that client.
func (m broker) visit(ctx context.Context, site component.Site, options mqtt.Options) error {
	client, err := m.connect(ctx, site, options)
	if err == nil {
		client.Close()
	}
	return err
}

func (m broker) Probe(site component.Site) error { return m.visit(context.Background(), site, guest()) }

// publisher publishes one message for each value, on a connection that it keeps between them.
type publisher struct {
	broker
	retain bool
	// idle holds an *mqtt.Client for each place, except while an action is using it.
	idle sync.Map
}

// publication is one message to publish.
type publication struct{ Topic, Payload string }

func buildMQTTOut(b component.Builder) component.Processor {
	from, p := b.From(), &publisher{broker: newBroker(b), retain: component.Optional(b, "retain", false)}
	oneOf(b, "topic")
	topic, payload := text(b, "topic", from), text(b, "payload", from)
	// The broker itself repeats a retained message, to each device that subscribes, so it must be safe to repeat.
	return (&effect[publication]{actor: p, repeatable: p.retain, prepare: func(now time.Time, v component.Value) (order publication, err error) {
		if order.Topic, err = topic(now, v); err != nil {
			return order, err
		}
		if !mqtt.ValidTopic(order.Topic) {
			return order, fmt.Errorf("cannot publish to %.80q: a topic has 1 to 200 levels, and no +, #, control character or non-character", order.Topic)
		}
		order.Payload, err = payload(now, v)
		return order, err
	}}).declare(b)
}

func (p *publisher) act(ctx context.Context, site component.Site, action component.Action, order publication) (_ *message, err error) {
	kept, _ := p.idle.LoadAndDelete(place(site))
	client, _ := kept.(*mqtt.Client)
	if client == nil || client.Err() != nil {
		if client, err = p.connect(ctx, site, guest()); err != nil {
			return nil, component.NotDone(err)
		}
	}
	if err := action.Lease(); err != nil { // Connecting can outlast it.
		client.Close()
		return nil, err
	}
	err = client.Publish(ctx, mqtt.Message{Topic: order.Topic, Payload: []byte(order.Payload), QoS: p.qos, Retain: p.retain})
	if err == nil {
		hangUp(p.idle.Swap(place(site), client))
		return nil, nil
	}
	client.Close()
	switch err = fmt.Errorf("%s: %w", p.url, err); {
	case errors.Is(err, mqtt.ErrRejected):
		return nil, component.Failed(err)
	case errors.Is(err, mqtt.ErrNotNow):
		return nil, component.NotDone(err)
	}
	return nil, err
}

func (p *publisher) Release(site component.Site) { hangUp(p.idle.LoadAndDelete(place(site))) }

func hangUp(client any, found bool) {
	if found {
		client.(*mqtt.Client).Close()
	}
}
