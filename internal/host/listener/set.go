package listener

import (
	"net"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/knock"
	"github.com/hearthnet/bodyline/internal/host/lobby"
)

// Set has a host's Listeners, since a Body must have only one there. Their connections take places in the host's lobby and hall.
type Set struct {
	Strangers *lobby.Lobby
	Guests    *lobby.Hall

	mu     sync.Mutex
	byBody map[*host.Body]*Listener
	served []*host.Body
	closed bool
}

// Of returns a Body's Listener.
func (s *Set) Of(b *host.Body) *Listener {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byBody == nil {
		s.byBody = map[*host.Body]*Listener{}
	}
	if s.byBody[b] == nil {
		s.byBody[b] = newListener(b, s.Strangers, s.Guests)
	}
	if s.closed {
		s.byBody[b].stop()
	}
	return s.byBody[b]
}

// Serve starts to accept a Body's clients from a socket, and closes that at Close.
func (s *Set) Serve(b *host.Body, socket net.Listener, door hostdir.Door, knocker *knock.Door) {
	l := s.Of(b)
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.accept(socket, door, knocker); !slices.Contains(s.served, b) {
		s.served = append(s.served, b)
		b.ServesMQTT()
		l.running.Go(l.tendSeals)
		l.running.Go(l.stayKnown)
	}
}

// Drop closes the sockets of a Body that has ended on this host.
func (s *Set) Drop(b *host.Body) {
	s.mu.Lock()
	l := s.byBody[b]
	delete(s.byBody, b)
	s.served = slices.DeleteFunc(s.served, func(other *host.Body) bool { return other == b })
	if s.mu.Unlock(); l != nil {
		l.close()
	}
}

// Served lists the Bodies that have a socket.
func (s *Set) Served() []*host.Body {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.served)
}

// Closed reports whether Close has been called.
func (s *Set) Closed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closed
}

// Close ends all connections as if the host were lost, so the brokers give their clients time to move to another.
func (s *Set) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for _, l := range s.byBody {
		l.close()
	}
}
