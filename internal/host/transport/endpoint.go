package transport

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Endpoint is one run of one Body on this host. A Body has one open Endpoint at a time.
type Endpoint struct {
	transport *Transport
	body      ident.Body
	handler   Handler

	// Guarded by Transport.mu.
	peers          map[ident.Key][]string
	lines          []*line
	hidden, closed bool
	remote         ident.Key
	// spare is set while the Body has a majority without its remote holder.
	spare bool
}

// Open makes an Endpoint, which has no peers yet.
func (t *Transport) Open(body ident.Body, handler Handler) *Endpoint {
	return &Endpoint{transport: t, body: body, handler: handler}
}

// SetPeers says which hosts are let in for this Body, and where they can be dialled, if at all.
// Only they learn that the Body runs here. The Endpoint keeps the map.
func (e *Endpoint) SetPeers(peers map[ident.Key][]string) {
	e.update(func() {
		if !e.closed {
			e.peers = peers
		}
	})
}

// Hide takes the Body off the roster, which ends its channels, or puts it back.
func (e *Endpoint) Hide(hidden bool) { e.update(func() { e.hidden = hidden }) }

// Close ends the Endpoint's channels for good.
func (e *Endpoint) Close() {
	e.update(func() {
		e.peers, e.closed = nil, true
		e.setRelays(nil, ident.Hash{})
	})
}

// update makes a change, then brings peers and rosters into line with it.
func (e *Endpoint) update(change func()) {
	var round Round
	defer round.Flush()
	t := e.transport
	t.mu.Lock()
	defer t.mu.Unlock()

	before := e.peers
	change()
	for key := range before {
		if _, stays := e.peers[key]; !stays {
			e.release(t.peers[key], &round)
		}
	}
	for key, addrs := range e.peers {
		e.want(t.peer(key), addrs, &round)
	}
}

// peer returns what is known of a host, which is forgotten unless something wants it soon. The caller holds t.mu.
func (t *Transport) peer(key ident.Key) *peer {
	if t.peers[key] == nil {
		t.peers[key] = &peer{key: key, lostAt: now(), unwantedAt: now(), wanted: map[*Endpoint][]string{}, nudge: make(chan struct{}, 1), hangUp: func() {}}
	}
	return t.peers[key]
}

func (e *Endpoint) want(p *peer, addrs []string, round *Round) {
	known, wanted := p.wanted[e]
	p.wanted[e] = addrs
	switch {
	case p.session != nil:
		p.session.list(e, p.session.carries(e))
		round.add(p.session)
		e.transport.proveSoon(p)
		if wanted && !slices.Equal(known, addrs) { // its port may be new
			e.transport.introduce(p, []*Endpoint{e}, false)
		}
	case !wanted || !slices.Equal(known, addrs):
		e.transport.dialSoon(p)
	}
}

func (e *Endpoint) release(p *peer, round *Round) {
	delete(p.wanted, e)
	p.unwantedAt = now()
	if p.session != nil {
		p.session.list(e, false)
		round.add(p.session)
	}
}
