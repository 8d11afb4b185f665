package mqtt

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// This file is about publications that a broker takes and no device gets. A broker that has been away has
// lost its subscribers, and keeps nothing for them but retained messages. A host may be back before they are.
// Nor does a host know of a restart from before it connected. An output with one topic asks the broker.
// Any other waits only after a known outage, since a topic that nobody reads would hold up the rest.

const (
	// devicesReturn is how long devices are given to subscribe again.
	devicesReturn = time.Minute
	// A value that is older than a host's first contact with the broker by longWait has waited through some outage.
	longWait = 2 * time.Second
	// maxUnread bounds the topics that a host remembers to have no subscriber.
	maxUnread = 1024

	mayLoseEarly  = "it published within a minute of its broker's return, when a device may not yet have subscribed again"
	mayLoseUnread = "its broker had no subscriber for a message, which was not retained"
	mayLoseAtQoS0 = "it publishes at qos = 0, so its broker does not say whether it has denied or dropped a message"
	mayLoseIn311  = "its broker speaks only MQTT 3.1.1, and so does not say whether it has denied a message"
)

// lossReporter is the Site of an effect in a Body.
type lossReporter interface{ MayBeLost(cause string) }

func mayBeLost(site component.Site, cause string) {
	if reporter, ok := site.(lossReporter); ok {
		reporter.MayBeLost(cause)
	}
}

// contact is what one member knows of one broker, from all its connections there.
type contact struct {
	mu sync.Mutex
	// since is when the broker was first reached, or first reached again. It is zero while the broker is away.
	since time.Time
	// wasAway is set once the broker has been found away.
	wasAway bool
	// unread has the topics that had no subscriber at a time when no outage was known.
	unread map[string]bool
}

// contacts outlasts a loaded program, as a host's probes do.
var contacts sync.Map

func (m broker) contact(site component.Site) *contact {
	key := struct {
		place [2]string
		host  string
	}{device.Place(site), m.url.Host}
	known, found := contacts.Load(key)
	if !found {
		known, _ = contacts.LoadOrStore(key, &contact{unread: map[string]bool{}})
	}
	return known.(*contact)
}

func (c *contact) lost() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.since, c.wasAway = time.Time{}, true
}

func (c *contact) made() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.since.IsZero() {
		c.since = time.Now()
	}
}

// age is for how long the broker has been in reach.
func (c *contact) age() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(cmp.Or(c.since, time.Now()))
}

// mayBeEarly reports whether an output with one topic should wait for a subscriber, since its broker may have just started.
// It does so only at Mosquitto. Another broker's own rules may consume a message that it calls unheard, and would get it again.
func (p *publisher) mayBeEarly(ctx context.Context, site component.Site, client *mqttclient.Client) bool {
	vigil := vigilOf(p.account(site))
	if !p.oneTopic || !p.awaitsSubscribers() || !vigil.mosquitto.Load() || min(p.contact(site).age(), vigil.age()) >= devicesReturn {
		return false
	}
	uptime, _ := parseUptime(client.Peek(ctx, uptimeTopic)) // One that is hidden rules nothing out.
	return uptime < devicesReturn
}

// await is the outcome of such a publication. The backlog that gathers behind it is no sign of an outage.
func (c *contact) await(topic string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.wasAway && len(c.unread) < maxUnread {
		c.unread[topic] = true
	}
	return component.Unheeded(fmt.Errorf("its broker may have just started, and nobody has subscribed to %.200q yet", topic))
}

// judge returns the outcome of an unretained publication that the broker has taken. It is unheard if the broker said that nobody subscribes.
func (c *contact) judge(site component.Site, action component.Action, topic string, unheard bool) error {
	back, waited := c.age(), action.Now.Sub(action.Handed)
	c.mu.Lock()
	defer c.mu.Unlock()
	outage := (c.wasAway || waited > back+longWait) && !c.unread[topic]
	switch {
	case !unheard:
		if delete(c.unread, topic); outage && back < devicesReturn {
			mayBeLost(site, mayLoseEarly)
		}
	case outage && back < devicesReturn:
		return component.NotDone(fmt.Errorf("the broker has just come back, and nobody has subscribed to %.200q yet", topic))
	case outage && back-waited < devicesReturn:
		return component.Failed(fmt.Errorf("nobody got the message: the broker has had no subscriber for %.200q since it came back", topic))
	default:
		if mayBeLost(site, mayLoseUnread); len(c.unread) < maxUnread {
			c.unread[topic] = true
		}
	}
	return nil
}
