package api

import (
	"io"
	"net/http"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
)

func (s *Server) upgrade(r *Request) (any, error) {
	if r.Header.Get("Upgrade") != protocol.Upgrade {
		return nil, api.Errorf(body.Rejected, "this host speaks the stream protocol %s", protocol.Upgrade)
	}
	if r.Grant.Role == "" {
		return nil, r.Grant.Allow(api.Use)
	}
	memberRun, err := access.Alive(r.Context(), r.Body)
	if err != nil {
		return nil, err
	}
	conn, buffered, err := http.NewResponseController(r.Writer).Hijack()
	if err != nil {
		return nil, err
	}
	defer s.guests.Leave(conn)
	defer conn.Close()
	if buffered.Reader.Buffered() > 0 {
		return nil, nil // A client speaks only after the hello.
	}
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol.Upgrade+"\r\n\r\n"); err == nil {
		r.intake.Client = r.Header.Get(protocol.ClientHeader)
		stream.Serve(r.Context(), r.Grant, r.intake, memberRun, conn, nil)
	}
	return nil, nil
}
