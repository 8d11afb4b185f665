package transport

import (
	"bufio"
	"io"
	"net/netip"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Peers that have both moved know only each other's old addresses, and without a majority the log
// cannot bring them new ones. So a host tells each of its peers where it has met the others.

// maxIntroduced bounds the addresses that are remembered from introductions to one peer.
const maxIntroduced = 4

// introduce tells p's acquaintances where p is and, if mutual, tells p where they are.
// They are the connected peers of these endpoints. The caller holds t.mu.
func (t *Transport) introduce(p *peer, endpoints []*Endpoint, mutual bool) {
	met := map[ident.Key]bool{p.key: true}
	for _, e := range endpoints {
		for key := range e.peers {
			if other := t.peers[key]; !met[key] && other != nil && other.session != nil {
				met[key] = true
				if other.session.tellOf(p); mutual {
					p.session.tellOf(other)
				}
			}
		}
	}
}

// tellOf sends an introduction.
func (s *session) tellOf(p *peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, addr := range p.whereSeen() {
		// Hosts that share a machine stay together, and to others its loopback means nothing.
		if at, err := netip.ParseAddrPort(addr); err == nil && !at.Addr().IsLoopback() && at.Addr().Zone() == "" {
			s.ready = appendIntroduction(s.opened(), p.key, at)
			go s.flush() // not under the caller's lock
		}
	}
}

func (s *session) receiveIntroduction(r *bufio.Reader, f *frame) error {
	var ip [16]byte
	if _, err := io.ReadFull(r, ip[:]); err != nil {
		return err
	}
	s.host.introduced(s.peer, f.key, netip.AddrPortFrom(netip.AddrFrom16(ip).Unmap(), uint16(f.port)).String())
	return nil
}

// introduced takes one peer's word for where another is, if some Body has them both.
func (t *Transport) introduced(by, key ident.Key, addr string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[key]
	if p != nil && !slices.Contains(p.introduced, addr) && p.shares(by) {
		p.introduced = append([]string{addr}, p.introduced[:min(len(p.introduced), maxIntroduced-1)]...)
		t.dialSoon(p)
	}
}
