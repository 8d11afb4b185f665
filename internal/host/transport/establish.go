package transport

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/liveness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host/loop"
)

var errDuplicate = errors.New("a session with this peer is already up")

// establish turns a peer's connection into its session, or closes it.
//
// Each side sends a greeting, which is its process id. The host with the lower key arbitrates:
// it greets last, and only on the connection that it has chosen. When both hosts dial at once,
// the other therefore never starts a session on the connection that loses.
func (t *Transport) establish(ctx context.Context, socket *socket, conn *tls.Conn) (err error) {
	state := conn.ConnectionState()
	key, _ := KeyOf(&state)
	socket.tcp.limitUnsent()
	t.wrap(key, socket)
	defer func() {
		if err != nil {
			socket.Close()
		}
	}()

	greeting := binary.BigEndian.AppendUint64(nil, t.process)
	arbiter := bytes.Compare(t.config.Key[:], key[:]) < 0
	first := greeting
	if arbiter {
		first = nil
	}
	process, err := greet(ctx, socket, conn, first)
	if err != nil {
		return err
	}
	socket.corked = true
	if arbiter {
		// This stays in the socket until the session's first write.
		if _, err := conn.Write(greeting); err != nil {
			return err
		}
	}
	return t.admit(ctx, key, process, socket, conn)
}

func (t *Transport) wrap(key ident.Key, socket *socket) {
	if t.config.Wrap != nil {
		socket.Wire = t.config.Wrap(key, socket.Wire)
	}
}

// greet sends ours, which may be empty, and reads the peer's greeting.
func greet(ctx context.Context, socket *socket, conn *tls.Conn, ours []byte) (process uint64, err error) {
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	var theirs [8]byte
	if _, err = conn.Write(ours); err == nil {
		_, err = io.ReadFull(conn, theirs[:])
	}
	if !stop() {
		return 0, ctx.Err()
	}
	return binary.BigEndian.Uint64(theirs[:]), err
}

// admit starts the session unless the peer has a live one. An existing session is given time to
// show which it is: a host that restarted gets in as soon as its old session ends, while a
// clone is refused as soon as the original is heard.
func (t *Transport) admit(ctx context.Context, key ident.Key, process uint64, socket *socket, conn *tls.Conn) error {
	for {
		rival, err := t.install(key, process, socket, conn)
		if rival == nil {
			return err
		}
		if rival.socket.relayed && !socket.relayed && rival.process == process {
			rival.end(errNearer)
			<-rival.ended
			continue
		}
		if alive, err := rival.provesAlive(ctx); err != nil {
			return err
		} else if alive && (rival.process == process || !rival.ranBeside()) {
			return errDuplicate
		} else if alive {
			t.spurn(ctx, rival, socket, conn)
			return errClone
		}
	}
}

// provesAlive waits until the session is heard from or has ended.
func (s *session) provesAlive(ctx context.Context) (bool, error) {
	ticker := time.NewTicker(timing.BriskBeat)
	defer ticker.Stop()
	heard := s.lastHeard()
	for s.consider(liveness.Late); ; {
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-s.ended:
			return false, nil
		case <-ticker.C:
			if s.lastHeard() != heard {
				return true, nil
			}
		}
	}
}

// install starts a session, or returns the one that is in its way.
func (t *Transport) install(key ident.Key, process uint64, socket *socket, conn *tls.Conn) (rival *session, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[key]
	switch {
	case t.ctx.Err() != nil:
		return nil, errClosed
	case p == nil || len(p.wanted) == 0:
		return nil, errUnwanted
	case p.session != nil:
		return p.session, nil
	}
	seen := socket.remoteIP()
	link := p.link
	link.Open(now(), seen == p.seen && !socket.relayed)
	p.seen, p.met, p.far = cmp.Or(seen, p.seen), true, socket.relayed
	p.forgetAbsences()
	p.called = !socket.dialled && !socket.relayed
	s := newSession(t, key, process, socket, conn, link)
	if p.heldBy(key) {
		s.recordBytes = remoteRecordBytes
	}
	s.mu.Lock()
	closeBypass := t.openBypass(s, socket.dialled)
	s.opened()
	s.mu.Unlock()
	for e := range p.wanted {
		s.list(e, s.carries(e))
	}
	p.session, p.problem, p.refusedAt, p.barred = s, "", "", false
	t.introduce(p, slices.Collect(maps.Keys(p.wanted)), true)
	p.wake()
	p.hangUp()
	t.proveSoon(p)
	t.tasks.Go(func() {
		defer closeBypass()
		t.run(p, s)
	})
	if socket.relayed {
		t.tasks.Go(func() { t.seekDirect(p, s) })
	}
	t.stir()
	return nil, nil
}

// run is the life of a session.
func (t *Transport) run(p *peer, s *session) {
	t.config.Logger.Debug("peer connected", "peer", p.key.Short(), "address", s.socket.RemoteAddr())
	s.flush()
	t.config.Loop.Serve(s.socket, func(*loop.Task) { s.end(s.receive(bufio.NewReader(s.tls))) })

	s.mu.Lock()
	cause, link := s.cause, s.link
	s.mu.Unlock()
	if errors.Is(cause, io.EOF) {
		cause = errors.New("it closed the connection")
	}
	if !errors.Is(cause, errClosed) {
		t.config.Logger.Info("peer disconnected", "peer", p.key.Short(), "cause", cause)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	p.session, p.problem, p.lostAt = nil, "its last address: "+cause.Error(), now()
	if !s.socket.relayed { // What a relay's link was like says nothing of the direct one.
		if p.link, p.relapses = link, min(p.relapses+1, maxRelapses); now()-s.began > steadyAge {
			p.relapses = 0
		}
	}
	if p.strays++; now()-s.began > time.Second {
		p.strays = 0
	}
	close(s.ended)
	t.dialSoon(p)
}
