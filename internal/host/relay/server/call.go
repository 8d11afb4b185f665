package server

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/host/relay"
)

const (
	// A stranger's call lasts for strangerLife at most, which is enough for a join. After strangerGrace another may displace it.
	strangerLife  = time.Minute
	strangerGrace = 2 * time.Second
	// A stranger that hangs up keeps its place until strangerSpacing after it came, which bounds how often they can make a host call back.
	strangerSpacing = time.Second
	// greetingBytes of each call are free, so that no stranger can keep a caller from showing its credential.
	greetingBytes = 32 << 10
	// answerTimeout is how long a caller waits for a place, and then for the host to call back.
	answerTimeout = 5 * time.Second
)

// call joins a caller to a host.
type call struct {
	ticket relay.Ticket
	home   *home
	source netip.Prefix
	began  time.Time
	guest  bool
	// ctx ends with the call.
	ctx    context.Context
	hangUp context.CancelFunc
	// answers brings the host's connection. Server.mu guards answered.
	answers  chan *net.TCPConn
	answered bool
	vouched  atomic.Bool
	// spent counts its bytes until then.
	spent atomic.Int64
	// expiry ends it while it is a stranger's.
	expiry *time.Timer
}

// ring finds a caller a place, and tells the host.
func (s *Server) ring(ctx context.Context, caller *net.TCPConn, opening opening) (serve func(), _ error) {
	c := &call{source: sourceOf(caller), answers: make(chan *net.TCPConn, 1)}
	rand.Read(c.ticket[:])
	c.ctx, c.hangUp = context.WithCancel(ctx)
	l, err := s.addCall(c, opening.label)
	for began := time.Now(); err == homeFull && ctx.Err() == nil && time.Since(began) < answerTimeout; { //nolint:errorlint // never wrapped
		time.Sleep(100 * time.Millisecond)
		if caller.SetDeadline(time.Time{}) != nil { // The lobby has closed it.
			break
		}
		l, err = s.addCall(c, opening.label)
	}
	if err != nil {
		c.hangUp()
		return nil, err
	}
	return func() {
		defer s.endCall(c)
		_ = relay.Signal{Kind: relay.Ring, Ticket: c.ticket}.Write(l.conn) // A line that has failed does not answer.
		select {
		case host := <-c.answers:
			s.counts.calls.Inc()
			s.join(c, caller, host, opening.raw)
		case <-time.After(answerTimeout):
			s.refuse(caller, unanswered)
		case <-c.ctx.Done():
		}
	}, nil
}

func (s *Server) addCall(c *call, label string) (*line, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.lines[label]
	switch {
	case l == nil:
		return nil, unknownHost
	case !l.home.hasStrangerRoom():
		displaced := l.home.displaced(c.source)
		if displaced == nil {
			return nil, homeFull
		}
		s.dropCall(displaced)
	case !s.hasRoom(!l.guest):
		return nil, relayFull
	}
	c.home, c.began, c.guest, c.expiry = l.home, time.Now(), l.guest, time.AfterFunc(strangerLife, c.hangUp)
	s.calls[c.ticket], c.home.strangers = c, append(c.home.strangers, c)
	if c.guest {
		s.guests += 2
	}
	return l, nil
}

// answer passes a call back to the call that waits for it.
func (s *Server) answer(host *net.TCPConn, ticket relay.Ticket) (serve func(), _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.calls[ticket]
	if c == nil || c.answered {
		return nil, malformed
	}
	c.answered = true
	c.answers <- host
	return func() { <-c.ctx.Done() }, nil
}

// vouch moves a call out of the strangers' share, and reports whether the line had one with this ticket.
func (s *Server) vouch(l *line, ticket relay.Ticket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.calls[ticket]
	if c == nil || c.home != l.home || c.vouched.Load() {
		return false
	}
	if len(c.home.vouched) >= s.config.Calls {
		s.counts.refused.WithLabelValues(string(homeFull)).Inc()
		s.dropCall(c)
		return true
	}
	c.expiry.Stop()
	c.vouched.Store(true)
	c.home.vouched[c], c.home.strangers = true, without(c.home.strangers, c)
	return true
}

func without(calls []*call, c *call) []*call {
	return slices.DeleteFunc(calls, func(other *call) bool { return other == c })
}

func (s *Server) endCall(c *call) {
	c.hangUp()
	drop := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dropCall(c)
	}
	if c.vouched.Load() {
		drop()
	} else {
		time.AfterFunc(strangerSpacing-time.Since(c.began), drop)
	}
}

// dropCall needs s.mu.
func (s *Server) dropCall(c *call) {
	if s.calls[c.ticket] != c {
		return
	}
	c.hangUp()
	c.expiry.Stop()
	delete(s.calls, c.ticket)
	delete(c.home.vouched, c)
	if c.home.strangers = without(c.home.strangers, c); c.guest {
		s.guests -= 2
	}
	s.forgetIfIdle(c.home)
}
