package api

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/host/upgrade"
)

// ServeUpgrades lets the host's own key, or an owner of any of its Bodies, bring it a binary. Which
// binaries it takes, and when it restarts, is for the host to say.
func (s *Server) ServeUpgrades(in *upgrade.Installer) {
	handle := func(pattern string, handler Handler) {
		forOwners := s.guard(api.Owner, handler)
		s.Mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if !s.isOwner(r) {
				forOwners(w, r)
				return
			}
			result, err := handler(&Request{Request: r, Writer: w})
			respond(w, result, err)
		})
	}
	handle("GET /v1/upgrade", func(r *Request) (any, error) { return in.Installation(r.Context()) })
	handle("POST /v1/upgrade/offer", taking(func(ctx context.Context, b signed.Binary) (any, error) { return in.Offer(ctx, b) }))
	handle("POST /v1/upgrade/trial", taking(func(ctx context.Context, t api.Trial) (any, error) { return done, in.Try(ctx, t) }))
	handle("POST /v1/upgrade/verdict", taking(func(ctx context.Context, v api.Verdict) (any, error) { return done, in.Judge(ctx, v) }))
	handle("POST /v1/upgrade/word", taking(func(_ context.Context, w api.Word) (any, error) { return done, in.TakeWord(w) }))
	handle("PUT /v1/upgrade/binary/{digest}/{offset}", func(r *Request) (any, error) {
		at, err := strconv.ParseInt(r.PathValue("offset"), 10, 64)
		if err != nil {
			return nil, err
		}
		_ = http.NewResponseController(r.Writer).SetReadDeadline(time.Now().Add(requestTimeout))
		piece, err := io.ReadAll(http.MaxBytesReader(r.Writer, r.Request.Body, api.PieceBytes))
		if err != nil {
			return nil, err
		}
		return done, in.Receive(r.PathValue("digest"), at, piece)
	})
}
