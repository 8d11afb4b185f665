package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// confinedRoutes are all that a token with a Scope may use. Each checks the name that it is given.
var confinedRoutes = []string{"GET /v1/stream", "GET /v1/watch/{output}", "POST /v1/send/{input}", "POST /v1/recv/{output}", "POST /v1/ack", "POST /v1/call/{input}", queryPattern}

// Authenticate finds the Body that a request is about: the one named by its "body" parameter, or
// the only one that its credential is good for.
func (s *Server) Authenticate(r *http.Request) (access.Grant, error) {
	var key ident.Key
	var bearer *api.Bearer
	if header := r.Header.Get("Authorization"); header == "" {
		key, _ = transport.KeyOf(r.TLS)
	} else {
		scheme, token, _ := strings.Cut(header, " ")
		parsed, err := api.ParseBearer(token)
		if err != nil || !strings.EqualFold(scheme, "Bearer") {
			return access.Grant{}, access.ErrDenied
		}
		bearer = &parsed
	}
	grant, err := s.gate.Admit(r.Context(), bearer, key, r.URL.Query().Get("body"))
	if err != nil {
		return access.Grant{}, err
	}
	if grant.Scope != nil && !slices.Contains(confinedRoutes, r.Pattern) {
		return access.Grant{}, access.ErrConfined
	}
	if grant.Role == api.Family && !strings.Contains(r.Pattern, " /v1/page/") {
		return access.Grant{}, access.ErrFamily
	}
	if err := s.seat(r, grant); err != nil {
		return access.Grant{}, err
	}
	return grant, nil
}

// isOwner reports whether a request was made with the host's own key. That counts for nothing through a relay, which one Body has chosen.
func (s *Server) isOwner(r *http.Request) bool {
	key, ok := transport.KeyOf(r.TLS)
	if !ok || key != s.host.Key() || isRelayed(r) {
		return false
	}
	s.recognise(r)
	return true
}

// HandleMonitor adds a route that only reads about the host, for its own key or its monitor token.
func (s *Server) HandleMonitor(pattern string, handler Handler) {
	s.Mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if isRelayed(r) || !s.isOwner(r) && !s.host.IsMonitorToken(bearerOf(r)) {
			respond(w, nil, api.Errorf(api.Denied, "this needs the host's own key, or a token from `bodyline metrics --new-token`"))
			return
		}
		result, err := handler(&Request{Request: r, Writer: w})
		respond(w, result, err)
	})
}

func isRelayed(r *http.Request) bool {
	_, relayed := access.RelayedFor(r.Context())
	return relayed
}

func bearerOf(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}
