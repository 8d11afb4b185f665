package server

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

const (
	// maxLines is how many hosts a home may have.
	maxLines = 64
	// maxGuestLines is how many one source may have for homes that nobody admitted, since those cost nothing to make up.
	maxGuestLines = 256
	// lineBufferBytes is what the kernel keeps of a line, each way. Signals are tiny.
	lineBufferBytes = 16 << 10
)

// line is a host that waits for calls.
type line struct {
	conn   *tls.Conn
	home   *home
	label  string
	source netip.Prefix
	// guest says that its home had not been admitted when it came.
	guest bool
}

func (l *line) close() { l.conn.NetConn().Close() }

func (s *Server) openLine(raw *net.TCPConn, opening []byte) (serve func(), _ error) {
	beneath := &rewound{Conn: raw, reader: io.MultiReader(bytes.NewReader(opening), io.LimitReader(raw, maxOpeningBytes))}
	conn := tls.Server(beneath, s.tls)
	var hello relay.Hello
	if binary.Read(conn, binary.BigEndian, &hello) != nil {
		return nil, malformed
	}
	beneath.reader = raw
	_, _ = raw.SetReadBuffer(lineBufferBytes), raw.SetWriteBuffer(lineBufferBytes)
	key, _ := transport.KeyOf(new(conn.ConnectionState()))
	name := relay.Home(hello.Pass)
	l := &line{conn: conn, label: relay.Label(hello.Body, key), source: sourceOf(raw), guest: !s.admits(name)}
	if l.guest && !s.config.Open {
		_ = relay.Signal{Kind: relay.Unadmitted}.Write(conn)
		return nil, unadmitted
	}
	if err := s.addLine(l, name); err != nil {
		_ = relay.Signal{Kind: relay.Crowded}.Write(conn)
		return nil, err
	}
	return func() { s.serveLine(l) }, nil
}

// addLine takes the place of any line with the same label, which a host that has moved cannot close.
func (s *Server) addLine(l *line, name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.lines[l.label]; old != nil {
		s.dropLine(old)
	}
	switch l.home = s.homes[name]; {
	case !s.hasRoom(!l.guest) || l.guest && s.guestLines[l.source] >= maxGuestLines:
		return relayFull
	case l.home == nil:
		l.home = s.newHome(name)
	case len(l.home.lines) >= maxLines:
		return homeFull
	}
	s.lines[l.label], l.home.lines[l] = l, true
	if l.guest {
		s.guests++
		s.guestLines[l.source]++
	}
	return nil
}

// dropLine leaves the line's calls running. It needs s.mu.
func (s *Server) dropLine(l *line) {
	if !l.home.lines[l] {
		return
	}
	go l.close()
	delete(s.lines, l.label)
	delete(l.home.lines, l)
	if l.guest {
		s.guests--
		if s.guestLines[l.source]--; s.guestLines[l.source] == 0 {
			delete(s.guestLines, l.source)
		}
	}
	s.forgetIfIdle(l.home)
}

func (s *Server) serveLine(l *line) {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dropLine(l)
	}()
	// A host has no reason to send more than a Ping now and then, so a line is no way around its home's Rate.
	pings := rate.NewLimiter(1, 8)
	for err := (relay.Signal{Kind: relay.Welcome}).Write(l.conn); err == nil; {
		_ = l.conn.SetDeadline(time.Now().Add(relay.LineSilence))
		var signal relay.Signal
		if signal, err = relay.ReadSignal(l.conn); err != nil {
			return
		}
		switch {
		case signal.Kind == relay.Vouch && s.vouch(l, signal.Ticket):
		case !pings.Allow():
			time.Sleep(10 * time.Millisecond)
		case signal.Kind == relay.Disown:
			s.disown(l.home.name)
		case signal.Kind == relay.Ping, signal.Kind == relay.Heir && s.nameHeir(l, signal.Ticket.Home()):
			err = signal.Write(l.conn)
		}
	}
}
