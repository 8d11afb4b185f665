package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

const (
	// standbyDelay spares a short command the second connection, and a recovery its handshake.
	standbyDelay = 250 * time.Millisecond
	// maxStandbyPause bounds the wait between members that cannot be dialled.
	maxStandbyPause = time.Minute
	// standbyLead is how long the standby has to answer before every member is dialled too.
	standbyLead = 10 * time.Millisecond
)

// standby is an idle connection to a second member. A move to it takes one round trip and no
// handshake. It also tells an idle reader, which cannot probe its host, that a plan has left that out.
type standby struct {
	link *link
	// host is link.hello.Host, which can be read while the link is.
	host string
	// asked is set once the next hello is an answer. over is closed when nobody reads the link any more.
	asked atomic.Bool
	over  chan struct{}
	err   error
	// warned is set from a forewarning until the next hello, so that no write can find the connection full. Client.mu guards it.
	warned bool
}

// keepStandby sees to it that there is one while the client has a healthy link.
func (c *Client) keepStandby() {
	for tries, pause := 0, standbyDelay; c.ctx.Err() == nil; {
		select {
		case <-time.After(standbyDelay):
		case <-c.ctx.Done():
		}
		var retry <-chan time.Time
		if candidates := c.standbyTargets(); len(candidates) > 0 {
			if c.holdStandby(candidates[tries%len(candidates)]) {
				tries, pause = 0, standbyDelay
				continue
			}
			if tries++; tries%len(candidates) != 0 {
				continue
			}
			retry, pause = time.After(pause), min(2*pause, maxStandbyPause)
		}
		select {
		case <-retry:
		case <-c.greeted:
		case <-c.ctx.Done():
		}
	}
}

// standbyTargets lists the members that would do, the leader first.
func (c *Client) standbyTargets() []target {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link
	if !l.healthy() {
		return nil
	}
	others := slices.DeleteFunc(c.targets(), func(t target) bool { return t.addr == "" || !l.mayStandBy(t.name) })
	if l.target.relayed() { // The addresses that are out of reach from here would each take a dialTimeout.
		others = slices.DeleteFunc(others, func(t target) bool { return !t.relayed() })
	}
	if at := slices.IndexFunc(others, func(t target) bool { return t.name == l.hello.Leader }); at > 0 {
		others[0], others[at] = others[at], others[0]
	}
	return others
}

func (l *link) mayStandBy(host string) bool {
	return host != l.hello.Host && slices.Contains(l.hello.Planned, host)
}

// holdStandby returns when the standby has been used or has ended, and false if it never was one.
func (c *Client) holdStandby(t target) bool {
	dialling, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	l, err := c.connect(dialling, t)
	if err != nil {
		return false
	}
	s := &standby{link: l, host: l.hello.Host, over: make(chan struct{})}
	defer close(s.over)
	defer context.AfterFunc(c.ctx, func() { l.Close() })()
	c.mu.Lock()
	c.standby = s
	c.reviewStandby()
	c.mu.Unlock()
	for s.err == nil {
		before := l.hello.Planned
		if s.err = l.nextHello(); s.err == nil && s.asked.Load() {
			return true
		}
		c.mu.Lock()
		s.warned = false
		if own := c.link; own != nil && slices.Contains(before, own.hello.Host) && !slices.Contains(l.hello.Planned, own.hello.Host) && s.err == nil {
			own.detector.doubt()
		}
		if s.err != nil && c.standby == s {
			c.standby = nil
		}
		c.mu.Unlock()
	}
	l.Close()
	return errors.Is(s.err, net.ErrClosed) || l.detector.now() > maxStandbyPause
}

// reviewStandby follows a hello on the link. A standby that has gone silent shows only there. It needs c.mu.
func (c *Client) reviewStandby() {
	if s := c.standby; s != nil && c.link.healthy() && !c.link.mayStandBy(s.host) {
		c.standby = nil
		s.link.Close()
	}
	c.greeted.raise()
}

// forewarn tells the standby that the client's host is late. Hosts with no work for that one would otherwise
// begin to wait for it only when the client has finished waiting.
func (c *Client) forewarn() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.standby; s != nil && !s.warned {
		s.warned = true
		_ = s.greet(protocol.GreetLate) // its reader sees a broken connection
	}
}

func (s *standby) greet(id uint64) error {
	var ask protocol.Buffer
	ask.Numbers(protocol.KindGreet, id)
	return ask.Flush(s.link.conn)
}

// wake returns the standby's link once its host has shown that it is still there.
func (s *standby) wake(ctx context.Context) (*link, error) {
	stop := context.AfterFunc(ctx, func() { s.link.Close() })
	s.asked.Store(true)
	err := s.greet(0)
	if err != nil {
		s.link.Close()
	}
	<-s.over
	if err = errors.Join(err, s.err); !stop() || err != nil {
		s.link.Close()
		return nil, errors.Join(err, ctx.Err())
	}
	return s.link, nil
}

// raceStandby is a search that the standby usually wins before any member has been dialled.
func (c *Client) raceStandby(s *standby, targets []target, ideal func(*link) bool) (*link, error) {
	entrant := target{name: "the connection to " + s.host} // its member is dialled too, in case only the connection is dead
	attempt := func(ctx context.Context, t target) (*link, error) {
		if t == entrant {
			return s.wake(ctx)
		}
		select {
		case <-time.After(standbyLead):
			return c.connect(ctx, t)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return race(c.ctx, append(targets, entrant), leaderGrace, attempt, func(l *link) bool { return l == s.link || ideal(l) })
}
