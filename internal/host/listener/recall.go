package listener

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// The kernel resends what was written until the client's link returns, and only a reset takes it back. So a connection
// is reset if a command expires on it. See journal/bugs/decided-delivery-outlives-expiry.md.

var errOverdue = errors.New("a command has expired behind what the client has yet to read")

// recall has the commands that the client's end is not yet known to have.
type recall struct {
	mu       sync.Mutex
	commands []written
	// look runs reviewCommands at lookAt, for as long as there are any. That is 0 once the connection has ended.
	look   *time.Timer
	lookAt time.Duration
	// onAddress is set while the connection must not outlast the Body's address. That too has a close reset it.
	onAddress bool
	// stalled is what hasStalled said before the reset.
	stalled bool
}

// written is one write with commands. The first of them is due by nonblock.Uptime, and the last ends at so many bytes.
type written struct {
	due time.Duration
	end int64
}

// dueOf is when a command with so much time left must have arrived. Bytes on a working link take a moment to be acknowledged.
func dueOf(left time.Duration) time.Duration {
	return nonblock.Uptime() + max(left, brokerlink.LateAge)
}

// writeBy runs a write that has commands, unless they are overdue.
func (c *conn) writeBy(due time.Duration, write func() error) error {
	if !c.watchCommands(due) {
		return errOverdue
	}
	err := write()
	r, end := &c.recall, nonblock.CorkOf(c.socket).Taken()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.commands[len(r.commands)-1].end = end
	return err
}

func (c *conn) watchCommands(due time.Duration) (inTime bool) {
	r, now := &c.recall, nonblock.Uptime()
	r.mu.Lock()
	defer r.mu.Unlock()
	switch r.commands = append(r.commands, written{due, math.MaxInt64}); {
	case due <= now:
		r.stalled = r.stalled || c.sinceFleeting.Load() == 1 // This write has a delivery at QoS 0, which the kernel will never count.
		c.resetLocked()
	case len(r.commands) == 1:
		c.lingerLocked()
		r.lookAt = min(due, now+brokerlink.LateAge)
		r.look = time.AfterFunc(r.lookAt-now, c.reviewCommands)
	case due < r.lookAt:
		r.lookAt = due
		r.look.Reset(due - now)
	}
	return due > now
}

// reviewCommands comes often enough to keep the list short, however long their expiry.
func (c *conn) reviewCommands() {
	r, now := &c.recall, nonblock.Uptime()
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.forgetArrivedLocked(); len(r.commands) == 0 || r.lookAt == 0 {
		return
	}
	r.lookAt = now + brokerlink.LateAge
	for _, w := range r.commands {
		r.lookAt = min(r.lookAt, w.due)
	}
	if r.lookAt <= now {
		c.resetLocked()
	} else {
		r.look.Reset(r.lookAt - now)
	}
}

// endRecall comes before the socket's close, which then discards the rest only if a command is among it.
func (c *conn) endRecall() {
	r := &c.recall
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.look != nil {
		r.look.Stop()
		r.lookAt = 0
		c.forgetArrivedLocked()
	}
}

func (c *conn) forgetArrivedLocked() {
	r, arrived := &c.recall, nonblock.CorkOf(c.socket).Acknowledged()
	if r.commands = slices.DeleteFunc(r.commands, func(w written) bool { return w.end <= arrived }); len(r.commands) == 0 {
		c.lingerLocked()
	}
}

func (c *conn) resetLocked() {
	c.recall.stalled = c.recall.stalled || c.owesFleeting()
	c.lingerLocked()
	go c.socket.Close() // The caller may be the loop.
}

func (c *conn) setOnAddress(on bool) {
	c.recall.mu.Lock()
	defer c.recall.mu.Unlock()
	c.recall.onAddress = on
	c.lingerLocked()
}

// lingerLocked acts ahead of any close, since the process may be killed.
func (c *conn) lingerLocked() {
	seconds := -1
	if c.recall.onAddress || len(c.recall.commands) > 0 {
		seconds = 0
	}
	_ = nonblock.CorkOf(c.socket).SetLinger(seconds) // It may be closed already.
}

// hasStalled reports whether the client's end has yet to acknowledge a delivery at QoS 0.
func (c *conn) hasStalled() bool {
	c.recall.mu.Lock()
	defer c.recall.mu.Unlock()
	return c.recall.stalled || c.owesFleeting()
}

func (c *conn) owesFleeting() bool {
	since := c.sinceFleeting.Load()
	return since > 0 && int64(nonblock.CorkOf(c.socket).Unacknowledged()) >= since
}
