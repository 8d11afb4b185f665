package mqtt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// A connection is dead once its path has been cut for deadCut, however long its message might take.
const deadCut = 10 * time.Second

// publisher publishes one message for each value.
type publisher struct {
	broker
	payload device.Content
	retain  bool
	// oneTopic is set if every message has the same topic, so that none waits behind another topic's.
	oneTopic bool
	// unconfirmed allows a broker that cannot say whether it took a message.
	unconfirmed bool
	// unread has the connections that await flush, even if they have ended.
	unread pool
	// suspects has a *suspects for each site.
	suspects sync.Map
}

// publication is one message to publish.
type publication struct {
	Topic, Payload string
	provenance
}

type provenance = device.Provenance

func BuildOut(b component.Builder) component.Processor {
	if !b.Has("broker") {
		return buildOwnOut(b)
	}
	from, p := b.From(), &publisher{broker: newBroker(b), retain: component.Optional(b, "retain", false)}
	p.unconfirmed = component.Optional(b, "unconfirmed", false) || p.qos == 0
	device.OneOf(b, "topic")
	recipe := device.RecipeOf(b)
	topic := device.Text(b, "topic", from)
	p.oneTopic = isConstant(b, "topic")
	p.payload = device.ContentOf(b, device.ValueOr(b, "payload", from))
	prepare := func(at device.Moment, v component.Value) (order publication, err error) {
		if order.Topic, err = renderTopic(topic, at, v); err != nil {
			return order, err
		}
		order.Payload, err = p.payload.Render(at, v)
		return order, err
	}
	// The broker itself repeats a retained message, to each device that subscribes, so it must be safe to repeat.
	return (&device.Effect[publication]{
		Actor: p, Prepare: prepare, Repeatable: p.retain, AtOnce: device.Parallel(b),
		From: from, Frame: p.payload.Frame(recipe, p.url.String(), fmt.Sprint(p.retain)), Recipe: recipe,
		Borrows: device.FrameOf(fmt.Sprint(p.retain, p.qos)),
	}).Declare(b)
}

// isConstant reports whether an attribute gives the same for every value.
func isConstant(b component.Builder, attribute string) bool {
	fields, _ := b.Reads(attribute, "value")
	times, _ := b.Reads(attribute, "now")
	return len(fields)+len(times) == 0 && !b.(device.Variables).NamesVariable(attribute)
}

func renderTopic(render device.Renderer, at device.Moment, v component.Value) (string, error) {
	topic, err := render(at, v)
	if err == nil && !mqtttopic.ValidTopic(topic) {
		return "", fmt.Errorf("cannot publish to %.80q: a topic has 1 to 200 levels, and no +, #, control character or non-character", topic)
	}
	return topic, err
}

// dial connects, and refuses a broker on which a denied publish would count as done.
func (p *publisher) dial(ctx context.Context, site component.Site) (*mqttclient.Client, error) {
	client, err := p.connect(ctx, site, guest())
	if err == nil && client.Old && !p.unconfirmed {
		client.Close()
		return nil, fmt.Errorf("%s speaks only MQTT 3.1.1, in which a denied publish looks done; upgrade it, or set unconfirmed = true", p.url)
	}
	return client, err
}

func (p *publisher) Probe(site component.Site) error {
	ctx, vigil := context.Background(), vigilOf(p.account(site))
	// The broker has just answered. If it gives a login one connection, another would look like a further restart.
	if vigil.unheard.Swap(false) {
		return nil
	}
	client, err := p.dial(ctx, site)
	if err != nil {
		return err
	}
	defer client.Close()
	if p.awaitsSubscribers() && !client.Old {
		vigil.mosquitto.Store(isMosquitto(ctx, client))
	}
	return nil
}

func (p *publisher) Perform(ctx context.Context, site component.Site, action component.Action, order publication) (_ *device.Message, err error) {
	if order.Payload, err = p.payload.Unwrap(order.Payload); err != nil {
		return nil, err
	}
	account := p.account(site)
	client := p.unread.take(account)
	unread := client != nil
	if !unread {
		vigilOf(account).inTurn(ctx, func() {}) // The tenure's first connection may be on its way.
		if client, err = p.connection(ctx, site, account); err != nil {
			return nil, component.NotDone(err)
		}
	}
	suspects := p.suspectsAt(site)
	alone, unheard := suspects.begin(action.Seq) && !unread, false
	if alone {
		if err := client.Ping(ctx); err != nil { // which has ended the connection
			return nil, component.NotDone(fmt.Errorf("%s: %w", p.url, client.Err()))
		}
	}
	if err = action.Lease(); err == nil { // Connecting can outlast it.
		err = p.request(client, action.Lease, func() error {
			err := client.Publish(ctx, mqttclient.Message{Topic: order.Topic, Payload: []byte(order.Payload), QoS: p.qos, Retain: p.retain})
			if unheard = errors.Is(err, mqttclient.ErrUnheard); unheard {
				return nil
			}
			if err == nil && alone && p.qos == 0 {
				return client.Ping(ctx)
			}
			return err
		})
	}
	if alone {
		err = suspects.judge(action.Seq, err)
	} else if client.Err() != nil {
		suspects.suspectAll()
		if !errors.Is(err, component.ErrFailed) {
			p.contact(site).lost()
		}
	}
	early := unheard && p.mayBeEarly(ctx, site, client)
	switch {
	case unread || err == nil && p.qos == 0 && !alone:
		p.unread.put(account, client)
	case err == nil:
		idle.put(account, client)
	case client.Err() == nil:
		client.Close()
		p.keepInTouch(ctx, site)
	default:
		client.Close()
	}
	if err != nil {
		return nil, err
	}
	if early {
		err = p.contact(site).await(order.Topic)
	} else {
		err = p.taken(site, action, order.Topic, client.Old, unheard)
	}
	if errors.Is(err, component.ErrNotDone) {
		vigilOf(account).unheard.Store(true)
	}
	return nil, err
}

// connection returns one that has been kept, or else a new one.
func (p *publisher) connection(ctx context.Context, site component.Site, account account) (*mqttclient.Client, error) {
	contact := p.contact(site)
	for client := idle.take(account); client != nil; client = idle.take(account) {
		if client.Err() == nil {
			contact.made()
			return client, nil
		}
		contact.lost()
	}
	return p.dial(ctx, site)
}

func (p *publisher) suspectsAt(site component.Site) *suspects {
	known, found := p.suspects.Load(device.Place(site))
	if !found {
		known, _ = p.suspects.LoadOrStore(device.Place(site), &suspects{hangUps: map[uint64]int{}})
	}
	return known.(*suspects)
}

// taken returns the outcome of a publication to which the broker has not objected.
func (p *publisher) taken(site component.Site, action component.Action, topic string, old, unheard bool) error {
	if p.qos == 0 {
		mayBeLost(site, mayLoseAtQoS0)
	} else if old {
		mayBeLost(site, mayLoseIn311)
	}
	if p.retain {
		return nil
	}
	return p.contact(site).judge(site, action, topic, unheard)
}

// Flush waits until the broker has read what was published at QoS 0, so that no successor overtakes it.
func (p *publisher) Flush(ctx context.Context, site component.Site, lease func() error) error {
	account, failures := p.account(site), make(chan error)
	count := 0
	for ; ; count++ {
		client := p.unread.take(account)
		if client == nil {
			break
		}
		go func() {
			err := p.request(client, lease, func() error { return client.Ping(ctx) })
			if err == nil { // or else the connection has ended
				idle.put(account, client)
			}
			failures <- err
		}()
	}
	var err error
	for range count {
		err = cmp.Or(err, <-failures)
	}
	if err != nil {
		p.suspectsAt(site).suspectAll()
	}
	return err
}

// request runs ask, and says in its error what became of the action.
func (p *publisher) request(client *mqttclient.Client, lease, ask func() error) error {
	answered := device.Recall(client.Conn(), lease, deadCut)
	err := ask()
	if client.Err() == nil {
		answered()
	}
	if err == nil {
		return nil
	}
	switch err = fmt.Errorf("%s: %w", p.url, err); {
	case errors.Is(err, mqttclient.ErrRejected):
		return component.Failed(err)
	case errors.Is(err, mqttclient.ErrNotNow):
		return component.NotDone(err)
	}
	return err
}

// account is one Body's login at one broker, from one host.
type account struct {
	place                         [2]string
	url, username, passwordSecret string
	trust                         device.Trust
	unconfirmed                   bool
	// output is set at QoS 0, where a broker may not have passed on what it has read, and keeps order only within a connection.
	output string
}

func (p *publisher) account(site component.Site) account {
	a := account{place: device.Place(site), url: p.url.String(), username: p.username, passwordSecret: p.passwordSecret, trust: p.trust, unconfirmed: p.unconfirmed}
	if p.qos == 0 {
		a.output = site.Component()
	}
	return a
}

// pool holds connections between actions. The outputs of an account share them, and so have only
// as many as have published at once.
type pool struct {
	mu      sync.Mutex
	clients map[account][]*mqttclient.Client
}

var idle pool

func (p *pool) put(a account, client *mqttclient.Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.clients == nil {
		p.clients = map[account][]*mqttclient.Client{}
	}
	p.clients[a] = append(p.clients[a], client)
}

// take returns a connection, which may have ended, or nil.
func (p *pool) take(a account) *mqttclient.Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := p.clients[a]
	if len(kept) == 0 {
		return nil
	}
	if p.clients[a] = kept[:len(kept)-1]; len(kept) == 1 {
		delete(p.clients, a)
	}
	return kept[len(kept)-1]
}
