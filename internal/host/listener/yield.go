package listener

import (
	"errors"
	"os"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"
)

// A connection that is taken over is read until it has been quiet for yieldQuiet, or for yieldLimit in all.
const yieldQuiet, yieldLimit = 5 * time.Millisecond, 2 * time.Second

// yield ends the connection once its last packets are read, which its client's next one waits for. Nothing may be written
// or shut down before then: a client that has closed its end would answer with a reset, and drop what it has yet to send.
func (c *conn) yield() {
	c.yielding.Store(new(time.Now().Add(yieldLimit)))
	_ = c.socket.SetReadDeadline(time.Now())
}

func (c *conn) readLastWords(p []byte, until time.Time) (n int, err error) {
	// The first look can be cut short by yield itself, or by a pause of this host.
	for looks := 0; looks < 2 && time.Now().Before(until); looks++ {
		_ = c.socket.SetReadDeadline(time.Now().Add(yieldQuiet))
		if n, err = c.socket.Read(p); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
	return 0, packets.ErrSessionTakenOver
}
