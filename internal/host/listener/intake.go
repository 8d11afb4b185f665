package listener

import (
	"context"
	"sync"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"
	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/host/loop"
)

// intake bounds the large packets that a whole process has in hand, from their first byte until their hubs take them.
// The others wait in the kernel. See journal/bugs/broker-cameras-exhaust-a-board.md.
var intake = semaphore.NewWeighted(4 * maxPacketBytes)

// A packet loses its share if it takes over intakeTurn to arrive, and none waits for one longer than intakePatience.
// So clients that stall hold up others only for a while.
const intakeTurn, intakePatience = 2 * time.Second, 20 * time.Second

// nextPacket reads one. If it returns a function, that must be called once the packet has been passed on.
func (c *conn) nextPacket(ctx context.Context, task *loop.Task, pk *packets.Packet) (passed func(), _ error) {
	size, err := readHead(c.in, c.version, maxPacketBytes, pk)
	if err != nil {
		return nil, err
	}
	if size > connCredit && awaitIntake(ctx, task, int64(size)) {
		passed = sync.OnceFunc(func() { intake.Release(int64(size)) })
		defer time.AfterFunc(intakeTurn, passed).Stop()
	}
	return passed, readContent(c.in, size, pk)
}

func awaitIntake(ctx context.Context, task *loop.Task, size int64) (has bool) {
	if intake.TryAcquire(size) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, intakePatience)
	defer cancel()
	task.Aside(func() { has = intake.Acquire(ctx, size) == nil })
	return has
}
