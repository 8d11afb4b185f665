package listener

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A message waits in the kernel while its host is paused, or has no room for it. See journal/bugs/broker-outage-keeps-old-command.md.

// lapse is a time for which a connection may not have been read.
type lapse struct {
	// readAt is when its last message was.
	readAt time.Duration
	// longest is the greatest gap between two messages since one was last found to be fresh.
	longest time.Duration
}

// aged gives a message that has just been read its wait in the kernel, which dates only the client's last byte.
// No more than a lapse counts, so a steady client costs no system call, and a flood that is only paced does not grow stale.
func (c *conn) aged(e brokerlink.Event, now time.Duration) brokerlink.Event {
	l := &c.lapse
	if l.longest, l.readAt = max(l.longest, now-cmp.Or(l.readAt, c.came)), now; l.longest < brokerlink.LateAge {
		return e
	}
	gone, silence := nonblock.HungUp(c.socket)
	if silence < brokerlink.LateAge {
		l.longest = 0
	}
	// Messages of equal ages are stored together.
	return e.Aged(min(silence, l.longest).Truncate(brokerlink.LateAge/4), func(uint64) bool { return gone })
}

func (c *conn) hasHungUp() bool {
	gone, _ := nonblock.HungUp(c.socket)
	return gone
}
