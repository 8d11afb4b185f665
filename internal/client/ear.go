package client

import (
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

const (
	minSilence = 200 * time.Millisecond
	maxSilence = 2 * time.Second
	// A host that has lately taken slowGap to answer is allowed another beat.
	slowGap = protocol.BeatInterval / 2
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

// limit is the silence that counts as loss while an answer is awaited.
func (g *gaps) limit(now time.Time) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	longest := g.faded(now)
	if longest < slowGap {
		return minSilence
	}
	return min(max(longest*3/2, minSilence+protocol.BeatInterval), maxSilence)
}

func (g *gaps) observe(now time.Time, gap time.Duration) {
	if gap < slowGap || gap > maxSilence {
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

	mu sync.Mutex
	// pledge is the longest silence that the host has promised, and askedAt is since when an answer
	// has been awaited, or zero.
	pledge  time.Duration
	askedAt time.Time
	// began is when the present Read did, until its second look.
	began time.Time
}

// expect notes the host's pledge, and whether it owes an answer.
func (e *ear) expect(pledge time.Duration, answer bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.pledge = pledge
	switch {
	case !answer:
		e.askedAt = time.Time{}
	case e.askedAt.IsZero():
		e.askedAt = time.Now()
		if !e.began.IsZero() {
			_ = e.conn.SetReadDeadline(e.deadline()) // the Read reports a broken connection
		}
	}
}

// due is the time after which the host is late. It needs e.mu, as does deadline.
func (e *ear) due() time.Time {
	pledged := e.began.Add(e.pledge)
	switch {
	case e.askedAt.IsZero() || e.askedAt.After(pledged):
		return pledged
	case e.askedAt.After(e.began):
		return e.askedAt
	}
	return e.began
}

func (e *ear) deadline() time.Time { return e.due().Add(e.gaps.limit(e.began) - secondLook) }

func (e *ear) Read(p []byte) (int, error) {
	if e.accuse == nil {
		return e.conn.Read(p)
	}
	n, due, err := e.firstLook(p)
	for n == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		looked := time.Now()
		n, err = e.listen(p, looked.Add(secondLook))
		if n == 0 && errors.Is(err, os.ErrDeadlineExceeded) && time.Since(looked) < 2*secondLook {
			e.accuse(true)
			n, err = e.listen(p, time.Time{})
			e.accuse(err != nil)
		}
	}
	if n > 0 {
		now := time.Now()
		e.gaps.observe(now, now.Sub(due))
		return n, nil
	}
	return 0, err
}

// firstLook reads until a deadline that a request may bring forward.
func (e *ear) firstLook(p []byte) (n int, due time.Time, err error) {
	e.mu.Lock()
	e.began = time.Now()
	err = e.conn.SetReadDeadline(e.deadline())
	e.mu.Unlock()
	if err == nil {
		n, err = e.conn.Read(p)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	due, e.began = e.due(), time.Time{}
	return n, due, err
}

func (e *ear) listen(p []byte, until time.Time) (int, error) {
	if err := e.conn.SetReadDeadline(until); err != nil {
		return 0, err
	}
	return e.conn.Read(p)
}
