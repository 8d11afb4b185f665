package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// Wire is the byte stream to a peer, beneath TLS.
type Wire interface {
	net.Conn
	// TryWrite writes as much of p as it can without waiting.
	TryWrite(p []byte) (int, error)
	// Unread reports whether a Read would return at once.
	Unread() bool
}

// unsentBytes bounds what the kernel holds beyond the bytes in flight. Whatever waits there
// can no longer be overtaken by a small message.
const unsentBytes = 64 << 10

// tcpWire is a Wire on a real socket.
type tcpWire struct{ *nonblock.Cork }

func (w tcpWire) limitUnsent() {
	// Without this option the link still works, and is only less fair.
	w.Control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes) })
}

// socket sits between TLS and the Wire. It notes when bytes arrive and, once corked, gathers
// TLS records so that any number of them cost one system call, and none of them blocks.
type socket struct {
	Wire
	tcp   tcpWire
	heard atomic.Int64
	// dialled is set at the end that did.
	dialled bool
	// relayed is set if it crosses a relay, and call too at the end that was called.
	relayed bool
	call    *incoming
	// heldUp is set when the link will not take a whole write.
	heldUp atomic.Bool
	// ordinaryBytes counts the messages of wire.Ordinary lanes that were queued since the last pace.
	ordinaryBytes atomic.Int64
	throttle      throttle

	corked bool
	mu     sync.Mutex // TLS may write an alert from the reading goroutine
	out    []byte
}

func newSocket(conn net.Conn) (*socket, error) {
	tcp, err := nonblock.Wrap(conn.(*net.TCPConn))
	bare := tcpWire{&nonblock.Cork{Conn: tcp}}
	return &socket{Wire: bare, tcp: bare}, err
}

// NetConn lets a loop find the descriptor, and a client's session the cork.
func (s *socket) NetConn() net.Conn { return s.tcp.Cork }

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.Wire.Read(p)
	if n > 0 {
		s.heard.Store(int64(now()))
	}
	return n, err
}

func (s *socket) Close() error {
	if s.call != nil {
		s.call.forget()
		s.call.End()
	}
	return s.Wire.Close()
}

// remoteIP is empty behind a relay.
func (s *socket) remoteIP() string {
	if s.relayed {
		return ""
	}
	ip, _, _ := net.SplitHostPort(s.RemoteAddr().String())
	return ip
}

func (s *socket) lastHeard() time.Duration { return time.Duration(s.heard.Load()) }

func (s *socket) Write(p []byte) (int, error) {
	if !s.corked {
		return s.Wire.Write(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.out == nil {
		s.out = wire.Borrow()
	}
	s.out = append(s.out, p...)
	return len(p), nil
}

// flush passes the gathered records to write, and reports whether it took them all.
func (s *socket) flush(write func(Wire, []byte) (int, error)) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.out) == 0 {
		return true, nil
	}
	n, err := s.TryWrite(s.out)
	if n < len(s.out) && err == nil {
		s.heldUp.Store(true)
		tried := n
		n, err = write(s.Wire, s.out[tried:])
		n += tried
	}
	if n == len(s.out) {
		wire.GiveBack(s.out)
		s.out = nil
	} else {
		s.out = s.out[:copy(s.out, s.out[n:])]
	}
	return len(s.out) == 0, err
}

var origin = time.Now()

// now is the transport's clock. It stands still during suspend, when the host was not listening.
func now() time.Duration { return time.Since(origin) }
