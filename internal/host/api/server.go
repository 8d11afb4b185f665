// Package api serves a host's HTTP API: JSON for commands, JSON lines for streams, and the
// upgraded connection that the Go client uses. Nothing of a Body is served without a credential.
package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/lobby"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/host/stream"
)

// Server is the API of one host.
type Server struct {
	// Mux takes further routes. Guard them with Handle.
	Mux      *http.ServeMux
	host     *host.Host
	registry *component.Registry
	http     *http.Server
	// open ends at Close.
	open      context.Context
	stop      context.CancelCauseFunc
	passes    passes
	surveyor  report.Surveyor
	intakes   *stream.Intakes
	gate      *access.Gate
	places    sync.Map // of *places, by ident.Body
	strangers *lobby.Lobby
	guests    *lobby.Hall
	previewed atomic.Pointer[previewed]
}

// Handler answers a request that has been let in. It returns the JSON response, or nil if it has
// written its own.
type Handler func(*Request) (any, error)

// Request is an HTTP request with the Body that it is about.
type Request struct {
	*http.Request
	Writer http.ResponseWriter
	// Body hides the HTTP request's content, which Decode reads.
	Body  *host.Body
	Grant access.Grant

	intake stream.Intake
	places *places
}

// done is the response of a command that has nothing to report.
var done = struct{}{}

// New makes the API of a host. Programs are checked against the kinds in registry.
func New(h *host.Host, registry *component.Registry) *Server {
	ctx, stop := context.WithCancelCause(context.Background())
	s := &Server{Mux: http.NewServeMux(), host: h, registry: registry, stop: stop, gate: access.NewGate(h), intakes: stream.NewIntakes(h.Budget()), strangers: lobby.New(), guests: lobby.NewHall()}
	s.open = ctx
	s.http = s.serverOf(allowOrigins(s.Mux))
	s.route()
	for _, b := range h.Bodies() {
		go reportTallies(b)
	}
	return s
}

func (s *Server) serverOf(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           withDeadlines(handler),
		ReadHeaderTimeout: strangerPatience,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          log.New(io.Discard, "", 0),
		BaseContext:       func(net.Listener) context.Context { return s.open },
		ConnContext:       access.WithConn,
		ConnState:         s.track,
	}
}

func (s *Server) route() {
	s.Mux.HandleFunc("GET /healthz", s.health)
	s.Mux.HandleFunc("POST /v1/join", s.admit)
	s.Mux.HandleFunc("/v1/", func(w http.ResponseWriter, r *http.Request) {
		reply(w, http.StatusNotFound, api.Problem{Error: api.Errorf(body.Rejected, "the API has no %s %s", r.Method, r.URL.Path)})
	})

	s.Handle("GET /v1/status", api.Watch, inTurn(func(r *Request) (any, error) { return report.Status(r.Context(), r.Body) }))
	s.Handle("GET /v1/plan", api.Watch, inTurn(func(r *Request) (any, error) { return report.Plan(r.Context(), r.Body) }))
	s.Handle("GET /v1/history", api.Watch, inTurn(func(r *Request) (any, error) { return report.History(r.Context(), r.Body) }))
	s.Handle("GET /v1/losses", api.Watch, inTurn(func(r *Request) (any, error) { return report.Losses(r.Context(), r.Body) }))
	s.Handle("GET /v1/traffic", api.Watch, inTurn(func(r *Request) (any, error) { return report.Traffic(r.Context(), r.Body) }))
	s.Handle("GET /v1/settings", api.Watch, settings)
	s.Handle("GET /v1/stream", api.Watch, s.upgrade)
	s.handleFollowing("GET /v1/tap/{from}/{to}", tap)
	s.handleFollowing("GET /v1/watch/{output}", watch)

	s.Handle("POST /v1/send/{input}", api.Use, send, "sender", "timeout", "held_back")
	s.Handle("POST /v1/recv/{output}", api.Use, recv, "after", "count", "ack")
	s.Handle("POST /v1/call/{input}", api.Use, s.call, "timeout")
	s.Mux.HandleFunc(hookPattern, s.hook)
	s.Handle("POST /v1/ack", api.Use, ack)

	s.Handle("POST /v1/deploy", api.Owner, s.deploy)
	s.Handle("GET /v1/programs", api.Watch, inTurn(versions))
	s.Handle("GET /v1/programs/{version}", api.Owner, programText)
	s.Handle("POST /v1/invite", api.Owner, changing(s.invite))
	s.Handle("GET /v1/invites", api.Owner, invites)
	s.Handle("POST /v1/invites/revoke", api.Owner, changing(revokeInvite))
	s.Handle("POST /v1/release", api.Owner, changing(release))
	s.Handle("POST /v1/remove", api.Owner, changing(remove))
	s.Handle("POST /v1/keep", api.Owner, changing(keep))
	s.Handle("POST /v1/offer", api.Owner, changing(offer))
	s.Handle("GET /v1/tokens", api.Owner, tokens)
	s.Handle("POST /v1/tokens", api.Owner, changing(issueToken))
	s.Handle("POST /v1/tokens/revoke", api.Owner, changing(revokeToken))
	s.Handle("POST /v1/settle", api.Owner, changing(settle))
	s.Handle("POST /v1/dismiss", api.Owner, changing(dismiss))
	s.Handle("POST /v1/settings", api.Owner, changing(set))
	s.Handle("POST /v1/forgo", api.Owner, forgo)
	s.Handle("POST /v1/vouch", api.Watch, vouch) // It requires an owner itself.
	s.Handle("POST /v1/secrets", api.Owner, setSecret)
	s.Handle("GET /v1/backup", api.Owner, writeBackup)

	s.HandleMonitor("GET /v1/host/health", func(*Request) (any, error) { return s.surveyor.Within(s.host, 0), nil })
	s.routeValues()
	s.routeQuery()
	s.routeCoop()
	s.routeRelays()
	s.routeBackups()
	s.routeMQTT()
	s.routeHost()
	s.routeLogin()
}

// Handle adds a route about one Body, for callers who have at least the given role in it. Its query
// may have body and the parameters named.
func (s *Server) Handle(pattern string, role api.Role, handler Handler, parameters ...string) {
	parameters = append(parameters, "body")
	s.Mux.HandleFunc(pattern, s.guard(role, func(r *Request) (any, error) {
		if err := checkQuery(r.URL.RawQuery, parameters); err != nil {
			return nil, err
		}
		return handler(r)
	}))
}

func (s *Server) guard(role api.Role, handler Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		grant, err := s.Authenticate(r)
		if err == nil {
			err = grant.Allow(role)
		}
		var result any
		if err == nil {
			ctx := withDeadline(r)
			r = r.WithContext(access.WithCaller(ctx, grant.Caller(ctx)))
			if access.Overdue(ctx) {
				err = api.Errorf(body.Unavailable, "the host did not get to it in time")
			} else {
				result, err = handler(&Request{Request: r, Writer: w, Body: grant.Body, Grant: grant, intake: s.intakes.OfBody(grant.Body), places: s.placesOf(grant.Body.ID())})
			}
		}
		respond(w, result, err)
	}
}

// checkQuery keeps a slip, such as sendr= or dry_run= in a query, from passing for the default.
func checkQuery(text string, known []string) error {
	query, err := url.ParseQuery(text)
	if err != nil {
		return api.Errorf(body.Rejected, "the query: %v", err)
	}
	for name := range query {
		if !slices.Contains(known, name) {
			return api.Errorf(body.Rejected, "unknown parameter %q; this route takes %s", name, strings.Join(known, ", "))
		}
	}
	return nil
}

// Serve answers requests until Close.
func (s *Server) Serve() error {
	if err := s.http.Serve(s.host.Listener()); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// Close ends every request and stream.
func (s *Server) Close() {
	s.stop(errStopping)
	shutDown(s.http)
}

// shutDown leaves the handlers a moment to tell their clients to go elsewhere.
func shutDown(server *http.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), 250*time.Millisecond)
	defer cancel()
	_ = server.Shutdown(ctx)
	server.Close()
}

// health tells anyone whether the host works, and only the host's owner why not.
func (s *Server) health(w http.ResponseWriter, r *http.Request) {
	health := s.Survey()
	report := map[string]any{"healthy": health.Healthy}
	if s.isOwner(r) {
		report["storage"], report["stuck_bodies"] = health.Storage, health.Stuck
		report["peers"], report["peers_up"] = health.Peers, health.PeersUp
	}
	if report["healthy"] == true {
		reply(w, http.StatusOK, report)
	} else {
		reply(w, http.StatusServiceUnavailable, report)
	}
}

func reply(w http.ResponseWriter, status int, content any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(requestTimeout))
	setType(w, "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(content) // The caller may have gone.
}

func setType(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
}

const maxRequestBytes = 64 << 10

// cutReading makes a read of the request's content fail.
func (r *Request) cutReading() { _ = http.NewResponseController(r.Writer).SetReadDeadline(time.Now()) }

// Decode reads the request's JSON, if it has any. Unknown fields are mistakes.
func (r *Request) Decode(into any) error { return r.decodeUpTo(maxRequestBytes, into) }

func (r *Request) decodeUpTo(limit int64, into any) error {
	controller := http.NewResponseController(r.Writer)
	_ = controller.SetReadDeadline(time.Now().Add(requestTimeout))
	decoder := json.NewDecoder(transform.NewReader(http.MaxBytesReader(r.Writer, r.Request.Body, limit), unicode.BOMOverride(transform.Nop)))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if err == nil { // or 21,5 would pass for 21
		if _, err = decoder.Token(); !errors.Is(err, io.EOF) {
			err = cmp.Or(err, errors.New("there is more than one value"))
		}
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return api.Errorf(body.Rejected, "this request may be at most %d KiB", limit>>10)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return api.Errorf(body.Rejected, "the request's JSON: %v", err)
	}
	return controller.SetReadDeadline(time.Time{})
}

// Survey reports on the host and all its Bodies. The caller must not modify the result.
func (s *Server) Survey() *api.Survey { return s.surveyor.Within(s.host, report.SurveyLife) }
