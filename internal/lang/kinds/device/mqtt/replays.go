package mqtt

import (
	"errors"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// This file brings an input the messages that its broker has retained, which are called replays here. In MQTT 5
// a guest fetches them, so that the session has only new messages. In 3.1.1 they come mixed with those.

const (
	// fetchBytes bounds the replays that wait in memory.
	fetchBytes = 4 << 20
	// safeBytes is less than any connection holds, so that a broker drops no packet of so little.
	safeBytes = 8 << 10
	// fetchSession is how long a broker keeps what a guest has yet to read.
	fetchSession = 10 * time.Second
)

// replays is what a connection knows of its topics until their replays have come.
type replays struct {
	// spoken has the topics that have had a message which is newer than their replay, and whether any was retained.
	spoken map[string]bool
	// replayed has a fingerprint of each topic's replay.
	replayed map[string]int64
	// earlier are the filters for which the broker may still hold replays of earlier runs, until its queue has emptied.
	earlier []string
	// ignored is the session's Ignored, as the connection found it.
	ignored []string
	// interrupted is set if an earlier connection ended among its replays, and resent once this one has had a duplicate.
	interrupted, resent bool
}

// sortRetained settles what the retain flag of a message on the session means, and reports whether the message is wanted.
func (c *connection) sortRetained(m *device.Message) bool {
	topic := *m.Topic
	if c.flagged {
		if c.spoken != nil && (c.emptied || !matches(c.queued, topic)) {
			c.spoken[topic] = c.spoken[topic] || *m.Retained
		}
		return true
	}
	c.resent = c.resent || *m.Duplicate
	switch {
	case !*m.Retained:
	case c.client.Old && !c.numbered && !matches(c.asked, topic) && (!c.interrupted || !c.resent):
		m.Retained = new(false) // No replay is due. Some brokers leave the flag on what they queue.
	case m.Packet == nil && !c.emptied:
		return false // It may have overtaken the queue, and is asked for again afterwards.
	default:
		return c.isFirstReplay(*m)
	}
	if matches(c.earlier, topic) { // The replay before it may be an earlier run's, so an equal one after it may be a change back.
		delete(c.replayed, topic)
	}
	return true
}

// isFirstReplay reports whether a replay has not come before in this run, as it may for each subscription that matches it.
// One that is left from an earlier run is older than the queue, so a new one is no copy of it.
func (c *connection) isFirstReplay(m device.Message) bool {
	before, print := c.replayed[*m.Topic], fingerprint(strconv.FormatBool(c.isLeftover(m)), m)
	c.replayed[*m.Topic] = print
	return before != print
}

// isLeftover reports whether a replay is taken for an earlier run's. Where an added filter overlaps an earlier one,
// a replay among the queue may be of either run. It must hide nothing from a Processor that weighs each replay,
// and must not make the next count twice at one that takes them all.
func (c *connection) isLeftover(m device.Message) bool {
	return !matches(c.asked, *m.Topic) || matches(c.earlier, *m.Topic) && (device.OrZero(m.Duplicate) || c.weighsReplays())
}

// wasIgnored reports whether a replay is judged by the setting from before an edit, which kept no notes of its topic.
func (c *connection) wasIgnored(m device.Message) bool {
	return c.weighsReplays() && matches(c.ignored, *m.Topic)
}

// stopIgnoring follows a whole replay, from which the Processor knows what is retained.
func (c *connection) stopIgnoring() error {
	if c.retained == "ignore" || c.session.Ignored == nil {
		return nil
	}
	if err := c.save(device.Notice(caughtUp)); err != nil {
		return err
	}
	c.session.Ignored = nil
	return c.remember(c.subscribed)
}

// fetch is one reading of a broker's retained messages.
type fetch struct {
	session *connection

	mu      sync.Mutex
	waiting []device.Message
	// bytes is the size of those, and total that of all so far.
	bytes, total int
	err          error
	gauge        gauge
}

// fetchRetained offers the replays of a session with live subscriptions, unless this run has done so.
func (c *connection) fetchRetained() error {
	if !c.hasReplayed && c.retained != "ignore" {
		if err := (&fetch{session: c}).run(c.filters); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hasReplayed, c.spoken = true, nil
	return nil
}

func (f *fetch) run(filters []string) error {
	c, options := f.session, guest()
	options.Receive, options.MaxPayload = f.receive, device.MaxPayload
	var how mqttclient.Subscription
	if c.numbered { // With QoS 1 and a session, Mosquitto sends the packets that it drops on the next connection.
		how.QoS, options.Window, options.Session, options.Lossy = 1, math.MaxUint16, fetchSession, true
	}
	for before := 0; ; filters = nil {
		client, err := c.connect(c.ctx, c.site, options)
		if err != nil {
			return err
		}
		total, err := f.read(client, how, filters)
		if err != nil || !c.numbered || total-before < safeBytes {
			return err
		}
		before = total
	}
}

// read offers what one connection brings, and returns the size of all replays so far.
func (f *fetch) read(client *mqttclient.Client, how mqttclient.Subscription, filters []string) (total int, err error) {
	c := f.session
	defer client.Drain()
	defer client.Close()
	if err = client.Subscribe(c.ctx, how, filters...); err == nil && c.numbered {
		err = client.Unsubscribe(c.ctx, filters...)
	}
	// Mosquitto sends them all before its next answer. Other brokers may take their time.
	for before := -1; err == nil; c.pause(lull) {
		if err = client.Ping(c.ctx); err != nil {
			break
		}
		if total, err = f.flush(); err != nil || c.numbered || total == before {
			return total, err
		}
		before = total
	}
	if errors.Is(err, mqttclient.ErrDropped) {
		return f.flush()
	}
	return total, err
}

func (f *fetch) receive(received *mqttclient.Message, ack func()) {
	if ack(); !received.Retain {
		return
	}
	m := device.NewMessage(received.Payload)
	m.Topic, m.Retained = &received.Topic, new(true)
	size := len(received.Topic) + len(received.Payload)
	f.mu.Lock()
	if received.QoS == 0 { // The broker sends the others again if it drops them.
		f.session.watchForBursts(&f.gauge, received)
	}
	f.waiting, f.bytes, f.total = append(f.waiting, m), f.bytes+size, f.total+size
	full := f.bytes > fetchBytes
	f.mu.Unlock()
	if full {
		_, _ = f.flush() // the next one returns the same error
	}
}

// flush offers the replays that wait. A message that was retained just now comes on the session too, so that goes first.
func (f *fetch) flush() (total int, err error) {
	c := f.session
	f.mu.Lock()
	defer f.mu.Unlock()
	if waiting := f.waiting; len(waiting) > 0 && f.err == nil {
		f.err = c.drain(func() {
			for _, m := range waiting {
				c.offerFetched(m)
			}
		})
	}
	f.waiting, f.bytes = nil, 0
	return f.total, f.err
}

func (c *connection) offerFetched(m device.Message) {
	c.mu.Lock()
	replaced, overtaken := c.spoken[*m.Topic]
	wanted := !replaced && c.isFirstReplay(m)
	c.mu.Unlock()
	if overtaken {
		m = aside(overtakenMessage, m)
	} else if c.wasIgnored(m) {
		m = aside(ignoredMessage, m)
	}
	if wanted {
		c.offer(c.reader.Stamped(m), nil)
	}
}
