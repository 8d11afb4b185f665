package mqtt

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// This file gives a session the input's subscriptions. The bookmark is saved before each step that
// adds something, so whenever a host dies, it covers all that the broker may have.
//
// Outside a splice, no two subscriptions overlap. A broker may send a message once for each that it matches,
// and a copy looks like an equal new message.

// subscribe gives the session the input's filters and no others, and returns once its queue has emptied.
func (c *connection) subscribe() error {
	if err := c.change(); err != nil {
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

// change follows any edit of the filters. One that a new filter overlaps goes first, and the rest go last.
func (c *connection) change() error {
	added, dropped := without(c.subscribed, c.session.Filters), without(c.session.Filters, c.subscribed)
	replaced, replace := c.session.replaced(c.subscribed), c.endFirst
	if c.session.Spliced { // That was cut short.
		replaced = replacedBy(c.subscribed, c.session.Filters)
	} else if c.canSplice(replaced) {
		replace = c.splice
	}
	if err := replace(replaced, added); err != nil {
		return err
	}
	if err := c.client.Unsubscribe(c.ctx, without(dropped, replaced)...); err != nil {
		return err
	}
	err := c.drain(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.emptied, c.earlier, c.doubling, c.splicing = true, nil, nil, splicing{}
	})
	if err != nil {
		return err
	}
	c.session.Former, c.session.Doubling, c.session.Spliced = c.session.Former[max(0, len(c.session.Former)-maxFormer):], nil, false
	return c.remember(c.subscribed)
}

// endFirst ends the replaced filters, if there are any, before it subscribes. That leaves a gap.
func (c *connection) endFirst(replaced, added []string) error {
	if len(replacedBy(c.subscribed, c.session.Filters)) > 0 {
		if err := c.marks.MayHaveMissed(c.ctx, mayMissEdit); err != nil {
			return err
		}
	}
	first := slices.Concat(added, without(c.subscribed, added))
	if c.session.Options == plain {
		if c.client.Resumed {
			first = added // Renewing the others would bring retained messages ahead of the queue.
		}
		c.session.Replaying = c.session.Replaying || len(first) > 0
	}
	if err := c.remember(slices.Concat(without(c.session.Filters, replaced), added)); err != nil {
		return err
	}
	return c.swap(c.session.Former, first)
}

// swap ends some subscriptions, and then subscribes to filters, or renews them.
func (c *connection) swap(ended, filters []string) error {
	how := mqttclient.Subscription{QoS: c.qos, Live: c.session.Options != plain}
	if c.numbered && len(filters) > 0 { // Mosquitto serves requests in order, so no round trip need lie between the two.
		how.Ends = ended
	} else if err := c.client.Unsubscribe(c.ctx, ended...); err != nil {
		return err
	}
	c.mu.Lock()
	c.asked = device.Union(c.asked, filters)
	c.mu.Unlock()
	return c.client.Subscribe(c.ctx, how, filters...)
}

// replay renews plain subscriptions, which brings their retained messages, and waits for those.
func (c *connection) replay() error {
	if c.client.Resumed {
		c.session.Replaying = true
		if err := c.remember(c.subscribed); err != nil {
			return err
		}
		if err := c.swap(nil, c.subscribed); err != nil {
			return err
		}
	}
	if err := c.drain(func() {}); err != nil {
		return err
	}
	if err := c.save(device.Notice(caughtUp)); err != nil {
		return err
	}
	c.session.Replaying, c.hasReplayed = false, true
	return c.remember(c.subscribed)
}

// turnLive replaces plain subscriptions by live ones. Mosquitto 2.0 keeps a subscription's options when it
// is renewed, so each must be ended first.
func (c *connection) turnLive() error {
	if err := c.marks.MayHaveMissed(c.ctx, mayMissRenewal); err != nil {
		return err
	}
	c.setOptions(turning)
	if err := c.remember(c.subscribed); err != nil {
		return err
	}
	if err := c.swap(c.subscribed, c.subscribed); err != nil {
		return err
	}
	c.session.Options = live
	return c.remember(c.subscribed)
}
