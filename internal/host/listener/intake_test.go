package listener

import (
	"bufio"
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// See journal/bugs/broker-cameras-exhaust-a-board.md.

// board is a small host whose broker takes no message until saved is closed.
type board struct {
	t      *testing.T
	intake *intake
	read   atomic.Int32
	saved  chan struct{}
}

func onBoard(t *testing.T, test func(*board)) {
	synctest.Test(t, func(t *testing.T) { test(&board{t: t, intake: newIntake(256 << 20), saved: make(chan struct{})}) })
}

// send has so many cameras each send a picture, but for its last bytes. It returns the last camera's connection.
func (b *board) send(cameras, size, withheld int) (c *conn) {
	var picture bytes.Buffer
	pk := packets.Packet{FixedHeader: packets.FixedHeader{Type: packets.Publish}, TopicName: "camera", Payload: make([]byte, size)}
	if err := pk.PublishEncode(&picture); err != nil {
		b.t.Fatal(err)
	}
	for range cameras {
		camera, socket := net.Pipe()
		b.t.Cleanup(func() { camera.Close() })
		c = newConn(socket)
		c.version, c.in, c.intake = 4, bufio.NewReader(timely{socket, c}), b.intake
		go camera.Write(picture.Bytes()[:picture.Len()-withheld])                                                                //nolint:errcheck // The count of pictures shows a failure.
		go c.read(b.t.Context(), nil, func(brokerlink.EventKind, uint16, []byte) error { b.read.Add(1); <-b.saved; return nil }) //nolint:errcheck // It ends at EOF.
		synctest.Wait()
	}
	return c
}

func (b *board) expect(want int32) {
	b.t.Helper()
	if synctest.Wait(); b.read.Load() != want {
		b.t.Errorf("%d pictures have been read, want %d", b.read.Load(), want)
	}
}

func TestLargePacketsWaitInTheKernelWhileOthersAreUnsaved(t *testing.T) {
	onBoard(t, func(b *board) {
		b.send(30, 2_000_000, 0)
		time.Sleep(time.Minute)
		b.expect(8)
		close(b.saved)
		b.expect(30)
	})
}

func TestNeitherASmallerPictureNorLastWordsWaitBehindCameras(t *testing.T) {
	onBoard(t, func(b *board) {
		defer close(b.saved)
		last := b.send(10, 2_000_000, 0)
		b.send(1, 100_000, 0)
		b.expect(9)
		last.yield()
		b.expect(10)
	})
}

func TestCamerasThatStallKeepNoOtherOut(t *testing.T) {
	onBoard(t, func(b *board) {
		close(b.saved)
		b.send(8, 2_000_000, 1)
		b.send(1, 2_000_000, 0)
		time.Sleep(stallTime)
		b.expect(1)
	})
}
