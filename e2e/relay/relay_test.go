package relay

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// webCertificate stands in for one that a public authority has signed. It is its own authority.
func webCertificate(t *testing.T, name string) (chain, key string) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	Must(t, err)
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	template.Subject.CommonName = "test authority"
	der, err := x509.CreateCertificate(rand.Reader, template, template, &private.PublicKey, private)
	Must(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(private)
	Must(t, err)
	return Write(t, "chain.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))),
		Write(t, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})))
}

// askThrough makes a request at a relayed address, and returns the status and the answer.
func askThrough(t *testing.T, addr, method, path, bearer string, keys ...tls.Certificate) (int, string) {
	t.Helper()
	place, serverName := relay.Route(addr)
	transport := &http.Transport{TLSClientConfig: &tls.Config{ServerName: serverName, InsecureSkipVerify: true, Certificates: keys}}
	defer transport.CloseIdleConnections()
	request, err := http.NewRequest(method, "https://"+place+path, nil)
	Must(t, err)
	if bearer != "" {
		request.Header.Set("Authorization", "Bearer "+bearer)
	}
	response, err := transport.RoundTrip(request)
	Must(t, err)
	answer, err := io.ReadAll(response.Body)
	Must(t, err)
	return response.StatusCode, string(answer)
}

func TestOneBodysRelayOpensNothingElseOfASharedHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	at := RelayOn(NewDevice(t, "relay"), "--open")
	d := NewDevice(t, "shared").Found("storage")
	quiet := d.AwaitUp().Body
	loud := Fetch[api.Membership](t, "init", "--another", "--name", "shared", "--dir", d.Dir).Body
	Eventually(t, "the second Body", func() bool { return Attempt(t, "", "label", "name=loud", "--body", loud, "--dir", d.Dir).Status == 0 })

	// A later Body cannot have its host dial the operator's network by calling it a relay.
	Expect(t, 0, "allow network "+at.Listen, "", "set", "relay", at.Relay, "--body", loud, "--dir", d.Dir)
	Expect(t, 0, "does not serve shared", "", "status", "--body", loud, "--dir", d.Dir)
	d.Do("allow", "network", at.Listen, "--body", loud)
	reach := d.AwaitRelays("--body", loud)[0]
	addr, home := reach.Addr, reach.Home

	tokenOf := func(body string) string {
		return Fetch[api.Token](t, "token", "issue", "t", "--role", "owner", "--body", body, "--dir", d.Dir).Token
	}
	link, err := url.Parse(Fetch[api.PageLink](t, "page", "--body", quiet, "--dir", d.Dir).URLs[0])
	Must(t, err)
	identity, err := hostdir.Inspect(d.Dir)
	Must(t, err)
	own, quietToken := []tls.Certificate{identity.Certificate}, tokenOf(quiet)
	for _, c := range []struct {
		method, path, bearer string
		keys                 []tls.Certificate
		served               bool
	}{
		{"GET", "/v1/status", tokenOf(loud), nil, true},
		{"GET", "/v1/bodies", "", own, true},
		{"GET", "/v1/status", "", nil, false},
		{"GET", "/v1/page/layout", "", nil, false},
		{"GET", "/v1/status", quietToken, nil, false},
		{"GET", "/v1/status?body=" + quiet, quietToken, nil, false},
		{"GET", "/v1/status?body=" + quiet[:12], "", own, false},
		{"POST", "/v1/page/login", link.Fragment, nil, false},
		{"GET", "/v1/host/bodies", "", own, false},
		{"GET", "/metrics", strings.TrimSpace(d.Do("metrics", "--new-token")), nil, false},
	} {
		if status, answer := askThrough(t, addr, c.method, c.path, c.bearer, c.keys...); (status == http.StatusOK) != c.served || strings.Contains(answer, quiet) {
			t.Errorf("%s %s: %d %.200s", c.method, c.path, status, answer)
		}
	}
	// Any watcher may read the history, and must not be able to pose as the home.
	d.Do("set", "errors-keep", "5", "--body", loud)
	var secret ident.Hash
	Eventually(t, "the secret in the host's folder", func() bool {
		identity, err := hostdir.Inspect(d.Dir)
		Must(t, err)
		for _, v := range identity.Views {
			secret = cmp.Or(secret, v.Settings.RelaySecret)
		}
		return !secret.IsZero()
	})
	if history := d.Do("history", "--json", "--body", loud); strings.Contains(history, secret.String()) {
		t.Error("the history shows the relay's secret")
	}
	if again := d.AwaitRelays("--body", loud)[0]; again.Home != home {
		t.Errorf("another setting has made the home %s of %s", again.Home, home)
	}

	d.Do("set", "relay", "none", "--body", loud)
	Eventually(t, "the way in closed", func() bool {
		return strings.Contains(Attempt(t, "", "status", "--addr", addr, "--token", quietToken).Stderr, "not connected to this relay")
	})
}

func TestHostsWithoutAPortServeABrowserAndAGoClientThroughARelay(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	at := RelayOn(NewDevice(t, "relay"), "--open", "--advertise", "localhost")
	hub, phone := NewDevice(t, "hub"), NewDevice(t, "phone")
	hub.Listen, phone.Listen = "none", "none"
	hub.Found("storage,display")
	Expect(t, 1, "bodyline set relay", "", "invite", "--dir", hub.Dir)
	Expect(t, 2, "is no relay", "", "set", "relay", at.Listen, "--dir", hub.Dir)
	hub.Do("set", "relay", at.Relay)
	reach := hub.AwaitRelays()[0]
	phone.Join(hub, "sensor").AwaitUp("hub")
	hub.Do("deploy", Sums)

	// The certificate is for browsers. Everyone else still gets the host's own key.
	chain, key := webCertificate(t, reach.Name)
	Expect(t, 1, "does not match", "", "certificate", "add", chain, func() string { _, other := webCertificate(t, "other"); return other }(), "--dir", hub.Dir)
	hub.Do("certificate", "add", chain, key)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(Read(t, chain)))
	checked, err := tls.DialWithDialer(&net.Dialer{Timeout: Patience}, "tcp", at.Listen, &tls.Config{ServerName: reach.Name, RootCAs: roots})
	Must(t, err)
	checked.Close()

	c, err := bodyline.Connect(bodyline.Options{Addr: reach.Addr, Token: Fetch[api.Token](t, "token", "issue", "app", "--dir", hub.Dir).Token})
	Must(t, err)
	defer c.Close()
	SendNumbers(t, phone.Dir, 1, 3)
	if status, err := c.Status(t.Context()); err != nil || status.Program != "sums" {
		t.Fatalf("the Go client sees %+v: %v", status, err)
	}
	ReceiveSums(t, phone.Dir, 1, 3)

	links := Fetch[api.PageLink](t, "page", "--dir", hub.Dir).URLs
	link := links[len(links)-1]
	if !strings.HasPrefix(link, "https://"+reach.Name+":") {
		t.Fatalf("the links are %q", links)
	}
	b := NewBrowser(t) // It takes every name under localhost for this machine.
	b.Open(link)
	b.Await(`document.body.innerText.includes("Numbers")`)
}

// watchedConn says when it is closed.
type watchedConn struct {
	net.Conn
	closed func()
}

func (w watchedConn) Close() error {
	w.closed()
	return w.Conn.Close()
}

func TestAClientLeavesTheRelayOnceItCanDialTheHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	at := RelayOn(NewDevice(t, "relay"), "--open")
	d := NewDevice(t, "hub").Found("storage,sensor,display")
	d.Do("deploy", Sums)
	d.Do("set", "relay", at.Relay)
	var atHome atomic.Bool
	var relayed atomic.Int64
	c, err := bodyline.Connect(bodyline.Options{
		Addr: d.AwaitRelays()[0].Addr, Token: Fetch[api.Token](t, "token", "issue", "app", "--dir", d.Dir).Token,
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != at.Listen && !atHome.Load() {
				return nil, errors.New("no route")
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			if err != nil || addr != at.Listen {
				return conn, err
			}
			relayed.Add(1)
			return watchedConn{conn, sync.OnceFunc(func() { relayed.Add(-1) })}, nil
		},
	})
	Must(t, err)
	defer c.Close()
	receiver, err := c.Receiver(t.Context(), "screen", bodyline.ReceiverOptions{})
	Must(t, err)
	defer receiver.Close(t.Context())
	receive := func(n int) {
		SendNumbers(t, d.Dir, n, n)
		delivery, err := receiver.Next(t.Context())
		Must(t, err)
		CheckSum(t, delivery, n)
	}
	receive(1)
	atHome.Store(true)
	Eventually(t, "no connection to the relay", func() bool { return relayed.Load() == 0 })
	receive(2)
}

func TestAnOperatorFindsEachBodyOfASharedHostThroughItsRelay(t *testing.T) {
	t.Parallel()
	at := RelayOn(NewDevice(t, "relay"), "--open")
	d, operator := NewDevice(t, "shared"), t.TempDir()
	d.Listen = "none"
	bodies := []string{d.Found("storage").AwaitUp().Body, Fetch[api.Membership](t, "init", "--another", "--name", "shared", "--dir", d.Dir).Body}
	for _, body := range bodies {
		d.Do("allow", "network", at.Listen, "--body", body)
		d.Do("set", "relay", at.Relay, "--body", body)
		d.AwaitRelays("--body", body)
	}
	key := Fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key
	var admitted struct{ Addr, Key string }
	Eventually(t, "both relays in the host's folder", func() bool {
		admitted = Fetch[struct{ Addr, Key string }](t, "coop", "admit", key, "--all", "--dir", d.Dir)
		return strings.Count(admitted.Addr, "@") == 2
	})
	Expect(t, 0, "knows 2 Bodies", "", "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
	if listed := Succeed(t, "coop", "list", "--operator", operator); strings.Count(listed, "1/1") != 2 {
		t.Errorf("the operator sees:\n%s", listed)
	}
}
