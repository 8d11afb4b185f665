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
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// A peer that is running but does not let this host into a Body may not have heard that it joined, or may have forgotten that it left.
// So this host knocks, on a connection of its own:
//
//	caller: the Body's id, a proof     peer: yes     caller: news     peer: yes
//
// The peer says no by hanging up. In place of its first yes it can send a notice, which ends the knock.
// Before either, it can ask questions about the proof. A knock opens no channel. It only gives the peer's Body a reason
// to call SetPeers.

// proofProtocol is the ALPN name of a knock.
const proofProtocol = "bodyline-knock/1"

// maxProofBytes bounds a proof, and each answer to a question about it.
const maxProofBytes = 16 << 10

// Ask puts a question to a caller, and returns what its Prover explains.
type Ask = func(question []byte) ([]byte, error)

// Prover makes and judges proofs of membership. Its methods are called from any goroutine, and may block.
type Prover interface {
	// Proof shows that this host belongs to a Body. It is empty if this host no longer believes so.
	Proof(body ident.Body, peer ident.Key) []byte
	// Explain answers a peer's question about the proof.
	Explain(body ident.Body, question []byte) []byte
	// News is what a peer that accepts the proof is told.
	News(body ident.Body, peer ident.Key) ([]byte, error)
	// Led reports whether a Body is in touch with its leader, and so needs no news from strangers.
	Led(ctx context.Context, body ident.Body) bool
	// Judge checks a caller's proof. Unless it fails, it returns either a notice for the caller, or the function that takes its news.
	Judge(ctx context.Context, body ident.Body, caller ident.Key, proof []byte, ask Ask) (notice []byte, take func(news []byte) error, err error)
	// Notify takes the notice with which a peer has answered this host's proof.
	Notify(ctx context.Context, body ident.Body, peer ident.Key, notice []byte) error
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
		return p.session.carries(e) && !p.session.peerLists(e.body)
	}
	return p.refusedAt != ""
}

// prove calls on the peer for one endpoint, if that is still shut out and has something to prove.
func (t *Transport) prove(p *peer, e *Endpoint) error {
	proof := t.config.Prover.Proof(e.body, p.key)
	var addrs []string
	t.mu.Lock()
	// A host that is too busy to have read the roster must not make itself busier.
	if len(proof) > 0 && p.shutsOut(e) && (p.session == nil || !p.session.opening.Load()) {
		if addrs = p.addresses(); p.refusedAt != "" {
			addrs = []string{p.refusedAt}
		}
		// A relay's address opens one Body, which must be this one.
		if relay.IsAddr(p.refusedAt) || p.session != nil && p.session.socket.relayed {
			addrs = slices.DeleteFunc(slices.Clone(p.wanted[e]), isDirect)
		}
	}
	t.mu.Unlock()
	return t.knock(p, e.body, addrs, proof)
}

// Knock shows this host's proof, once, to a host that is not its peer in the Body.
func (t *Transport) Knock(body ident.Body, key ident.Key, addrs []string) error {
	stranger := &peer{key: key, wanted: map[*Endpoint][]string{{body: body}: addrs}}
	return t.knock(stranger, body, addrs, t.config.Prover.Proof(body, key))
}

// knock pleads at the first address that answers.
func (t *Transport) knock(p *peer, body ident.Body, addrs []string, proof []byte) (err error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	for _, addr := range addrs {
		var socket *socket
		var conn *tls.Conn
		if socket, conn, err = t.connect(ctx, p, p.key, addr, proofProtocol); err == nil {
			defer t.visit(ctx, p.key, socket)()
			return t.plead(ctx, conn, body, p.key, proof)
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
func (t *Transport) plead(ctx context.Context, conn io.ReadWriter, body ident.Body, peer ident.Key, proof []byte) error {
	reply, err := ask(conn, slices.Concat(body[:], proof))
	for err == nil && reply == replyQuestion {
		var question []byte
		if question, err = readSized(conn, maxProofBytes); err == nil {
			reply, err = ask(conn, t.config.Prover.Explain(body, question))
		}
	}
	if err != nil {
		return err
	}
	if reply == replyNotice {
		notice, err := readSized(conn, maxProofBytes)
		if err != nil {
			return err
		}
		return t.config.Prover.Notify(ctx, body, peer, notice)
	}
	news, err := t.config.Prover.News(body, peer)
	if err == nil {
		_, err = ask(conn, news)
	}
	return err
}

// answer is the peer's side of a knock.
func answer(ctx context.Context, prover Prover, conn io.ReadWriter, caller ident.Key) error {
	var body ident.Body
	request, err := readSized(conn, len(body)+maxProofBytes)
	if err != nil {
		return err
	} else if len(request) < len(body) {
		return wire.ErrMalformed
	}
	proof := request[copy(body[:], request):]
	notice, take, err := prover.Judge(ctx, body, caller, proof, func(question []byte) ([]byte, error) {
		if _, err := conn.Write(appendSized([]byte{replyQuestion}, question)); err != nil {
			return nil, err
		}
		return readSized(conn, maxProofBytes)
	})
	if err != nil {
		return err
	}
	if notice != nil {
		_, err = conn.Write(appendSized([]byte{replyNotice}, notice))
		return err
	}
	if _, err = conn.Write([]byte{replyYes}); err != nil {
		return err
	}
	return consider(conn, MaxMessageBytes, take)
}

// The first byte of a reply.
const (
	replyYes = iota + 1
	replyNotice
	replyQuestion
)

var errNo = errors.New("it declined")

// ask sends a request, and returns the first byte of the reply.
func ask(conn io.ReadWriter, request []byte) (byte, error) {
	if _, err := conn.Write(appendSized(nil, request)); err != nil {
		return 0, err
	}
	var reply [1]byte
	if _, err := io.ReadFull(conn, reply[:]); err != nil {
		return 0, errors.Join(errNo, err)
	}
	return reply[0], nil
}

// consider reads what ask sent, and says yes if accept does.
func consider(conn io.ReadWriter, limit int, accept func(request []byte) error) error {
	request, err := readSized(conn, limit)
	if err != nil {
		return err
	}
	if err := accept(request); err != nil {
		return err
	}
	_, err = conn.Write([]byte{replyYes})
	return err
}

// appendSized appends a message after its length.
func appendSized(dst, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(message))), message...)
}

// readSized reads what appendSized wrote.
func readSized(conn io.Reader, limit int) ([]byte, error) {
	var size uint32
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > uint32(limit) {
		return nil, fmt.Errorf("%w: a knock of %d bytes, where the limit is %d", wire.ErrMalformed, size, limit)
	}
	message := make([]byte, size)
	_, err := io.ReadFull(conn, message)
	return message, err
}
