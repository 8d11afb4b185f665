package client

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// secondLook follows each silence, in case that was this process's own pause.
const secondLook = 2 * time.Millisecond

// forewarning is how long before a host is accused that its peers are asked to look for it, unless they hear it often anyway.
const forewarning = timing.Margin * 3 / 4

// detector reads a connection and notices when its host falls silent. Only time spent waiting in Read
// counts, so a slow callback accuses nobody. It goes on listening, as the host may speak again
// before a better one is found. A mistake thus costs a few handshakes, and needs no witness.
type detector struct {
	conn net.Conn
	// origin is where the detector's times count from.
	origin time.Time
	// accuse and forewarn are nil until the link is adopted.
	accuse   func(silent bool)
	forewarn func()

	mu       sync.Mutex
	detector liveness.Detector
	// roundTrip is what the hello took.
	roundTrip time.Duration
	// owed is set while the host owes an answer, and waiting while a Read has a deadline to keep up to date.
	owed, waiting bool
	// forewarned is set once the present silence has come so far.
	forewarned bool
}

func newDetector(conn net.Conn) *detector { return &detector{conn: conn, origin: time.Now()} }

func (e *detector) now() time.Duration { return time.Since(e.origin) }

// inherit takes over what the client's last link had learnt, since the trouble may be at this end.
func (e *detector) inherit(last *detector) {
	if last != nil {
		last.mu.Lock()
		defer last.mu.Unlock()
		e.detector = last.detector
	}
}

// expect notes what the host has pledged, and whether it owes an answer.
func (e *detector) expect(pledge, slack time.Duration, answer bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.detector.Pledge, e.detector.Slack, e.detector.Answer = pledge, slack, e.roundTrip+timing.ClientBeat
	e.detector.Keen = pledge == timing.RapidBeat
	if asks := answer && !e.owed; asks && e.waiting {
		e.detector.Ask(e.now())
		_ = e.setDeadline() // the Read reports a broken connection
	}
	e.owed = answer
}

// doubt says that another member has lost the host, which is therefore late unless it has just spoken.
func (e *detector) doubt() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.detector.Pledge = 0; e.waiting {
		_ = e.setDeadline() // as above
	}
}

// setDeadline needs e.mu.
func (e *detector) setDeadline() error {
	deadline := e.detector.Deadline()
	if !e.forewarned && e.detector.Pledge > timing.ClientBeat {
		deadline -= forewarning
	}
	return e.conn.SetReadDeadline(e.origin.Add(deadline))
}

// extend follows a first timeout, and reports whether that was only the forewarning's.
func (e *detector) extend() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.forewarned = true
	return e.now() < e.detector.Deadline() && e.setDeadline() == nil
}

func (e *detector) Read(p []byte) (int, error) {
	if e.accuse == nil {
		return e.conn.Read(p)
	}
	n, err := 0, e.begin()
	if err == nil {
		n, err = e.conn.Read(p)
	}
	if timedOut(n, err) && e.extend() {
		e.forewarn()
		n, err = e.conn.Read(p)
	}
	e.mu.Lock()
	if e.waiting = false; timedOut(n, err) {
		e.detector.Excuse(e.now(), e.now()-e.detector.Deadline())
	}
	e.mu.Unlock()
	if timedOut(n, err) {
		n, err = e.listen(p, time.Now().Add(secondLook))
	}
	if timedOut(n, err) {
		e.accuse(true)
		n, err = e.listen(p, time.Time{})
		e.accuse(err != nil)
	}
	if n == 0 {
		return 0, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.detector.Hear(e.now())
	return n, nil
}

// begin starts a silence, with a deadline that a request may bring forward.
func (e *detector) begin() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.detector.Listen(e.now()); e.owed {
		e.detector.Ask(e.now())
	}
	e.waiting, e.forewarned = true, false
	return e.setDeadline()
}

func timedOut(n int, err error) bool { return n == 0 && errors.Is(err, os.ErrDeadlineExceeded) }

func (e *detector) listen(p []byte, until time.Time) (int, error) {
	if err := e.conn.SetReadDeadline(until); err != nil {
		return 0, err
	}
	return e.conn.Read(p)
}
