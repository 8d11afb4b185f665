package api

import (
	"cmp"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

const (
	// strangerPatience is how long a request's headers may take, and its content if no handler asks for that.
	strangerPatience = 10 * time.Second
	// requestTimeout is the same for content that is asked for, and for a client to take an answer.
	requestTimeout = 2 * time.Minute
)

// withDeadlines bounds what net/http itself reads and writes for a request. A route that streams lifts them.
func withDeadlines(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		controller := http.NewResponseController(w)
		if r.ContentLength != 0 { // Otherwise the server is reading ahead, and a deadline would end the request.
			_ = controller.SetReadDeadline(time.Now().Add(strangerPatience))
		}
		_ = controller.SetWriteDeadline(time.Now().Add(requestTimeout))
		handler.ServeHTTP(w, r)
	})
}

// track keeps a connection among the strangers' from its start until its end, or until it is recognised.
func (s *Server) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.strangers.Enter(conn)
	case http.StateClosed:
		s.strangers.Leave(conn)
		s.guests.Leave(conn)
	case http.StateHijacked:
		s.strangers.Leave(conn)
	case http.StateActive, http.StateIdle:
	}
}

var errCrowded = api.Errorf(body.Unavailable, "this host has no room for another connection with this credential; close some, or ask another member")

// seat recognises a Body's caller, if there is room. There always is for the host's own key.
func (s *Server) seat(r *http.Request, grant access.Grant) error {
	conn, ok := r.Context().Value(access.ConnKey{}).(net.Conn)
	if ok && grant.Key != grant.Here && !s.guests.Seat(conn, grant.Body.ID(), cmp.Or(grant.Token, grant.Key)) {
		return errCrowded
	}
	s.recognise(r)
	return nil
}

// recognise follows a good credential, whose answer may be a stream without end.
func (s *Server) recognise(r *http.Request) {
	if conn, ok := r.Context().Value(access.ConnKey{}).(net.Conn); ok {
		s.strangers.Leave(conn)
		transport.Vouch(conn)
		_ = conn.SetWriteDeadline(time.Time{})
	}
}

// stallBytes is how much a pacedWriter's client must read in each patience.
const stallBytes = 64 << 10

// pacedWriter cuts off a client that stops reading an answer which holds something that others need.
type pacedWriter struct {
	to       http.ResponseWriter
	patience time.Duration
}

func (w pacedWriter) Write(p []byte) (written int, err error) {
	controller := http.NewResponseController(w.to)
	stalled := time.AfterFunc(w.patience, func() { _ = controller.SetWriteDeadline(time.Now()) })
	defer stalled.Stop()
	for piece := range slices.Chunk(p, stallBytes) {
		n, err := w.to.Write(piece)
		if written += n; err != nil {
			return written, err
		}
		stalled.Reset(w.patience)
	}
	return written, controller.Flush()
}
