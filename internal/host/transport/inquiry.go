package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// A host that only dials out cannot be knocked at. If it meets no leader of a Body, and finds a stranger at a
// member's address, that may be a newcomer. So it invites the knock, on a connection of its own:
//
//	caller: a hash of the Body's id and the stranger's key     then a knock, from the stranger
//
// A stranger that is not of the Body learns only the caller's key.

// inquiryProtocol is the ALPN name of such a connection.
const inquiryProtocol = "bodyline-inquiry/1"

func inquiryName(body ident.Body, stranger ident.Key) ident.Hash {
	return ident.Sum(slices.Concat(body[:], stranger[:]))
}

// inquire follows a dial of a peer at which another key answered.
func (t *Transport) inquire(ctx context.Context, p *peer, addr string, stranger ident.Key) {
	for _, body := range t.adrift(ctx, p, stranger) {
		socket, conn, err := t.connect(ctx, p, stranger, addr, inquiryProtocol)
		if err == nil {
			leave, name := t.visit(ctx, stranger, socket), inquiryName(body, stranger)
			if _, err = conn.Write(name[:]); err == nil {
				err = answer(ctx, t.config.Prover, conn, stranger)
			}
			leave()
		}
		if err != nil {
			t.config.Logger.Debug("no news from a stranger", "address", addr, "body", body.Short(), "error", err)
			continue
		}
		t.Suggest(stranger, []string{addr}) // the news may have another address for it
	}
}

// search looks for strangers where a peer is said to be, while a Body of the peer's has no leader. A peer that has a
// session is not dialled, but that session may serve other Bodies, or be with a host that this one has removed.
func (t *Transport) search(ctx context.Context, p *peer, addr string) {
	for round := 1; len(t.adrift(ctx, p, ident.Key{})) > 0; round++ {
		t.mu.Lock()
		connected := p.session != nil
		t.mu.Unlock()
		if connected {
			t.visitStranger(ctx, p, addr)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialAfter(round)):
		}
	}
}

// visitStranger inquires at an address, unless the peer itself is there.
func (t *Transport) visitStranger(ctx context.Context, p *peer, addr string) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, _, err := t.connect(ctx, p, p.key, addr, inquiryProtocol)
	if stranger, met := errors.AsType[wrongKey](err); met {
		t.inquire(ctx, p, addr, stranger.key)
	} else if err == nil {
		socket.Close()
	}
}

// adrift lists a peer's Bodies that have no leader, and know nothing of a stranger.
func (t *Transport) adrift(ctx context.Context, p *peer, stranger ident.Key) (bodies []ident.Body) {
	t.mu.Lock()
	for e := range p.wanted {
		if _, known := e.peers[stranger]; !known && t.config.Prover != nil && stranger != t.config.Key {
			bodies = append(bodies, e.body)
		}
	}
	t.mu.Unlock()
	return slices.DeleteFunc(bodies, func(body ident.Body) bool { return t.config.Prover.Led(ctx, body) })
}

var errNoNews = errors.New("this host has nothing to prove to the caller")

// oblige is the stranger's side of an inquiry.
func (t *Transport) oblige(conn *tls.Conn, caller ident.Key) error {
	var name ident.Hash
	if _, err := io.ReadFull(conn, name[:]); err != nil {
		return err
	}
	var body ident.Body
	t.mu.Lock()
	if p := t.peers[caller]; p != nil {
		for e := range p.wanted {
			if inquiryName(e.body, t.config.Key) == name {
				body = e.body
			}
		}
	}
	t.mu.Unlock()
	proof := t.config.Prover.Proof(body, caller)
	if len(proof) == 0 {
		return errNoNews
	}
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	return t.plead(ctx, conn, body, caller, proof)
}
