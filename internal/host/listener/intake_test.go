package listener

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"weak"

	"github.com/mochi-mqtt/server/v2/packets"
	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// journal/bugs/broker-cameras-exhaust-a-board.md
func TestLargePacketsAreRefusedWhileOthersTakeTheirRoom(t *testing.T) {
	var picture bytes.Buffer
	pk := packets.Packet{FixedHeader: packets.FixedHeader{Type: packets.Publish}, TopicName: "camera", Payload: make([]byte, 2_000_000)}
	if err := pk.PublishEncode(&picture); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var read, refused atomic.Int32
		saved, intake := make(chan struct{}), semaphore.NewWeighted(16<<20)
		publish := func(packet []byte) {
			c := newConn(nil, alwaysAwake)
			c.version, c.in, c.room = 4, bufio.NewReader(bytes.NewReader(packet)), &claim{intake: intake}
			go func() {
				_, err := c.read(t.Context(), nil, func(brokerlink.EventKind, uint16, []byte) error { read.Add(1); <-saved; return nil })
				if faultIn(err) != "" {
					refused.Add(1)
				}
			}()
			synctest.Wait()
		}
		for range 30 {
			publish(picture.Bytes())
		}
		if read.Load() != 8 || refused.Load() != 22 {
			t.Errorf("%d pictures are in memory and %d reported, want 8 and 22", read.Load(), refused.Load())
		}
		publish([]byte("\x30\x05\x00\x01xon"))
		if read.Load() != 9 {
			t.Error("a small message found no room")
		}
		close(saved)
		synctest.Wait()
		if !intake.TryAcquire(16 << 20) {
			t.Error("some room was not given back")
		}
	})
}

func TestAMessageThatWaitsForCreditIsInMemoryOnce(t *testing.T) {
	c := newConn(nil, alwaysAwake)
	pk := packets.Packet{FixedHeader: packets.FixedHeader{Type: packets.Publish}, TopicName: "camera", Payload: make([]byte, 2_000_000)}
	read := weak.Make(&pk.Payload[0])
	err := c.take(&pk, func(brokerlink.EventKind, uint16, []byte) error {
		if runtime.GC(); read.Value() != nil {
			t.Error("the packet is kept beside its event")
		}
		return io.EOF
	})
	if runtime.KeepAlive(&pk); !errors.Is(err, io.EOF) {
		t.Fatalf("it was not sent: %v", err)
	}
}
