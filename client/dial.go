package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/host/mdns"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// dialTimeout covers one step of a dial on bad Wi-Fi. Nobody waits for it while another member answers.
const dialTimeout = 3 * time.Second

// longDialTimeout is as long as a host allows for a handshake and a request.
const longDialTimeout = 20 * time.Second

var errSlow = fmt.Errorf("silent for %v", dialTimeout)

// paceKey finds the timer of a paced attempt in its context.
type paceKey struct{}

// paced gives an attempt dialTimeout for each round trip. So a silent host is soon given up, but a distant one is not.
func paced[T any](ctx context.Context, t target, attempt func(context.Context, target) (T, error)) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(dialTimeout, func() { cancel(errSlow) })
	defer timer.Stop()
	value, err := attempt(context.WithValue(ctx, paceKey{}, timer), t)
	if err != nil && errors.Is(context.Cause(ctx), errSlow) {
		err = fmt.Errorf("%s: %w", cmp.Or(t.addr, t.name), errSlow)
	}
	return value, err
}

// heard notes that a round trip of a dial is over.
func heard(ctx context.Context) {
	if timer, ok := ctx.Value(paceKey{}).(*time.Timer); ok {
		timer.Reset(dialTimeout)
	}
}

// targets lists every known address of every member, home first. It needs c.mu.
func (c *Client) targets() []target {
	targets := []target{c.home}
	for _, member := range c.members {
		if member.Key == c.home.key {
			targets[0].name = member.Name
		}
		for _, addr := range member.Addrs {
			// A folder's own host has no other address that would do better than the local one.
			if member.Key != c.home.key || c.options.Token != "" && addr != c.home.addr {
				targets = append(targets, target{name: member.Name, addr: addr, key: member.Key})
			}
		}
	}
	return targets
}

// dial opens a TLS connection to a host that proves to have the target's key.
func (c *Client) dial(ctx context.Context, t target) (net.Conn, error) {
	dial := c.options.Dial
	if dial == nil {
		dial = dialTCP
	}
	c.yield(ctx, t)
	place, serverName := relay.Route(t.addr)
	conn, err := dial(ctx, place)
	if err != nil {
		return nil, err
	}
	heard(ctx)
	config := transport.ClientConfig(c.certificate, func(key ident.Key) bool { return key == t.key })
	config.ServerName = serverName
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		if errors.Is(err, transport.ErrWrongKey) && c.presumesIssuer(t) {
			return nil, api.Errorf(service.Unavailable, "the host at %s did not issue this token, so it must be named by its key: "+
				"give --key, as `bodyline status --json` lists it for that member", t.addr)
		}
		return nil, fmt.Errorf("%s: %w", t.addr, transport.Explain(err))
	}
	heard(ctx)
	return abrupt{secured}, nil
}

// presumesIssuer reports whether a target has the key of the token's issuer only because the user gave no other.
// Once a host has answered to that key, another at its address has replaced it, and naming that one would not help.
func (c *Client) presumesIssuer(t target) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isHome(t) && c.options.Token != "" && c.options.Key == "" && !c.introduced
}

func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := mdns.Dial(ctx, new(net.Dialer), addr)
	if err != nil {
		return nil, err
	}
	tcp, err := nonblock.Wrap(conn.(*net.TCPConn))
	return &nonblock.Cork{Conn: tcp}, err
}

// abrupt closes without TLS's farewell, whose write could wait for a host that has gone silent.
type abrupt struct{ *tls.Conn }

func (a abrupt) Close() error { return a.NetConn().Close() }

// newRequest addresses a request to the Body, with the credential. The path may have a query.
func (c *Client) newRequest(method, path string, content io.Reader) (*http.Request, error) {
	path, query, _ := strings.Cut(path, "?")
	c.mu.Lock()
	address := strings.TrimSuffix("https://bodyline"+path+"?"+url.Values{"body": {c.body}}.Encode()+"&"+query, "&")
	c.mu.Unlock()
	request, err := http.NewRequest(method, address, content)
	if err == nil && c.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.options.Token)
	}
	return request, err
}

// pathOf escapes each name as one segment. A dot is escaped too, or a key of ".." would lead elsewhere.
func pathOf(path string, names ...string) string {
	for _, name := range names {
		path += "/" + strings.ReplaceAll(url.PathEscape(name), ".", "%2E")
	}
	return path
}

// exchange makes one request. A refusal comes back as a *api.Error.
func exchange(w io.Writer, r *bufio.Reader, request *http.Request) (*http.Response, error) {
	// A host that refuses early stops reading, and its answer says more than the failed write.
	writeErr := request.Write(w)
	response, err := http.ReadResponse(r, request)
	if err != nil {
		return nil, errors.Join(writeErr, err)
	}
	if response.StatusCode < http.StatusBadRequest {
		return response, nil
	}
	var problem api.Problem
	if json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&problem) != nil || problem.Error == nil {
		return nil, api.Errorf(service.Rejected, "the host answered %s", response.Status)
	}
	return nil, problem.Error
}

// race attempts all targets at once, and returns the first result that is ideal. Failing that it
// returns the first of the others, once no more can come or grace has passed since that one came.
// If none succeeds, the error is the most telling one.
func race[T io.Closer](ctx context.Context, targets []target, grace time.Duration,
	attempt func(context.Context, target) (T, error), ideal func(T) bool,
) (best T, err error) {
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	over := make(chan struct{})
	defer close(over)
	for _, t := range targets {
		go func() {
			value, err := paced(ctx, t, attempt)
			select {
			case results <- result{value, err}:
			case <-over:
				if err == nil {
					value.Close()
				}
			}
		}()
	}
	var failures []error
	var expired <-chan time.Time
	for range targets {
		select {
		case <-expired:
			return best, nil
		case r := <-results:
			switch {
			case r.err != nil:
				failures = append(failures, r.err)
			case expired == nil:
				best, expired = r.value, time.After(grace)
				if ideal(best) {
					return best, nil
				}
			case ideal(r.value):
				best.Close()
				return r.value, nil
			default:
				r.value.Close()
			}
		}
	}
	if expired != nil {
		return best, nil
	}
	return best, telling(failures)
}

// telling prefers what a host said to why a host could not be reached.
func telling(failures []error) *api.Error {
	var said *api.Error
	answers := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errors.As(err, new(*api.Error)) })
	if len(answers) > 0 && errors.As(answers[0], &said) {
		// A member that has only just joined knows neither the Body nor its tokens. A denial ends
		// every receiver, so it takes a second, unless there is nobody else to ask.
		if said.Code == api.Denied && len(answers) == 1 && len(failures) > 1 {
			return api.Errorf(service.Unavailable, "only one member answers, and it says: %s", said.Reason)
		}
		return said
	}
	if len(failures) == 0 {
		return api.Errorf(service.Unavailable, "no other member can be dialled")
	}
	hint := "is `bodyline run` running?"
	if errors.Is(failures[0], errSlow) {
		hint = "it may be off, paused, cut off or too far away"
	}
	return api.Errorf(service.Unavailable, "no host of this Body answers (%v); %s", failures[0], hint)
}
