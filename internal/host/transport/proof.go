package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A peer that is running but does not let this host into a Body may not have heard that it joined.
// So this host knocks, on a connection of its own:
//
//	caller: the Body's id, a proof     peer: yes     caller: news     peer: yes
//
// The peer says no by hanging up. A knock opens no channel. It only gives the peer's Body a reason
// to call SetPeers.

// proofProtocol is the ALPN name of a knock.
const proofProtocol = "bodyline-knock/1"

// maxProofBytes is all that is read from a caller that has proved nothing.
const maxProofBytes = 16 << 10

// Prover makes and judges proofs of membership. Its methods are called from any goroutine, and may block.
type Prover interface {
	// Proof shows that this host belongs to a Body. It is empty if the peer has no need of one.
	Proof(body ident.Body, peer ident.Key) []byte
	// News is what a peer that accepts the proof is told.
	News(body ident.Body, peer ident.Key) ([]byte, error)
	// Led reports whether a Body is in touch with its leader, and so needs no news from strangers.
	Led(ctx context.Context, body ident.Body) bool
	// Judge checks a caller's proof and, if it holds, returns the function that takes its news.
	Judge(ctx context.Context, body ident.Body, caller ident.Key, proof []byte) (take func(news []byte) error, err error)
}

// proveSoon makes sure that a peer is shown a proof for as long as it shuts a Body out.
// The caller holds t.mu.
func (t *Transport) proveSoon(p *peer) {
	if t.config.Prover != nil && !p.proving && t.ctx.Err() == nil {
		p.proving = true
		t.tasks.Go(func() { t.keepProving(p) })
	}
}

func (t *Transport) keepProving(p *peer) {
	// The first pause, of about 250 ms, lets a peer that is only starting open its Bodies.
	for round := 5; ; round++ {
		select {
		case <-t.ctx.Done():
			return
		case <-time.After(redialAfter(round)):
		}
		t.mu.Lock()
		endpoints := p.shutOut()
		p.proving = len(endpoints) > 0
		t.mu.Unlock()
		if len(endpoints) == 0 {
			return
		}
		for _, e := range endpoints {
			if err := t.prove(p, e); err != nil {
				t.config.Logger.Debug("knock not answered", "peer", p.key.Short(), "body", e.body.Short(), "error", err)
			}
		}
	}
}

// shutOut returns the endpoints that have no channel to the peer although it is running.
// The caller holds t.mu.
func (p *peer) shutOut() (endpoints []*Endpoint) {
	for e := range p.wanted {
		if p.shutsOut(e) {
			endpoints = append(endpoints, e)
		}
	}
	return endpoints
}

func (p *peer) shutsOut(e *Endpoint) bool {
	switch {
	case len(p.wanted[e])+len(p.suggested) == 0 || e.hidden:
		return false
	case p.session != nil:
		return !p.session.peerLists(e.body)
	}
	return p.refusedAt != ""
}

// prove calls on the peer for one endpoint, if that is still shut out and has something to prove.
func (t *Transport) prove(p *peer, e *Endpoint) (err error) {
	proof := t.config.Prover.Proof(e.body, p.key)
	var addrs []string
	t.mu.Lock()
	if len(proof) > 0 && p.shutsOut(e) {
		if addrs = p.addresses(); p.refusedAt != "" {
			addrs = []string{p.refusedAt}
		}
	}
	t.mu.Unlock()

	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	for _, addr := range addrs {
		var socket *socket
		var conn *tls.Conn
		if socket, conn, err = t.connect(ctx, p.key, addr, proofProtocol); err == nil {
			defer t.visit(ctx, p.key, socket)()
			return t.plead(conn, e.body, p.key, proof)
		}
	}
	return err
}

// visit makes a socket one that lasts no longer than ctx, and returns the function that closes it.
func (t *Transport) visit(ctx context.Context, key ident.Key, socket *socket) (leave func()) {
	t.wrap(key, socket)
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	return func() {
		stop()
		socket.Close()
	}
}

// plead is the caller's side of a knock.
func (t *Transport) plead(conn io.ReadWriter, body ident.Body, peer ident.Key, proof []byte) error {
	if err := ask(conn, slices.Concat(body[:], proof)); err != nil {
		return err
	}
	news, err := t.config.Prover.News(body, peer)
	if err != nil {
		return err
	}
	return ask(conn, news)
}

// answer is the peer's side of a knock.
func answer(ctx context.Context, prover Prover, conn io.ReadWriter, caller ident.Key) error {
	var body ident.Body
	var take func([]byte) error
	err := consider(conn, len(body)+maxProofBytes, func(request []byte) (err error) {
		if len(request) < len(body) {
			return wire.ErrMalformed
		}
		proof := request[copy(body[:], request):]
		take, err = prover.Judge(ctx, body, caller, proof)
		return err
	})
	if err != nil {
		return err
	}
	return consider(conn, MaxMessageBytes, take)
}

var errNo = errors.New("it declined")

// ask sends a request after its length, and waits for the byte that means yes.
func ask(conn io.ReadWriter, request []byte) error {
	if _, err := conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(request))), request...)); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return errors.Join(errNo, err)
	}
	return nil
}

// consider reads what ask sent, and says yes if accept does.
func consider(conn io.ReadWriter, limit int, accept func(request []byte) error) error {
	var size uint32
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > uint32(limit) {
		return fmt.Errorf("%w: a knock of %d bytes, where the limit is %d", wire.ErrMalformed, size, limit)
	}
	request := make([]byte, size)
	if _, err := io.ReadFull(conn, request); err != nil {
		return err
	}
	if err := accept(request); err != nil {
		return err
	}
	_, err := conn.Write([]byte{1})
	return err
}
