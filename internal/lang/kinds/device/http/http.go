// Package http holds the kinds that call a web server: http, request and notify.
package http

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"mime"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// endpoint is a server that takes one request for each value. Values fill in the path's end,
// the query and the body, each escaped, and so cannot send a request anywhere else.
type endpoint struct {
	recipe device.Recipe
	// Either url is set, or urlSecret names a secret that holds it.
	url, urlSecret string
	method         string
	body           body
	headers        headers
	login          login
	trust          device.Trust
	timeout        time.Duration
	// answered is set if the component emits what the server says, and binary if it does so as bytes.
	answered, binary bool
	// reads has the names that it looks for in an answer.
	reads           string
	keepsConnection bool
	// outage is nil unless the block has that attribute.
	outage *component.OutageNotice
	// callers holds a *caller for each place.
	callers sync.Map
}

// caller is what one place remembers of the server.
type caller struct {
	http.Transport
	challenge atomic.Pointer[challenge]
	// turn is shared by first attempts, and held alone to answer a challenge. attempts counts those that have ended.
	turn     sync.RWMutex
	attempts atomic.Int64
}

func (e *endpoint) caller(site component.Site) *caller {
	kept, ok := e.callers.Load(device.Place(site))
	if !ok {
		dialer := func(scheme string) func(context.Context, string, string) (net.Conn, error) {
			return func(ctx context.Context, _, address string) (net.Conn, error) {
				return e.trust.Reach(ctx, site, &url.URL{Scheme: scheme, Host: address}, e.timeout)
			}
		}
		kept, _ = e.callers.LoadOrStore(device.Place(site), &caller{Transport: http.Transport{
			DisableKeepAlives: !e.keepsConnection, MaxIdleConnsPerHost: component.MaxParallel, IdleConnTimeout: time.Minute,
			DialContext: dialer("http"), DialTLSContext: dialer("https"),
		}})
	}
	return kept.(*caller)
}

// call is one request.
type call struct {
	Path  []string
	Query map[string]string
	Title string
	Body  string
	// Headers are those that the block computes, if it has any, and from version 7 on all that complete adds.
	Headers *map[string]string
	provenance
}

type provenance = device.Provenance

func Build(b component.Builder) component.Processor {
	from := b.From()
	e := newEndpoint(b, from, http.MethodPost)
	e.body = e.newBody(b, from)
	return e.declare(b, from, device.Blank, nil)
}

func BuildRequest(b component.Builder) component.Processor {
	from := b.From()
	e := newEndpoint(b, from, http.MethodGet)
	e.body = e.newBody(b, from)
	answers := device.NewAnswers(b, from)
	e.answered, e.binary = true, answers.Reader.Typ.Required().Kind() == value.KindBytes
	e.reads = fmt.Sprint(answers.Reader.Path, answers.Reader.Typ)
	return e.declare(b, from, device.Blank, answers)
}

func BuildNotify(b component.Builder) component.Processor {
	from := b.From()
	e := newEndpoint(b, from, http.MethodPost)
	e.body = e.bareBody(b, device.ValueOr(b, "message", from))
	e.declareOutage(b)
	return e.declare(b, from, device.TextOrBlank(b, "title", from), nil)
}

func newEndpoint(b component.Builder, from *component.Type, method string) *endpoint {
	e := &endpoint{
		recipe:  device.RecipeOf(b),
		method:  device.Choice(b, "method", method, "GET", "POST", "PUT", "PATCH", "DELETE"),
		login:   newLogin(b),
		timeout: device.Span(b, "timeout", device.DefaultTimeout),
	}
	e.headers = newHeaders(b, from)
	var u *url.URL
	if device.OneOf(b, "url", "url_secret") == "url_secret" {
		e.urlSecret = component.Required[string](b, "url_secret")
	} else {
		e.url = component.Required[string](b, "url")
		var err error
		if u, err = parseURL(e.url); err != nil {
			b.Fail("url", "%v", err)
		} else if u.User != nil {
			b.Fail("url", "a password here would be stored with the program; use username and password_secret")
		}
	}
	e.trust = device.NewTrust(b, u, device.TrustAttributes{})
	// On a kept connection, a server that has hung up cannot be told from one that took the
	// request first, and net/http would quietly send it again.
	e.keepsConnection = component.Optional(b, "repeatable", false)
	return e
}

func parseURL(text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
		return nil, errors.New("a URL looks like http://HOST/PATH or https://HOST/PATH")
	}
	u.RawQuery = strings.ReplaceAll(u.RawQuery, " ", "%20") // it is sent as written
	return u, nil
}

func (e *endpoint) declare(b component.Builder, from *component.Type, title device.Renderer, answers *device.Answers) component.Processor {
	path := device.Words(b, "url_path", from)
	var names []string
	var query []device.Renderer
	if b.Has("query") {
		for _, name := range b.Entries("query") {
			names, query = append(names, name), append(query, device.Text(b, "query."+name, from))
		}
	}
	_, _ = fmt.Fprint(e.recipe, e.body.contentType) // without a body, the method decides what is sent
	frame := device.FrameOf(e.url, e.urlSecret, e.method, e.body.contentType)
	if answers != nil {
		answers.ComeFrom(e.recipe, e.url, e.urlSecret, e.method, e.headers.constant, e.headers.secret, e.body.contentType)
	}
	said, routing := e.headers.split()
	e.recipe.Fix(said, e.body.contentType, e.body.form())
	effect := &device.Effect[call]{
		Actor: e, Limit: e.timeout, AtOnce: device.Parallel(b), Answers: answers, From: from, Recipe: e.recipe, Frame: frame,
		Address: []any{e.url, e.urlSecret, e.method, routing, e.headers.secret, e.login.username, e.login.passwordSecret, e.body.form()},
		Borrows: device.FrameOf(said, e.body.contentType),
	}
	effect.Complete = func(c *call) { c.Headers = complete(c.Headers, said, e.body.contentType) }
	effect.Prepare = func(at device.Moment, v component.Value) (c call, err error) {
		if c.Path, err = path(at, v); err != nil {
			return c, err
		}
		if i := slices.IndexFunc(c.Path, func(part string) bool { return part == "" || part == "." || part == ".." }); i >= 0 {
			return c, fmt.Errorf("%q cannot be a part of url_path", c.Path[i])
		}
		c.Query = make(map[string]string, len(names))
		for i, name := range names {
			if c.Query[name], err = query[i](at, v); err != nil {
				return c, err
			}
		}
		if c.Title, err = title(at, v); err != nil {
			return c, err
		}
		if c.Headers, err = e.headers.compute(at, v); err != nil {
			return c, err
		}
		c.Body, err = e.body.Render(at, v)
		return c, err
	}
	return effect.Declare(b)
}

func (e *endpoint) target(s *device.Secrets) (*url.URL, error) {
	if e.urlSecret == "" {
		return parseURL(e.url)
	}
	text, err := s.Get(e.urlSecret)
	if err != nil {
		return nil, err
	}
	u, err := parseURL(text)
	if err != nil {
		return nil, fmt.Errorf("secret %q: %w", e.urlSecret, err)
	}
	s.AddURL(u)
	return u, nil
}

func (e *endpoint) request(ctx context.Context, s *device.Secrets, c call) (*http.Request, error) {
	u, err := e.target(s)
	if err != nil {
		return nil, err
	}
	for _, part := range c.Path {
		u = u.JoinPath(url.PathEscape(part))
	}
	for _, name := range slices.Sorted(maps.Keys(c.Query)) {
		u.RawQuery = strings.TrimPrefix(u.RawQuery+"&"+url.QueryEscape(name)+"="+url.QueryEscape(c.Query[name]), "&")
	}
	request, err := http.NewRequestWithContext(ctx, e.method, u.String(), strings.NewReader(c.Body))
	if err != nil {
		return nil, errors.New("the URL is malformed")
	}
	if request.URL.User, err = e.login.user(s, u.User); err != nil {
		return nil, err
	}
	stated, contentType := e.headers.of(c.Headers, e.body.contentType)
	if contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	if c.Title != "" {
		request.Header.Set("Title", mime.BEncoding.Encode("utf-8", c.Title))
	}
	if err = stated.set(request.Header, s); err != nil {
		return nil, err
	}
	e.body.nameBoundary(request.Header, c.Body)
	request.Host = cmp.Or(request.Header.Get("Host"), request.Host) // net/http sends only this
	return request, nil
}

// Probe checks that this host has the secrets and can reach and trust the server. It sends no request.
func (e *endpoint) Probe(site component.Site) error {
	s := &device.Secrets{Site: site}
	request, err := e.request(context.Background(), s, call{})
	if err != nil {
		return s.Clean(err)
	}
	conn, err := e.trust.Reach(context.Background(), site, request.URL, device.DefaultTimeout)
	if err != nil {
		return s.Clean(err)
	}
	_ = conn.Close()
	return nil
}

func (e *endpoint) Perform(ctx context.Context, site component.Site, action component.Action, c call) (_ *device.Message, err error) {
	if c.Body, err = e.body.unwrap(c.Body); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	s, caller := &device.Secrets{Site: site, Public: e.reads}, e.caller(site)
	var resent resending
	response, err := caller.logIn(func() (*http.Response, error) { return e.attempt(ctx, caller, s, action, c, &resent) })
	if err != nil {
		return nil, resent.doubt(err)
	}
	defer response.Body.Close()
	data, err := e.conclude(response, s, cancel)
	err = resent.doubt(err)
	if wait := retryAfter(response); wait > 0 {
		return nil, component.RetryAfter{Err: err, Wait: wait}
	} else if err != nil {
		return nil, err
	}
	return new(s.Message(data)), nil
}

// attempt sends an action's request once.
func (e *endpoint) attempt(ctx context.Context, caller *caller, s *device.Secrets, action component.Action, c call, resent *resending) (*http.Response, error) {
	// Connecting can outlast the lease. GotConn runs on this goroutine, before anything is sent.
	var connected bool
	var lapsed error
	var answered atomic.Pointer[func()]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if lapsed = action.Lease(); lapsed != nil {
			_ = got.Conn.Close()
		} else {
			connected = true
			answered.Store(new(device.Recall(got.Conn, action.Lease, e.timeout)))
		}
	}, GetConn: func(string) {
		resent.happened = resent.happened || connected
	}, GotFirstResponseByte: func() {
		if stop := answered.Load(); stop != nil {
			(*stop)()
		}
	}})
	request, err := e.request(ctx, s, c)
	if err == nil {
		err = e.login.sign(request, caller.challenge.Load())
	}
	if err != nil {
		return nil, component.NotDone(s.Clean(err))
	}
	request.Header.Set("Idempotency-Key", cmp.Or(request.Header.Get("Idempotency-Key"), action.Token))
	request.Header.Set("Bodyline-Token", action.Token)
	request.Header.Set("Bodyline-Body", s.Site.Body())
	request.Header.Set("Bodyline-Epoch", strconv.FormatUint(action.Epoch, 10))
	request.Header.Set("Bodyline-Seq", strconv.FormatUint(action.Seq, 10))
	stated, _ := e.headers.of(c.Headers, "")
	stated.respell(request.Header)

	// The bare transport follows no redirect, which would take the secrets elsewhere.
	response, err := caller.RoundTrip(request)
	switch {
	case err != nil && (!connected || device.RefusedLate(err)):
		return nil, cmp.Or(lapsed, component.NotDone(s.Clean(err)))
	case err != nil:
		return nil, s.Clean(fmt.Errorf("no answer to the request: %w", err))
	}
	return response, nil
}

func (e *endpoint) Release(site component.Site) {
	if kept, ok := e.callers.LoadAndDelete(device.Place(site)); ok {
		kept.(*caller).CloseIdleConnections()
	}
}
