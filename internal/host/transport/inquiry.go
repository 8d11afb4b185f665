package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// A host that only dials out cannot be knocked at. If it meets nobody of a Body, and finds a stranger at a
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
	for _, body := range t.adrift(p, stranger) {
		socket, conn, err := t.connect(ctx, stranger, addr, inquiryProtocol)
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

// adrift lists a peer's Bodies that know nothing of a stranger, and have no session with anybody.
func (t *Transport) adrift(p *peer, stranger ident.Key) (bodies []ident.Body) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for e := range p.wanted {
		_, known := e.peers[stranger]
		for key := range e.peers {
			known = known || t.peers[key].session != nil
		}
		if !known && t.config.Prover != nil && stranger != t.config.Key {
			bodies = append(bodies, e.body)
		}
	}
	return bodies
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
	return t.plead(conn, body, caller, proof)
}
