package relay

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// setUpTimeout bounds a line's handshake, which may queue behind those of every other home.
	setUpTimeout = 15 * time.Second
	// The pause before a line is dialled again doubles from firstPause to maxPause. All of it is drawn at random,
	// so the hosts that a relay has lost at one moment come back spread over it.
	firstPause = 500 * time.Millisecond
	maxPause   = 4 * time.Second
	// maxUnvouched is above what an honest relay sends, and keeps any other from taking the host's descriptors.
	maxUnvouched = 2 * MaxStrangers
)

// Why a relay turns a line away.
var (
	ErrUnadmitted = errors.New("its operator has not admitted this home")
	ErrCrowded    = errors.New("it has no room for another host of this home")
)

// ErrDialling is the Problem of a line whose first attempt is not over.
var ErrDialling = errors.New("no answer yet")

// Line keeps one member reachable through one relay. Its owner sets the exported fields, and then calls Keep.
type Line struct {
	Hello Hello
	// TLS shows the host's key, and trusts only the relay's.
	TLS *tls.Config
	// Dial connects to the relay.
	Dial func(context.Context) (net.Conn, error)
	// Serve takes over a call, on a goroutine of its own.
	Serve func(*Call)
	// Opened, if set, is called each time that calls can come again.
	Opened func()

	mu sync.Mutex
	// conn is nil while the line is down, and problem then says why.
	conn      net.Conn
	problem   error
	unvouched int
	disowns   bool
	// heirNoted, if set, is called with each Heir that the relay sends back.
	heirNoted atomic.Pointer[func(Ticket)]
}

// Problem says why the line is down, or is nil.
func (l *Line) Problem() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil && l.problem == nil {
		return ErrDialling
	}
	return l.problem
}

func (l *Line) note(conn net.Conn, problem error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.problem = conn, problem
	if conn != nil && l.disowns {
		go disown(conn)
	}
}

// Keep holds the line open until ctx ends, and returns when every Serve has.
func (l *Line) Keep(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for pause := firstPause; ctx.Err() == nil; pause = min(2*pause, maxPause) {
		began := time.Now()
		served, err := l.hold(ctx, func(ticket Ticket) { calls.Go(func() { l.answer(ctx, ticket) }) })
		if l.note(nil, err); served && time.Since(began) > maxPause {
			pause = firstPause
		}
		select {
		case <-ctx.Done():
		case <-time.After(rand.N(pause)):
		}
	}
}

// hold is the life of one connection to the relay.
func (l *Line) hold(ctx context.Context, rung func(Ticket)) (served bool, _ error) {
	raw, err := l.Dial(ctx)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { raw.Close() })
	_ = raw.SetDeadline(time.Now().Add(setUpTimeout))
	conn := tls.Client(raw, l.TLS)
	if err := binary.Write(conn, binary.BigEndian, l.Hello); err != nil {
		return false, err
	}
	for {
		signal, err := ReadSignal(conn)
		if err != nil {
			return served, fmt.Errorf("the line broke: %w", err)
		}
		_ = raw.SetDeadline(time.Now().Add(LineSilence))
		switch {
		case signal.Kind == Unadmitted:
			return served, ErrUnadmitted
		case signal.Kind == Crowded:
			return served, ErrCrowded
		case signal.Kind == Welcome && !served:
			served = true
			l.note(conn, nil)
			go ping(ctx, conn)
			if l.Opened != nil {
				l.Opened()
			}
		case signal.Kind == Ring && l.seat():
			rung(signal.Ticket)
		case signal.Kind == Heir && l.heirNoted.Load() != nil:
			(*l.heirNoted.Load())(signal.Ticket)
		}
	}
}

func ping(ctx context.Context, conn net.Conn) {
	for pause := rand.N(PingEvery); ; pause = PingEvery {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
			_ = Signal{Kind: Ping}.Write(conn) // The reader sees a failure.
		}
	}
}

func (l *Line) seat() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unvouched >= maxUnvouched {
		return false
	}
	l.unvouched++
	return true
}

func (l *Line) unseat() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unvouched--
}

func (l *Line) answer(ctx context.Context, ticket Ticket) {
	conn, err := l.Dial(ctx)
	if err != nil {
		l.unseat()
		return
	}
	_ = Signal{Answer, ticket}.Write(conn) // The handshake sees a failure.
	l.Serve(&Call{Conn: conn, line: l, ticket: ticket})
}

// Call is a caller's connection, from its first byte. Whoever closes it calls End.
type Call struct {
	Conn    net.Conn
	line    *Line
	ticket  Ticket
	settled sync.Once
}

// Vouch tells the relay that the caller has a credential. Until then the call is a stranger's, which is slow, short and easily displaced.
func (c *Call) Vouch() {
	c.settled.Do(func() {
		c.line.unseat()
		c.line.mu.Lock()
		conn := c.line.conn
		c.line.mu.Unlock()
		if conn != nil { // Otherwise the relay soon ends the call, and the caller makes another.
			_ = Signal{Vouch, c.ticket}.Write(conn)
		}
	})
}

// End gives up the call's place.
func (c *Call) End() { c.settled.Do(c.line.unseat) }
