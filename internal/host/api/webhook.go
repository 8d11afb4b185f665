package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/pipeline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
)

// hookPattern takes GET too, since that is all that many switches and doorbells can send.
const hookPattern = "/v1/hook/{input}"

// ServeWebhooks serves the one route for webhooks by plain HTTP, until Close.
func (s *Server) ServeWebhooks(addr string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc(hookPattern, s.hook)
	plain := s.serverOf(mux)
	context.AfterFunc(s.open, func() { shutDown(plain) })
	go func() { _ = plain.Serve(listener) }() // It ends only by Close.
	return nil
}

// hook takes its token from the query if need be. Addresses end up in logs and cross networks
// unencrypted, so it takes only a token that is good for nothing else.
func (s *Server) hook(w http.ResponseWriter, r *http.Request) {
	if token := r.URL.Query().Get("token"); token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	// The request's own context ends when a device closes its half of the connection.
	r = r.WithContext(context.WithoutCancel(r.Context()))
	s.guard(protocol.Hook, func(r *Request) (any, error) {
		owned := hookInput(r.Grant)
		var content bytes.Buffer
		r.Request.Body = io.NopCloser(io.TeeReader(r.Request.Body, &content))
		saved, err := s.takeHook(r, owned)
		switch {
		case err == nil:
		case access.AsFailure(err).Unsure: // A device reads nothing but the status.
			fail(w, http.StatusGatewayTimeout, access.AsFailure(err))
			return nil, nil
		case owned != "" && r.Method != http.MethodHead && r.Method != http.MethodOptions: // Those two only probe.
			reportRefusal(r, owned, access.AsFailure(err), content.Bytes())
		}
		return saved, err
	})(w, r)
}

// hookInput returns the input that a webhook's token was issued for, or "" for any other credential.
func hookInput(g access.Grant) string {
	for _, token := range g.Body.View().Tokens {
		if g.Role == protocol.Hook && token.Secret == g.Token {
			return token.Name
		}
	}
	return ""
}

// takeHook checks a request whose token is for the input owned, and sends its value.
func (s *Server) takeHook(r *Request, owned string) (any, error) {
	if err := checkQuery(r.URL.RawQuery, []string{"token", "value", "text", "body"}); err != nil {
		return nil, err
	}
	switch input := r.PathValue("input"); {
	case input != owned:
		return nil, protocol.Errorf(protocol.Forbidden,
			"this webhook takes only the token from `bodyline token issue %s --role hook`; revoke this one if it travelled unencrypted", input)
	case r.Method != http.MethodGet && r.Method != http.MethodPost && r.Method != http.MethodPut:
		return nil, protocol.Errorf(body.Rejected, "a webhook takes GET, POST or PUT")
	}
	value, err := hookValue(r, r.URL.Query())
	if err != nil {
		return nil, err
	}
	r.Grant.Role = protocol.Use // for this one value
	return s.sendOne(r, value.Bytes())
}

// hookSender names the sender after the request's Idempotency-Key, so that a repeat finds its value saved.
// Without that header, the sender has no name.
func hookSender(r *Request) client.SenderOptions {
	key := r.Header.Get("Idempotency-Key")
	if key == "" {
		return client.SenderOptions{}
	}
	return client.SenderOptions{Name: fmt.Sprintf("~hook-%.32s", ident.Sum([]byte(r.PathValue("input")+" "+key)))}
}

// hookValue returns a request's value as one line of JSON.
func hookValue(r *Request, query url.Values) (*bytes.Buffer, error) {
	var value json.RawMessage
	switch {
	case len(query["text"])+len(query["value"]) > 1:
		return nil, protocol.Errorf(body.Rejected, "give one value, not several")
	case !utf8.ValidString(query.Get("text")):
		return nil, protocol.Errorf(body.Rejected, "text= is not UTF-8")
	case query.Has("text"):
		value = wire.MustJSON(query.Get("text"))
	case query.Has("value"):
		value = []byte(query.Get("value"))
	default:
		if err := r.Decode(&value); err != nil {
			return nil, err
		}
	}
	var line bytes.Buffer
	if err := json.Compact(&line, value); err != nil {
		return nil, protocol.Errorf(body.Rejected, "give one value: JSON as the request's content or in value=, or a string in text= (%v)", err)
	}
	return &line, nil
}

// lastOutcome keeps what became of a single value.
type lastOutcome struct{ client.Outcome }

func (l *lastOutcome) Print(o client.Outcome) error { l.Outcome = o; return nil }
func (*lastOutcome) Flush() error                   { return nil }

// sendOne fails with Unsure unless the value was saved, or certainly never will be.
func (s *Server) sendOne(r *Request, line []byte) (client.Outcome, error) {
	if !r.places.hooks.TryAcquire(1) {
		return client.Outcome{}, &protocol.Error{Code: body.Unavailable, RetryAfter: time.Second, Reason: "too many webhooks are waiting on this host"}
	}
	defer r.places.hooks.Release(1)
	c, ctx, done := stream.LocalClient(s.open, r.Context(), r.Grant, r.intake)
	defer done()
	var last lastOutcome
	err := c.SendLines(ctx, r.PathValue("input"), hookSender(r), bytes.NewReader(line), &last)
	switch o := last.Outcome; {
	case o.Outcome == client.Saved:
		return o, nil
	case o.Outcome == client.Unknown && strings.Contains(o.Reason, pipeline.OtherValues):
		return o, protocol.Errorf(body.Rejected, "another value has been saved under this Idempotency-Key")
	case o.Outcome == client.Unknown:
		return o, &protocol.Error{Code: body.Unavailable, Reason: o.Reason, Unsure: true}
	case ctx.Err() != nil:
		return o, access.WithDoubt(context.Cause(ctx), false)
	case o.N == 0:
		return o, access.WithDoubt(err, false)
	case misfits(r, line, o.Reason) || strings.Contains(o.Reason, pipeline.ErrHalfPair.Error()):
		return o, protocol.Errorf(body.Rejected, "%s: %s", o.Outcome, o.Reason)
	default: // senders try again only after a 5xx
		return o, protocol.Errorf(body.Unavailable, "%s: %s", o.Outcome, o.Reason)
	}
}

// misfits reports whether a value was refused for not being of its input's type. Any other reason may
// come from a member whose program is out of date.
func misfits(r *Request, text []byte, reason string) bool {
	program := r.Body.Program()
	if program == nil {
		return false
	}
	for at, c := range program.Components {
		if inbox := program.Instances[at].Inbox; c.Name == r.PathValue("input") && inbox != nil {
			_, err := inbox.FromJSON(nil, text)
			return err != nil && strings.Contains(reason, err.Error())
		}
	}
	return false
}
