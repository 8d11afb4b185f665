package listener

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// A hasty client may have closed its socket while its kernel still has much to send. Any answer would make that kernel
// discard the rest. So nothing is written while its packets keep coming. See journal/bugs/broker-large-hasty-message.md.

const (
	// hushBytes is less than any kernel sends before it waits for an acknowledgement.
	hushBytes = 512
	// A hush ends once the pauses between packets add up to hushPauses, or soon after the first packet that ends past hushLimit.
	hushPauses, hushLimit = 100 * time.Millisecond, 2 * time.Second
)

// hush holds back a connection's answers. Anyone may end it, but only the reader uses the rest.
type hush struct {
	over context.Context
	end  context.CancelFunc
	// until is zero unless the reader has yet to end it.
	until  time.Time
	paused time.Duration
}

// hushIfHasty begins a hush if the client has sent much without an answer.
func (c *conn) hushIfHasty() bool {
	if c.in.Buffered()+nonblock.CorkOf(c.socket).Arrived() < hushBytes {
		return false
	}
	c.hush.until = time.Now().Add(hushLimit)
	return true
}

// betweenPackets sees to the end of a hush, since only here can the client be waiting for an answer.
func (c *conn) betweenPackets() (err error) {
	switch h := &c.hush; {
	case h.until.IsZero():
	case time.Now().After(h.until):
		h.until = time.Time{}
		time.AfterFunc(hushPauses, h.end)
	case c.in.Buffered() == 0:
		began := time.Now()
		defer time.AfterFunc(hushPauses-h.paused, h.end).Stop()
		_, err = c.in.Peek(1)
		h.paused += time.Since(began)
	}
	return err
}
