package listener

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"
	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/host/loop"
)

// intake bounds the large packets that one Body's clients have in this host's memory, from their first byte until
// the hub takes them. The others wait in the kernel. See journal/bugs/broker-cameras-exhaust-a-board.md.
type intake struct {
	// Packets of up to mediumBytes have room of their own, and so do not wait behind the largest.
	medium, large *semaphore.Weighted
}

const (
	mediumBytes = 512 << 10
	// Large packets may take 1/intakeShare of the machine's memory, and medium ones a quarter of that.
	intakeShare = 16
	// A packet no longer counts once stallBytes of it have taken stallTime, so a client that stalls keeps nobody out.
	stallBytes, stallTime = 64 << 10, 2 * time.Second
)

func newIntake(machineBytes int64) *intake {
	room := max(machineBytes/intakeShare, 4*maxPacketBytes)
	return &intake{medium: semaphore.NewWeighted(room / 4), large: semaphore.NewWeighted(room)}
}

// nextPacket reads one. If it returns a function, that must be called once the packet has been passed on.
func (c *conn) nextPacket(ctx context.Context, task *loop.Task, pk *packets.Packet) (passed func(), _ error) {
	if err := c.betweenPackets(); err != nil {
		return nil, err
	}
	size, err := readHead(c.in, c.version, maxPacketBytes, pk)
	if err != nil {
		return nil, err
	}
	if size > connCredit {
		passed = c.awaitRoom(ctx, task, int64(size))
	}
	if passed == nil {
		return nil, readContent(c.in, size, pk)
	}
	stalled := time.AfterFunc(stallTime, passed)
	defer stalled.Stop()
	return passed, readContent(&watched{Reader: c.in, stalled: stalled}, size, pk)
}

// awaitRoom returns what frees the room, or nil if the connection is ending. Its last packets must then be read at once.
func (c *conn) awaitRoom(ctx context.Context, task *loop.Task, size int64) (free func()) {
	room := c.intake.large
	if size <= mediumBytes {
		room = c.intake.medium
	}
	has := room.TryAcquire(size)
	if !has {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.ending, cancel)()
		task.Aside(func() { has = room.Acquire(ctx, size) == nil })
	}
	if !has {
		return nil
	}
	return sync.OnceFunc(func() { room.Release(size) })
}

// watched puts off a timer for as long as bytes come quickly enough.
type watched struct {
	io.Reader
	stalled *time.Timer
	bytes   int
}

func (w *watched) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if w.bytes += n; w.bytes >= stallBytes {
		w.bytes = 0
		w.stalled.Reset(stallTime)
	}
	return n, err
}
