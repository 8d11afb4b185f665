// Package server is what `bodyline relay` runs. It is no member of any Body, and keeps nothing but its key and the names of the homes that it serves.
//
// Package relay has the protocol. Server.mu guards all that the Server knows of homes, lines and calls, and is never held while bytes move.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/descriptors"
	"github.com/hearthnet/bodyline/internal/host/lobby"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// The defaults of each home's share.
const (
	DefaultCalls = 128
	DefaultRate  = 4 << 20
)

// Config is what a Server starts from.
type Config struct {
	Folder Folder
	// Open serves the homes that have not been admitted too, while there is room.
	Open bool
	// Calls bounds each home's calls with a credential, and Rate the bytes a second that they carry, both ways together.
	Calls, Rate int
	Logger      *slog.Logger
}

// Server is one relay.
type Server struct {
	config     Config
	key        ident.Key
	tls        *tls.Config
	strangers  *lobby.Lobby
	counts     counts
	succession *succession
	// room is how many connections the lines and calls may have.
	room int

	mu    sync.Mutex
	homes map[string]*home
	lines map[string]*line
	calls map[relay.Ticket]*call
	// guests counts the connections of homes that only Open lets in, and guestLines their lines from each source.
	guests     int
	guestLines map[netip.Prefix]int
}

// New makes a Server, and a key for it if its folder has none.
func New(config Config) (*Server, error) {
	certificate, key, err := config.Folder.key()
	if err != nil {
		return nil, err
	}
	succession, err := newSuccession(config.Folder)
	if err != nil {
		return nil, err
	}
	config.Calls, config.Rate = cmp.Or(config.Calls, DefaultCalls), cmp.Or(config.Rate, DefaultRate)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Server{
		config: config, key: key, strangers: lobby.New(), room: descriptors.ForRelay(), counts: newCounts(), succession: succession,
		tls: &tls.Config{
			MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, Certificates: []tls.Certificate{certificate},
			ClientAuth: tls.RequireAnyClientCert, NextProtos: []string{relay.Protocol},
		},
		homes: map[string]*home{}, lines: map[string]*line{}, calls: map[relay.Ticket]*call{}, guestLines: map[netip.Prefix]int{},
	}, nil
}

// Key is that by which hosts know the relay.
func (s *Server) Key() ident.Key { return s.key }

// Serve relays until ctx ends. It returns once the listener and every connection are closed.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	tasks.Go(func() { s.watchFolder(ctx) })
	for {
		conn, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of file descriptors, most likely
			s.config.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(250 * time.Millisecond)
			continue
		}
		s.strangers.Enter(conn)
		// The handshake grows a stack that a line would keep, so what follows it gets a new one.
		tasks.Go(func() {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			next, err := s.receive(ctx, conn)
			s.strangers.Leave(conn)
			if err != nil {
				s.refuse(conn, err)
			}
			tasks.Go(func() {
				defer stop()
				defer conn.Close()
				if err == nil {
					next()
				}
			})
		})
	}
}

// receive finds out what a connection is for, and returns the function that serves it.
func (s *Server) receive(ctx context.Context, conn *net.TCPConn) (serve func(), _ error) {
	_ = conn.SetDeadline(time.Now().Add(openingTimeout))
	opening, err := readOpening(conn)
	switch {
	case err != nil:
		return nil, err
	case opening.answers != nil:
		return s.answer(conn, *opening.answers)
	case opening.isLine:
		return s.openLine(conn, opening.raw)
	}
	return s.ring(ctx, conn, opening)
}

// sourceOf groups the addresses that one subscriber is likely to have.
func sourceOf(conn net.Conn) netip.Prefix {
	ip := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 56))
	return source
}

// hasRoom reports whether a home may have more connections. Those that nobody admitted leave half for the others. It needs s.mu.
func (s *Server) hasRoom(admitted bool) bool {
	return len(s.lines)+2*len(s.calls) < s.room && (admitted || s.guests < s.room/2)
}
