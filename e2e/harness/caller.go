package harness

import (
	"crypto/tls"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// Caller makes plain HTTP requests, as curl would.
type Caller struct {
	T           testing.TB
	Host        bodyline.Contact
	Token       string
	Certificate *tls.Certificate
}

// Issue returns a caller of the host that issued its token.
func Issue(t testing.TB, dir, role string) Caller {
	token := Fetch[bodyline.Token](t, "token", "issue", role, "--role", role, "--dir", dir)
	bearer, err := api.ParseBearer(token.Token)
	Must(t, err)
	// Another host may not have heard of the token yet.
	issuer := slices.IndexFunc(token.Hosts, func(h api.Contact) bool { return h.Key == bearer.Issuer })
	return Caller{T: t, Host: token.Hosts[issuer], Token: token.Token}
}

// Confined issues a token with the given flags, for a caller of the device.
func (d *Device) Confined(name string, flags ...string) Caller {
	token := Fetch[bodyline.Token](d.T, append([]string{"token", "issue", name, "--dir", d.Dir}, flags...)...)
	here := slices.IndexFunc(token.Hosts, func(h api.Contact) bool { return h.Name == d.Name })
	return Caller{T: d.T, Host: token.Hosts[here], Token: token.Token}
}

// As gives the flags with which a token is used at a device.
func (d *Device) As(token bodyline.Token, args ...string) []string {
	for _, host := range token.Hosts {
		if host.Name == d.Name {
			args = append(args, "--addr", host.Addrs[0], "--key", host.Key.String())
		}
	}
	return append(args, "--token", token.Token)
}

// HookAt returns a caller of the webhook "in" at a device.
func HookAt(d *Device) Caller {
	c := Issue(d.T, d.Dir, "watch")
	c.Token = Fetch[bodyline.Token](d.T, "token", "issue", "in", "--role", "hook", "--dir", d.Dir).Token
	return c
}

func (c Caller) Open(route, content string) *http.Response {
	c.T.Helper()
	response, err := c.Try(route, content)
	Must(c.T, err)
	return response
}

func (c Caller) Try(route, content string) (*http.Response, error) {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(c.T.Context(), method, "https://"+c.Host.Addrs[0]+path, strings.NewReader(content))
	if err != nil {
		return nil, err
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	pinned := transport.ClientConfig(c.Certificate, func(key ident.Key) bool { return key == c.Host.Key })
	return (&http.Client{Timeout: Patience, Transport: &http.Transport{TLSClientConfig: pinned, DisableKeepAlives: true}}).Do(request)
}

func (c Caller) Finish(response *http.Response, status int, saying string) string {
	c.T.Helper()
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != status || !strings.Contains(string(content), saying) {
		c.T.Fatalf("%s: %s (%v), want %d and %q\n%.500s", response.Request.URL, response.Status, err, status, saying, content)
	}
	return string(content)
}

func (c Caller) Expect(route, content string, status int, saying string) string {
	c.T.Helper()
	return c.Finish(c.Open(route, content), status, saying)
}
