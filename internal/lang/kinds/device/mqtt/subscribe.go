package mqtt

import (
	"errors"
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// This file gives a session the input's subscriptions. The bookmark is saved before each step that
// adds something, so whenever a host dies, it covers all that the broker may have.

// subscribe gives the session the input's filters and no others, and returns once its queue has emptied.
func (c *connection) subscribe() error {
	if c.numbered && slices.ContainsFunc(without(c.session.Filters, c.filters), func(dropped string) bool { return matches(c.filters, dropped) }) {
		if err := c.marks.MayHaveMissed(c.ctx, mayMissOverlap); err != nil {
			return err
		}
	}
	if err := c.change(c.filters); err != nil {
		return err
	}
	if c.session.Options == plain {
		if err := c.replay(); err != nil || c.client.Old {
			return err
		}
	}
	if c.session.Options != live {
		return c.turnLive()
	}
	return nil
}

// change makes wanted the session's filters. The new come before the old go, so a topic that both match misses nothing.
func (c *connection) change(wanted []string) error {
	added, dropped := without(wanted, c.session.Filters), without(c.session.Filters, wanted)
	c.mu.Lock()
	c.held = slices.Concat(c.held, without(wanted, c.held))
	c.mu.Unlock()
	first := slices.Concat(added, without(wanted, added))
	if c.session.Options == plain {
		if c.client.Resumed {
			first = added // Renewing the others would bring retained messages ahead of the queue.
		}
		c.session.Replaying = c.session.Replaying || len(first) > 0
	}
	if err := c.remember(slices.Concat(c.session.Filters, added)); err != nil {
		return err
	}
	if err := c.joinGroups(); err != nil {
		return err
	}
	if err := c.client.Unsubscribe(c.ctx, c.session.Former...); err != nil {
		return err
	}
	if err := c.add(first); err != nil {
		return err
	}
	if c.client.Identifies() && slices.ContainsFunc(dropped, func(filter string) bool { return matches(wanted, filter) }) {
		if err := c.separate(); err != nil {
			return err
		}
	}
	if err := c.client.Unsubscribe(c.ctx, dropped...); err != nil {
		return err
	}
	err := c.drain(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.held, c.emptied, c.earlier = wanted, true, nil
	})
	if err != nil {
		return err
	}
	return c.remember(wanted)
}

// add subscribes to filters, or renews them.
func (c *connection) add(filters []string) error {
	c.mu.Lock()
	c.asked = device.Union(c.asked, filters)
	c.mu.Unlock()
	if !c.client.Identifies() {
		return c.client.Subscribe(c.ctx, c.subscription(0), filters...)
	}
	for _, filter := range filters { // A request has only one identifier.
		if err := c.client.Subscribe(c.ctx, c.subscription(subscriptionID(filter)), filter); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) subscription(id int) mqttclient.Subscription {
	return mqttclient.Subscription{QoS: c.qos, ID: id, Live: c.session.Options != plain}
}

// separate ends the present run of copies while both the old and the new filters stand. Otherwise the first
// message that only a new filter brings could pass for a copy of the last that only an old one brought.
func (c *connection) separate() error {
	err := c.drain(func() { c.tell(runsEnded) })
	if errors.Is(err, mqttclient.ErrDropped) { // The queue may never empty until the old filters go.
		c.tell(runsEnded)
	} else if err != nil {
		return err
	}
	return c.save(device.Notice(caughtUp))
}

// replay renews plain subscriptions, which brings their retained messages, and waits for those.
func (c *connection) replay() error {
	if c.client.Resumed {
		c.session.Replaying = true
		if err := c.remember(c.filters); err != nil {
			return err
		}
		if err := c.add(c.filters); err != nil {
			return err
		}
	}
	// The renewal has given the subscriptions identifiers, so the next message could pass for more copies of the last.
	if err := c.drain(func() { c.tell(runsEnded) }); err != nil {
		return err
	}
	if err := c.save(device.Notice(caughtUp)); err != nil {
		return err
	}
	c.session.Replaying, c.hasReplayed = false, true
	return c.remember(c.filters)
}

// standInPrefix starts the name of a group of subscribers that has only one input in it.
const standInPrefix = "$share/stand-in-"

// maxTurns is how often stand-ins are tried.
const maxTurns = 3

// turnLive replaces plain subscriptions by live ones. Mosquitto 2.0 keeps a subscription's options when it
// is renewed, so each must be ended first. Meanwhile a shared subscription stands in for it.
func (c *connection) turnLive() error {
	// A broker may have hung up on the last attempt at a shared subscription.
	covered := c.client.Shares() && c.client.Identifies() && c.session.Turns < maxTurns
	c.session.Turns++
	c.setOptions(turning)
	var standIns []string
	for _, filter := range c.filters {
		if !mqtttopic.Shared(filter) { // A shared one brings no retained messages anyway.
			filter = standInPrefix + c.session.clientID() + "/" + filter
		}
		standIns = append(standIns, filter)
	}
	if covered {
		err := c.change(standIns)
		if _, refused := errors.AsType[mqttclient.Refusal](err); err != nil && !refused {
			return err
		}
		covered = err == nil
	}
	if !covered {
		if err := c.marks.MayHaveMissed(c.ctx, mayMissRenewal); err != nil {
			return err
		}
		for _, filter := range c.filters {
			if err := errors.Join(c.client.Unsubscribe(c.ctx, filter), c.add([]string{filter})); err != nil {
				return err
			}
		}
	}
	if err := c.change(c.filters); err != nil {
		return err
	}
	c.session.Options, c.session.Turns = live, 0
	return c.remember(c.filters)
}
