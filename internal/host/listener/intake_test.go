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

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-cameras-exhaust-a-board.md
func TestLargePacketsWaitInTheKernelWhileOthersAreUnsaved(t *testing.T) {
	if known.Bug(t, "30 pictures are in memory") {
		return
	}
	var picture bytes.Buffer
	pk := packets.Packet{FixedHeader: packets.FixedHeader{Type: packets.Publish}, TopicName: "camera", Payload: make([]byte, 2_000_000)}
	if err := pk.PublishEncode(&picture); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		const cameras = 30
		var read atomic.Int32
		saved := make(chan struct{})
		for range cameras {
			c := newConn(nil, alwaysAwake)
			c.version, c.in = 4, bufio.NewReader(bytes.NewReader(picture.Bytes()))
			go c.read(t.Context(), nil, func(brokerlink.EventKind, uint16, []byte) error { read.Add(1); <-saved; return nil }) //nolint:errcheck // It ends at EOF.
		}
		synctest.Wait()
		if n := read.Load(); n != 8 {
			t.Errorf("%d pictures are in memory, want 8", n)
		}
		close(saved)
		if synctest.Wait(); read.Load() != cameras {
			t.Errorf("only %d pictures were read in the end", read.Load())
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
