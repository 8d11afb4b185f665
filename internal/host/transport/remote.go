package transport

import (
	"context"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// A remote holder has thousands of peers, most of them behind routers or asleep. Each dials it for itself, so its own
// dials would only double the handshakes of its return, and keep the relay busy with calls for sleepers.

const (
	// callersFirst is how long after its start it leaves all dialling to them. One that had called gets as long after its loss.
	callersFirst = 15 * time.Second
	// While it is in touch with a home, it makes one in rareDials of its attempts on the other members.
	rareDials = 16
	// remoteLag takes the place of RelayLag for a home that dials it, since that handshake may queue behind all the others.
	remoteLag = 4 * time.Second
	// A home that can do without it dials it about every sparePause, and not at once.
	sparePause = 2 * time.Second
	// A home sends it small TLS records, since a connection keeps room for twice the largest that it has read.
	remoteRecordBytes = 2 << 10
)

// SetRemote names the Body's remote holder, which may be this host. It comes before SetPeers.
func (e *Endpoint) SetRemote(remote ident.Key) {
	e.transport.mu.Lock()
	defer e.transport.mu.Unlock()
	e.remote = remote
}

// SpareRemote says whether the Body has a majority in reach without its remote holder.
func (e *Endpoint) SpareRemote(spare bool) {
	t := e.transport
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[e.remote]; p != nil && e.spare && !spare {
		p.wake()
	}
	e.spare = spare
}

// spares reports whether a peer is a remote holder that was lost, and that no Body is waiting for.
func (t *Transport) spares(p *peer) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for e := range p.wanted {
		if !e.spare {
			return false
		}
	}
	return p.met && p.heldBy(p.key)
}

// Expect names the members of a Body that is still starting. Until started is called, their calls wait and are not refused.
// Each refusal brings another handshake and a knock within a second, and thousands of those leave no time to start the Bodies.
func (t *Transport) Expect(members []ident.Key) (started func()) {
	done := make(chan struct{})
	for _, key := range members {
		t.expected.Store(key, done)
	}
	return sync.OnceFunc(func() {
		for _, key := range members {
			t.expected.CompareAndDelete(key, done)
		}
		close(done)
	})
}

func (t *Transport) expectsOrWants(key ident.Key) bool {
	_, expected := t.expected.Load(key)
	return expected || t.wants(key)
}

// awaitStart holds the call of a peer that is only expected.
func (t *Transport) awaitStart(ctx context.Context, key ident.Key) {
	if done, expected := t.expected.Load(key); expected && !t.wants(key) {
		select {
		case <-done.(chan struct{}):
		case <-ctx.Done():
		}
	}
}

// heldBy reports whether a host is the remote holder of every Body that this one shares with the peer.
func (p *peer) heldBy(remote ident.Key) bool {
	for e := range p.wanted {
		if e.remote != remote {
			return false
		}
	}
	return len(p.wanted) > 0
}

// leavesDialTo reports whether an attempt can be left out, because the peer has a relay to call through, and a
// member in touch to tell it of this host.
func (t *Transport) leavesDialTo(p *peer, attempt int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.session != nil || !p.heldBy(t.config.Key) {
		return false
	}
	since := t.started
	if p.called {
		since = p.lostAt
	}
	for e := range p.wanted {
		if len(e.lines) == 0 || now()-since >= callersFirst && (attempt%rareDials == rareDials-1 || !e.inTouch()) {
			return false
		}
	}
	return true
}

func (e *Endpoint) inTouch() bool {
	for key := range e.peers {
		if e.transport.peers[key].session != nil {
			return true
		}
	}
	return false
}
