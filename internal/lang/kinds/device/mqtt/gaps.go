package mqtt

import (
	"errors"
	"fmt"
	"maps"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// A gap in Mosquitto's packet numbers has one of two causes. If its queue was full, the messages are lost.
// If the connection was full, it dropped only their packets, and sends them again on the next connection.
// So at a gap the input takes nothing more, and connects again. Only a gap that is still there is a loss.

// gap is the numbers of two packets that came one after the other.
type gap struct{ before, after int }

// numbering follows the packet numbers of one connection.
type numbering struct {
	// last is the latest number.
	last int
	// gaps are those that this connection has seen, and lasting those that the one before it saw.
	gaps, lasting map[gap]bool
	// pastRepeats is set from the first message that no earlier run can have been sent. firstNew is its number, if it was not taken.
	pastRepeats bool
	firstNew    int
}

// follows reports whether a numbered message may be taken. It clears a duplicate flag that only replace has caused.
func (c *connection) follows(m *mqttclient.Message) bool {
	packet := int(m.PacketID)
	if g := (gap{c.last, packet}); c.last != 0 && gapAfter(c.last, packet) > 0 {
		if c.gaps == nil {
			c.gaps = map[gap]bool{}
		}
		if c.gaps[g] = true; !c.lasting[g] && !c.isStalled() {
			close(c.stalled)
		}
	}
	c.last = packet
	if c.isStalled() {
		if c.firstNew == 0 && !m.Duplicate {
			c.firstNew = packet
		}
		return false
	}
	c.pastRepeats = c.pastRepeats || !m.Duplicate || packet == c.firstNew
	m.Duplicate = !c.pastRepeats
	return true
}

func (c *connection) isStalled() bool {
	select {
	case <-c.stalled:
		return true
	default:
		return false
	}
}

// replace returns a new connection, on which the broker sends again all that is not acknowledged.
func (c *connection) replace() (*connection, error) {
	// The old one ends last, because the broker keeps fewer messages for a client that is away.
	defer c.client.Drain()
	defer c.client.Close()
	c.mu.Lock()
	if !c.isStalled() {
		close(c.stalled)
	}
	c.mu.Unlock()
	if err := c.save(device.Notice(caughtUp)); err != nil {
		return nil, err
	}
	// Once this is answered, the broker has every acknowledgement, and every gap in its window has shown.
	err := c.client.Ping(c.ctx)
	if err != nil && !errors.Is(err, mqttclient.ErrDropped) {
		return nil, fmt.Errorf("%s: %w", c.url, err)
	}
	acknowledged := err == nil
	// This also shows that the input is still this host's to run, so that it evicts no successor.
	if err := c.marks.MayHaveMissed(c.ctx, mayMissBehind); err != nil {
		return nil, err
	}
	next := c.newConnection()
	c.mu.Lock()
	next.lasting, next.replayed, next.earlier = maps.Clone(c.gaps), maps.Clone(c.replayed), c.earlier
	next.replaces, next.heard, next.gauge, next.asked = true, c.heard, c.gauge, c.asked
	if acknowledged {
		next.pastRepeats, next.firstNew = c.pastRepeats, c.firstNew
	}
	c.mu.Unlock()
	if err := next.attach(); err != nil {
		return nil, err
	}
	if !next.client.Resumed {
		c.tell(sessionLost)
	}
	return next, nil
}
