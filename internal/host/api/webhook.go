package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/pipeline"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/access"
	"github.com/hearthnet/bodyline/internal/host/stream"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// hookPattern takes GET too, since that is all that many switches and doorbells can send.
const hookPattern = "/v1/hook/{input}"

// ServeWebhooks serves the one route for webhooks by plain HTTP, until Close.
func (s *Server) ServeWebhooks(listener net.Listener) {
	mux := http.NewServeMux()
	mux.HandleFunc(hookPattern, s.hook)
	plain := s.serverOf(mux)
	context.AfterFunc(s.open, func() { shutDown(plain) })
	go func() { _ = plain.Serve(listener) }() // It ends only by Close.
}

// hook takes its token from the query if need be. Addresses end up in logs and cross networks
// unencrypted, so it takes only a token that is good for nothing else.
func (s *Server) hook(w http.ResponseWriter, r *http.Request) {
	if token := r.URL.Query().Get("token"); token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	// The request's own context ends when a device closes its half of the connection.
	r = r.WithContext(context.WithoutCancel(r.Context()))
	owned, probes := "", r.Method == http.MethodHead || r.Method == http.MethodOptions
	s.guard(api.Hook, func(r *Request) (any, error) {
		owned = hookInput(r.Body.View(), r.Grant.Token)
		call := payload.Call{Query: ownQuery(r.URL.RawQuery), ContentType: r.Header.Get("Content-Type")}
		saved, err := s.takeHook(r, owned, &call)
		if err != nil && owned != "" && !probes {
			reportRefusal(r, owned, access.AsFailure(err), call.Content)
		}
		if err != nil && access.AsFailure(err).Unsure { // A device reads nothing but the status.
			fail(w, http.StatusGatewayTimeout, access.AsFailure(err))
			return nil, nil
		}
		return saved, err
	})(w, r)
	if owned == "" && !probes {
		s.tallyUnadmitted(r)
	}
}

// hookInput returns the input that a webhook's token was issued for, or "" for any other credential.
func hookInput(v *view.View, secret ident.Hash) string {
	for _, token := range v.Tokens {
		if token.Role == string(api.Hook) && token.Secret == secret {
			return token.Name
		}
	}
	return ""
}

// ownQuery returns a query without the parameters that choose the Body, so that no token becomes part of a value.
func ownQuery(query string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(query, "&"), func(pair string) bool {
		escaped, _, _ := strings.Cut(pair, "=")
		name, _ := url.QueryUnescape(escaped)
		return pair == "" || name == "token" || name == "body"
	}), "&")
}

// takeHook checks a request whose token is for the input owned, reads its content into call, and sends its value.
func (s *Server) takeHook(r *Request, owned string, call *payload.Call) (any, error) {
	switch input := r.PathValue("input"); {
	case input != owned:
		return nil, api.Errorf(api.Forbidden,
			"this webhook takes only the token from `bodyline token issue %s --role hook`; revoke this one if it travelled unencrypted", input)
	case r.Method != http.MethodGet && r.Method != http.MethodPost && r.Method != http.MethodPut:
		return nil, api.Errorf(body.Rejected, "a webhook takes GET, POST or PUT")
	}
	content, release, err := r.hookContent()
	defer release()
	if call.Content = content; err != nil {
		return nil, err
	}
	r.Grant.Role = api.Use // for this one value
	r.Request = r.WithContext(access.HookSpoken(r.Context()))
	return s.sendHook(r, *call)
}

// hookContent reads a webhook's content. A large one waits for a place, which release gives back.
func (r *Request) hookContent() (content []byte, release func(), err error) {
	controller, deadline := http.NewResponseController(r.Writer), time.Now().Add(requestTimeout)
	_ = controller.SetReadDeadline(deadline) // It fails only if the read will.
	release, limited := func() {}, http.MaxBytesReader(r.Writer, r.Request.Body, shape.MaxPayloadBytes)
	if content, err = io.ReadAll(io.LimitReader(limited, maxRequestBytes)); len(content) == maxRequestBytes {
		ctx, cancel := context.WithDeadline(r.Context(), deadline)
		defer cancel()
		if r.places.largeHooks.Acquire(ctx, 1) != nil {
			return content, release, errTooManyHooks
		}
		release = func() { r.places.largeHooks.Release(1) }
		content, err = io.ReadAll(io.MultiReader(bytes.NewReader(content), limited))
	}
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return content, release, api.Errorf(body.Rejected, "a webhook's content may be at most %d MiB", shape.MaxPayloadBytes>>20)
	} else if err != nil {
		return content, release, api.Errorf(body.Rejected, "the request's content broke off: %v", err)
	}
	return content, release, controller.SetReadDeadline(time.Time{})
}

var errTooManyHooks = &api.Error{Code: body.Unavailable, RetryAfter: time.Second, Reason: "too many webhooks are waiting on this host"}

var errInputReplaced = &api.Error{Code: body.Unavailable, RetryAfter: time.Second, Reason: "a deploy has just renamed or replaced this input"}

// hookSender names the sender after the request's Idempotency-Key, so that a repeat finds its value saved.
// Without that header, the sender has no name.
func hookSender(r *Request, route string) client.SenderOptions {
	key := r.Header.Get("Idempotency-Key")
	if key == "" {
		return client.SenderOptions{}
	}
	return client.SenderOptions{Name: record.KeySender(route, key)}
}

// firstNameOf returns that of the request's input, so that its key outlasts a rename.
func firstNameOf(r *Request) (string, error) {
	input, known := r.PathValue("input"), false
	if deployed := r.Body.Program(); deployed != nil {
		_, known = deployed.Index(input)
	}
	if !known && r.Header.Get("Idempotency-Key") != "" { // This member may have yet to hear of the rename.
		if _, err := stream.Latest(r.Context(), r.Body); err != nil {
			return "", access.WithDoubt(err, false)
		}
	}
	return r.Body.View().FirstName(input), nil
}

// sendHook reads a webhook's value in the program's zone, and sends it.
func (s *Server) sendHook(r *Request, call payload.Call) (client.Outcome, error) {
	deployed := r.Body.Program()
	if deployed == nil && !r.Body.View().Program.IsZero() {
		return client.Outcome{}, &api.Error{Code: body.Unavailable, RetryAfter: time.Second, Reason: "this host does not have the program yet"}
	}
	firstName, err := firstNameOf(r)
	if err != nil {
		return client.Outcome{}, err
	}
	now := time.Now().In(zoneOf(deployed))
	return s.sendOne(r, firstName, len(call.Content), func(t *value.Type) ([]byte, error) { return call.JSON(t, now) })
}

// sendOne fails with Unsure unless the value was saved, or certainly never will be.
//
// Most values take their credential's lane. One that is large, or has a key, gets a sender of its own. So does one that the lane
// has refused at once, since the lane may know the input's type only as it was before a deploy.
func (s *Server) sendOne(r *Request, firstName string, size int, read func(*value.Type) ([]byte, error)) (client.Outcome, error) {
	input, began := r.PathValue("input"), time.Now()
	sender := hookSender(r, firstName)
	if sender.Name != "" {
		return s.sendKeyed(r, firstName, sender, read)
	}
	if size >= maxRequestBytes {
		return s.sendAlone(r, input, sender, read)
	}
	switch o := s.laneOf(r).send(access.CallerOf(r.Context()), read); {
	case o.Outcome == client.Saved:
		return o, nil
	case o.Outcome == client.Unknown:
		return o, &api.Error{Code: body.Unavailable, Reason: o.Reason, Unsure: true}
	case time.Since(began) > laneLife:
		return o, api.Errorf(body.Unavailable, "%s: %s", o.Outcome, o.Reason)
	}
	return s.sendAlone(r, input, sender, read)
}

// sendKeyed sends nothing if the input has another first name once the sender is open, since a repeat would not find that sender.
func (s *Server) sendKeyed(r *Request, firstName string, sender client.SenderOptions, read func(*value.Type) ([]byte, error)) (client.Outcome, error) {
	input := r.PathValue("input")
	replaced := func() bool { return r.Body.View().FirstName(input) != firstName }
	o, err := s.sendAlone(r, input, sender, func(t *value.Type) ([]byte, error) {
		if replaced() {
			return nil, errInputReplaced
		}
		return read(t)
	})
	if err != nil && !access.AsFailure(err).Unsure && replaced() {
		return o, errInputReplaced
	}
	return o, err
}

// sendAlone waits for a place, and opens a sender for one value.
func (s *Server) sendAlone(r *Request, input string, sender client.SenderOptions, read func(*value.Type) ([]byte, error)) (client.Outcome, error) {
	waiting, cancel := context.WithTimeout(s.open, client.DefaultTimeout)
	defer cancel()
	if r.places.hooks.Acquire(waiting, 1) != nil {
		return client.Outcome{}, errTooManyHooks
	}
	defer r.places.hooks.Release(1)
	c, ctx, done := stream.LocalClient(s.open, r.Context(), r.Grant, r.intake)
	defer done()
	o, misfit, err := client.SendLoose(ctx, c, input, sender, read)
	switch {
	case o.Outcome == client.Saved:
		return o, nil
	case o.Outcome == client.Unknown && strings.Contains(o.Reason, pipeline.OtherValues):
		return o, api.Errorf(body.Rejected, "another value has been saved under this Idempotency-Key")
	case o.Outcome == client.Unknown:
		return o, &api.Error{Code: body.Unavailable, Reason: o.Reason, Unsure: true}
	case ctx.Err() != nil:
		return o, access.WithDoubt(context.Cause(ctx), false)
	case o.N == 0:
		return o, access.WithDoubt(err, false)
	case misfit:
		return o, api.Errorf(body.Rejected, "%s: %s", o.Outcome, o.Reason)
	default: // senders try again only after a 5xx
		return o, api.Errorf(body.Unavailable, "%s: %s", o.Outcome, o.Reason)
	}
}

// zoneOf returns the zone of a program's inputs and variables.
func zoneOf(deployed *body.Program) *time.Location {
	if deployed != nil {
		for i := range deployed.Instances {
			if zone := deployed.Instances[i].Zone; zone != nil {
				return zone
			}
		}
	}
	return time.UTC
}
