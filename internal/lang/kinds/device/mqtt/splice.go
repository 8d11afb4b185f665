package mqtt

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// MQTT has no request that swaps two filters. But Mosquitto serves a request all at once, and in MQTT 5 sends a copy for
// each subscription, one right after the other and each with its identifier. So a filter is replaced without a gap in three
// requests: both are marked as paired, the new one is marked as kept, and the old one is ended.
// See journal/bugs/overlapping-edit-misses-messages.md.

// splicedSince is the first language whose edits are made so.
const splicedSince = 7

// These are the identifiers.
const pairedMark, keptMark = 1, 2

// splicing tells the copies of a message from equal messages, while two filters bring them.
type splicing struct {
	// filters are the old and the new. It is nil unless this connection makes a splice.
	filters []string
	// lanes has one for QoS 0, which may pass the broker's queue, and one for the rest.
	lanes [2]lane
}

// lane has the last message that two filters matched. If open is set, that was a paired copy which has not counted.
type lane struct {
	topic   string
	payload []byte
	open    bool
}

// follow takes a message that two filters match. It reports whether that is the copy which does not count, and whether it equals the last.
// Of two paired copies the second counts, and otherwise the one that is not paired.
func (s *splicing) follow(m *mqttclient.Message) (spare, equal bool) {
	l := &s.lanes[min(m.QoS, 1)]
	equal = l.topic == m.Topic && bytes.Equal(l.payload, m.Payload)
	*l = lane{m.Topic, bytes.Clone(m.Payload), markOf(m) == pairedMark && (!equal || !l.open)}
	return l.open, equal
}

func markOf(m *mqttclient.Message) int {
	if m.Properties == nil {
		return 0
	}
	return device.OrZero(m.Properties.SubscriptionIdentifier)
}

func (s *splicing) isSpare(m *mqttclient.Message) (spare bool) {
	if countMatches(s.filters, m.Topic) > 1 {
		spare, _ = s.follow(m)
	}
	return spare
}

// mayBeCopy judges a message that two of the session's filters may have brought. After a splice that was cut short,
// its other copy may have gone to an earlier connection, and a restart of the broker may have removed the marks.
func (c *connection) mayBeCopy(m *mqttclient.Message) bool {
	if !c.afterSplice {
		return true
	}
	spare, equal := c.splicing.follow(m)
	return spare || markOf(m) == 0 && equal
}

// canSplice reports whether these filters of the session can be replaced without a gap.
func (c *connection) canSplice(replaced []string) bool {
	return len(replaced) > 0 && c.splices && c.numbered && c.client.Resumed && c.session.Options == live &&
		c.session.Doubling == nil && !slices.ContainsFunc(replaced, mqtttopic.Shared)
}

// splice replaces filters by those that overlap them. It first saves that the queue may have copies.
func (c *connection) splice(replaced, added []string) error {
	replacing := replacedBy(replaced, added)
	both := slices.Concat(replaced, replacing)
	c.session.Doubling, c.session.Spliced = both, true
	if err := c.remember(slices.Concat(c.session.Filters, added)); err != nil {
		return err
	}
	// What is no part of it must not wait, nor must a former filter bring a third copy.
	if err := c.swap(c.session.Former, without(c.subscribed, replacing)); err != nil {
		return err
	}
	c.mu.Lock()
	c.splicing.filters, c.asked = both, device.Union(c.asked, replacing)
	c.mu.Unlock()
	how := mqttclient.Subscription{QoS: c.qos, Live: true, Identifier: pairedMark}
	if err := c.client.Subscribe(c.ctx, how, both...); err != nil {
		return err
	}
	how.Identifier = keptMark
	if err := c.client.Subscribe(c.ctx, how, replacing...); err != nil {
		return err
	}
	return c.client.Unsubscribe(c.ctx, replaced...)
}
