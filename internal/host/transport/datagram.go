package transport

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"

	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// Beside its stream, a session has UDP datagrams, which wait for no queue and no lost packet. They
// carry beats, opinions of third hosts, and copies of wire.Control messages. Nothing depends on them:
// until a peer says that they get through, the stream carries all of that too.
//
// The host that dialled sends to the port that it dialled, and the other to wherever those come
// from, so they pass whatever NAT or firewall lets answers in. Each is the receiver's tag for the
// session, a counter, and frames sealed with a key from the session's TLS.
const (
	tagBytes  = 4
	headBytes = tagBytes + 8
	keyBytes  = 16
	// datagramBytes fits any path.
	datagramBytes = 1200
	// copyBytes is the largest message that leaves room for the rest of a datagram.
	copyBytes = datagramBytes - 128
)

// DatagramFilter is a Wire that also stands between a session and its datagrams.
type DatagramFilter interface {
	// Forward may call send, now or later. It does not keep the slice.
	Forward(datagram []byte, send func([]byte))
	Admits() bool
}

// sealer is one direction of a session's datagrams.
type sealer struct {
	tag [tagBytes]byte
	cipher.AEAD
	// count is that of the newest datagram. An older one is dropped, so none can be replayed.
	count uint64
}

// bypass is a session's datagrams. session.mu guards it.
type bypass struct {
	// port is nil if there are none. It is the session's own if this host dialled.
	port    *nonblock.Datagrams
	dialled bool
	to      nonblock.Address
	in, out sealer
	sealed  []byte
	// controlsSent counts wire.Control messages. So does controlsTaken, whichever way each came first.
	controlsSent, controlsTaken uint64
}

// switchboard finds the session that a datagram at the listening port is for.
type switchboard struct {
	port     *nonblock.Datagrams
	sessions sync.Map
}

func (t *Transport) listenForDatagrams() {
	port, err := t.config.Listener.datagrams, t.config.Listener.problem
	if err != nil {
		t.config.Logger.Warn("heartbeats will share the stream, so a lost host takes longer to notice", "error", err)
		return
	}
	t.board.port = port
	t.serveDatagrams(port, func(tag [tagBytes]byte) *session {
		found, _ := t.board.sessions.Load(tag)
		s, _ := found.(*session)
		return s
	})
}

func (t *Transport) serveDatagrams(port *nonblock.Datagrams, find func(tag [tagBytes]byte) *session) {
	read := func(*loop.Task) {
		var plain bytes.Reader
		frames := bufio.NewReaderSize(&plain, 64)
		port.Serve(make([]byte, datagramBytes), func(p []byte, from *nonblock.Address) {
			if len(p) < headBytes {
				return
			}
			if s := find([tagBytes]byte(p)); s != nil {
				plain.Reset(s.unseal(p, from))
				frames.Reset(&plain)
				s.receiveDatagram(frames)
			}
		})
	}
	t.tasks.Go(func() { t.config.Loop.Serve(port, read) })
}

// openBypass gives a session its datagrams if it can, and returns the function that ends them.
func (t *Transport) openBypass(s *session, dialled bool) (closeBypass func()) {
	b := &s.bypass
	state := s.tls.ConnectionState()
	var err error
	if b.out, b.in, err = newSealers(&state); err != nil {
		return func() {}
	}
	s.nonce = uint64(binary.BigEndian.Uint32(b.out.tag[:]))<<32 | uint64(binary.BigEndian.Uint32(b.in.tag[:]))
	if s.socket.relayed {
		return func() {}
	}
	if b.dialled = dialled; !dialled {
		b.port, b.in, b.out = t.board.port, b.out, b.in
		t.board.sessions.LoadOrStore(b.in.tag, s)
		return func() { t.board.sessions.CompareAndDelete(b.in.tag, s) }
	}
	from := *s.socket.tcp.LocalAddr().(*net.TCPAddr)
	from.Port, b.to = 0, s.socket.tcp.Peer()
	port, err := nonblock.ListenDatagrams(from)
	if err != nil {
		return func() {}
	}
	b.port = port
	t.serveDatagrams(port, func([tagBytes]byte) *session { return s })
	return func() { port.Close() }
}

func newSealers(state *tls.ConnectionState) (dialler, listener sealer, err error) {
	secret, err := state.ExportKeyingMaterial("EXPERIMENTAL bodyline datagrams", nil, 2*(tagBytes+keyBytes))
	for _, s := range []*sealer{&dialler, &listener} {
		var block cipher.Block
		if err == nil {
			block, err = aes.NewCipher(secret[tagBytes:][:keyBytes])
		}
		if err == nil {
			s.tag, secret = [tagBytes]byte(secret), secret[tagBytes+keyBytes:]
			s.AEAD, err = cipher.NewGCM(block)
		}
	}
	return dialler, listener, err
}

// post sends a beat and some frames as a datagram. The caller holds s.mu.
func (s *session) post(frames []byte) {
	b := &s.bypass
	beat := s.link.Datagram(now())
	if b.port == nil {
		return
	}
	b.out.count++
	b.sealed = binary.BigEndian.AppendUint64(append(b.sealed[:0], b.out.tag[:]...), b.out.count)
	b.sealed = append(appendBeat(b.sealed, beat), frames...)
	head := b.sealed[:headBytes] // is the nonce too
	b.sealed = b.out.Seal(head, head, b.sealed[headBytes:], nil)
	if filter, ok := s.socket.Wire.(DatagramFilter); ok {
		to := b.to
		filter.Forward(b.sealed, func(p []byte) { b.port.Send(p, &to) })
	} else {
		b.port.Send(b.sealed, &b.to)
	}
}

// unseal returns the frames of a datagram, or nothing unless it is the peer's and the newest.
func (s *session) unseal(p []byte, from *nonblock.Address) []byte {
	if filter, ok := s.socket.Wire.(DatagramFilter); ok && !filter.Admits() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	b, count := &s.bypass, binary.BigEndian.Uint64(p[tagBytes:])
	if count <= b.in.count {
		return nil
	}
	frames, err := b.in.Open(p[headBytes:headBytes], p[:headBytes], p[headBytes:], nil)
	if err != nil {
		return nil
	}
	if b.in.count = count; !b.dialled {
		b.to = *from
	}
	return frames
}

func (s *session) receiveDatagram(r *bufio.Reader) {
	var f frame
	for f.read(r) == nil {
		switch f.kind {
		case frameBeat:
			s.arrive(f.beat, true)
		case frameOpinion:
			s.told(f.key, f.opinion)
		case frameControl:
			if s.receiveControl(r, &f, false) != nil {
				return
			}
		default:
			return
		}
	}
}
