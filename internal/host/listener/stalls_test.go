package listener

import (
	"bufio"
	"net"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

func alwaysAwake(time.Duration) time.Duration { return 0 }

func TestALapseCountsStopsButNotWaitsForTheClient(t *testing.T) {
	var away time.Duration
	l := arrivals{unwatched: func(time.Duration) time.Duration { return away }}
	expect := func(when string, want time.Duration) {
		t.Helper()
		if l.stalled() != want {
			t.Fatalf("%s the lapse is %v, want %v", when, l.stalled(), want)
		}
	}
	l.afterWaiting(time.Hour)
	for range 1000 {
		l.afterWork(l.countedAt + time.Second/2)
	}
	expect("after an idle hour and a slow flood", 0)
	l.afterWork(l.countedAt + 3*time.Second)
	expect("after a wait for credit", 3*time.Second)
	away = 5 * time.Second
	l.afterWaiting(l.countedAt + time.Hour)
	l.afterWaiting(l.countedAt + time.Millisecond)
	expect("after a pause and two reads", 8*time.Second)
}

// This is so on macOS, whose kernel dates nothing.
func TestAnUndatedConnectionCountsFromTheStartOfItsHostsPause(t *testing.T) {
	c := newConn(&recorder{}, func(time.Duration) time.Duration { return time.Minute })
	c.in = bufio.NewReader(c.socket)
	c.arrivals.afterWork(nonblock.Uptime())
	if c.came = c.arrival(); c.age() < time.Minute {
		t.Fatalf("it is %v old", c.age())
	}
}

// The unlock may be in the client's own kernel when the host looks, and must not count as having come after that.
func TestNothingBehindAFullWindowIsTakenForNew(t *testing.T) {
	door, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer door.Close()
	client, err := net.Dial("tcp", door.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	socket, err := nonblock.Listener{Listener: door}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	c := newConn(socket, alwaysAwake)
	c.arrivals.between = false
	stall := func(stop time.Duration, bytes int) {
		c.arrivals.countedAt -= stop
		c.lookInStall()
		if _, err := client.Write(make([]byte, bytes)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	stall(time.Minute, 10)
	stall(time.Minute, 2*openBytes)
	stall(time.Minute, 10)
	for _, want := range []struct {
		bytes int
		age   time.Duration
	}{{10, 2 * time.Minute}, {2 * openBytes, time.Minute}, {10, time.Minute}} {
		n, err := timely{socket, c}.Read(make([]byte, 4*openBytes))
		if err != nil || n != want.bytes || c.arrivals.stalled().Truncate(time.Minute) != want.age {
			t.Fatalf("read %d bytes that are %v old (%v), want %+v", n, c.arrivals.stalled(), err, want)
		}
	}
}
