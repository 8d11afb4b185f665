package client

import (
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"time"
)

const (
	minSilence = 300 * time.Millisecond
	maxSilence = 2 * time.Second
	// secondLook is the end of each silence. If it takes much longer than it should, this process
	// was paused or starved, and the silence may be its own.
	secondLook  = 30 * time.Millisecond
	gapHalfLife = 10 * time.Second
)

// gaps remembers the longest recent wait for a host that did then speak.
type gaps struct {
	mu      sync.Mutex
	longest time.Duration
	at      time.Time
}

// limit is the silence that counts as loss.
func (g *gaps) limit(now time.Time) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return min(max(g.faded(now)*3/2, minSilence), maxSilence)
}

func (g *gaps) observe(now time.Time, gap time.Duration) {
	if gap*3/2 <= minSilence || gap > maxSilence {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.longest, g.at = max(g.faded(now), gap), now
}

func (g *gaps) faded(now time.Time) time.Duration {
	if g.longest == 0 {
		return 0
	}
	return time.Duration(float64(g.longest) * math.Exp2(-float64(now.Sub(g.at))/float64(gapHalfLife)))
}

// ear reads a connection and notices when its host falls silent. Only time spent waiting in Read
// counts, so a slow callback accuses nobody. It goes on listening, as the host may speak again
// before a better one is found.
type ear struct {
	conn net.Conn
	gaps *gaps
	// accuse is nil until the link is adopted.
	accuse func(silent bool)
}

func (e *ear) Read(p []byte) (int, error) {
	if e.accuse == nil {
		return e.conn.Read(p)
	}
	began := time.Now()
	n, quiet, err := e.listen(p, began.Add(e.gaps.limit(began)-secondLook))
	for quiet {
		looked := time.Now()
		n, quiet, err = e.listen(p, looked.Add(secondLook))
		if quiet && time.Since(looked) < 2*secondLook {
			e.accuse(true)
			n, quiet, err = e.listen(p, time.Time{})
			e.accuse(err != nil)
		}
	}
	now := time.Now()
	if err == nil {
		e.gaps.observe(now, now.Sub(began))
	}
	return n, err
}

func (e *ear) listen(p []byte, until time.Time) (n int, quiet bool, err error) {
	if err := e.conn.SetReadDeadline(until); err != nil {
		return 0, false, err
	}
	n, err = e.conn.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return n, n == 0, nil
	}
	return n, false, err
}
