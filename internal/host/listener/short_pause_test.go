package listener

import (
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// expectAgedThroughAPause has packets come while the reader is stopped in its read: one as the pause begins, and the rest as it ends.
func expectAgedThroughAPause(t *testing.T, later int) {
	const pause, size = 300 * time.Millisecond, 64
	c, client := connect(t)
	buffer, sent := c.beforeRead(make([]byte, 4096)), 0
	send := func() {
		_, err := client.Write(make([]byte, size))
		must(t, err)
		for sent += size; nonblock.CorkOf(c.socket).Arrived() < sent; {
			time.Sleep(time.Millisecond)
		}
	}
	send()
	came := nonblock.Uptime()
	time.Sleep(pause)
	for range later {
		send()
	}
	waited := nonblock.Uptime() - came
	n, err := io.ReadAtLeast(c.socket, buffer, sent)
	must(t, err)
	c.afterRead(n, len(buffer))
	if _, age := c.aged(brokerlink.Event{Kind: brokerlink.Publish}).Unaged(); age < waited-lookGap {
		t.Errorf("the first message counts as only %v old, after %v", age, waited)
	}
}

// See journal/bugs/expiry-up-to-a-second-late.md.
func TestAMessageAgesThroughAShortPauseOfItsHost(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux dates a socket's bytes")
	}
	t.Run("alone", func(t *testing.T) { expectAgedThroughAPause(t, 0) })
	t.Run("before another", func(t *testing.T) { expectAgedThroughAPause(t, 1) })
}

func TestAMessageAfterASilenceIsNoOlderThanItsHostsLastTurn(t *testing.T) {
	const silence, size = 300 * time.Millisecond, 64
	for _, messages := range []int{1, 2} {
		c, client := connect(t)
		buffer := c.beforeRead(make([]byte, 4096))
		time.Sleep(silence)
		began := nonblock.Uptime()
		if messages > 1 || runtime.GOOS != "linux" { // The kernel dates a lone one.
			c.arrivals.ranAt = func() time.Duration { return began }
		}
		for range messages {
			_, err := client.Write(make([]byte, size))
			must(t, err)
		}
		n, err := io.ReadAtLeast(c.socket, buffer, messages*size)
		must(t, err)
		if c.afterRead(n, len(buffer)); c.arrivals.from() < began-lookGap {
			t.Errorf("%d messages count from %v before they were sent", messages, began-c.arrivals.from())
		}
	}
}
