package floating

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/spread"
)

type service int

const (
	mqtt service = iota
	webhooks
	page
)

// door is a socket that serves at the address too. Its body is nil if it serves all.
type door struct {
	*spread.Listener
	service service
	body    *host.Body
}

// Set has a host stand for the address of each Body whose broker it serves. It is safe for concurrent use.
type Set struct {
	holds func(b *host.Body, ip netip.Addr, holds bool)

	mu     sync.Mutex
	doors  []door
	owners map[*host.Body]*owner
	closed bool
}

// NewSet starts with the host's own port, which serves the page. holds is called on a member's loop, just before its host takes or gives up an address.
func NewSet(h *host.Host, holds func(b *host.Body, ip netip.Addr, holds bool)) *Set {
	return &Set{holds: holds, doors: []door{{Listener: h.Port(), service: page}}, owners: map[*host.Body]*owner{}}
}

// MQTT takes over a broker's socket, and returns one that also yields the connections to the Body's address.
func (s *Set) MQTT(b *host.Body, socket net.Listener) net.Listener {
	return s.add(door{spread.New(socket), mqtt, b})
}

// Webhooks does the same for a socket that serves all Bodies.
func (s *Set) Webhooks(socket net.Listener) net.Listener {
	return s.add(door{spread.New(socket), webhooks, nil})
}

func (s *Set) add(d door) net.Listener {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.doors = append(s.doors, d); d.body != nil && s.owners[d.body] == nil && !s.closed {
		s.owners[d.body] = start(d.body, s)
	}
	for _, f := range s.owners {
		f.surveySoon()
	}
	return d.Listener
}

// Drop undoes MQTT for a Body that has ended on this host.
func (s *Set) Drop(b *host.Body) {
	s.mu.Lock()
	f := s.owners[b]
	delete(s.owners, b)
	s.doors = slices.DeleteFunc(s.doors, func(d door) bool { return d.body == b })
	if s.mu.Unlock(); f != nil {
		f.close()
	}
}

func (s *Set) doorsOf(b *host.Body) []door {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.doors), func(d door) bool { return d.body != nil && d.body != b })
}

// Yield gives up each address that another host can take. It must come before the host closes its sockets,
// or their devices would try again here, and be refused.
func (s *Set) Yield() { s.each((*owner).yield) }

// Close gives up the rest.
func (s *Set) Close() { s.each((*owner).close) }

func (s *Set) each(end func(*owner)) {
	s.mu.Lock()
	s.closed = true
	owners := slices.Collect(maps.Values(s.owners))
	s.mu.Unlock()
	var ending sync.WaitGroup
	for _, f := range owners {
		ending.Go(func() { end(f) })
	}
	ending.Wait()
}
