package listener

import (
	"runtime/debug"

	"github.com/mochi-mqtt/server/v2/packets"
	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/host/hardware"
)

// A packet is in memory before it can ask for credit, and to stop reading in the middle of one could lose it unreported.
// So one that finds no room is refused. See journal/bugs/broker-cameras-exhaust-a-board.md.

// smallBytes of a packet always have room.
const smallBytes = 16 << 10

var errNoRoom = packets.ErrQuotaExceeded

// newIntake returns the room for one Body's packets that are being read, or that wait for credit.
func newIntake() *semaphore.Weighted {
	return semaphore.NewWeighted(max(min(hardware.Memory(), debug.SetMemoryLimit(-1))/16, 2*maxPacketBytes))
}

// claim is what one connection has of an intake.
type claim struct {
	intake *semaphore.Weighted
	bytes  int64
}

func (c *claim) grow(bytes int) bool {
	if c == nil {
		return true
	}
	has := c.intake.TryAcquire(int64(bytes))
	if has {
		c.bytes += int64(bytes)
	}
	return has
}

func (c *claim) release() {
	if c != nil && c.bytes > 0 {
		c.intake.Release(c.bytes)
		c.bytes = 0
	}
}
