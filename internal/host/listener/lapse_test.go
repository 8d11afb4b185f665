package listener

import (
	"bufio"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

func alwaysAwake(time.Duration) time.Duration { return 0 }

func TestALapseCountsStopsButNotWaitsForTheClient(t *testing.T) {
	var away time.Duration
	l := lapse{unwatched: func(time.Duration) time.Duration { return away }}
	expect := func(when string, want time.Duration) {
		t.Helper()
		if l.span != want {
			t.Fatalf("%s the lapse is %v, want %v", when, l.span, want)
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
	c.lapse.afterWork(nonblock.Uptime())
	if c.came = c.arrival(); c.age() < time.Minute {
		t.Fatalf("it is %v old", c.age())
	}
}
