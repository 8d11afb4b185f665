package http_test

import (
	"bufio"
	"crypto/md5"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func serveTLS(t *testing.T, config *tls.Config) (url string, served *atomic.Int32) {
	served = new(atomic.Int32)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served.Add(1) }))
	server.TLS, server.Config.ErrorLog = config, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL, served
}

func TestADevicesOwnCertificateIsTrustedOnlyAsTheBlockSays(t *testing.T) {
	t.Parallel()
	maker, other := rig.Certify(t, nil, "maker"), rig.Certify(t, nil, "other")
	bridge, named := rig.Certify(t, &maker, "00aa11bb22cc"), rig.Certify(t, &maker, "00aa11bb22cc", "bridge.home")
	files := map[string][]byte{"maker.pem": []byte("\ufeff" + strings.ReplaceAll(string(maker.Public), "\n", "\r\n")), "other.pem": other.Public}
	asOpenSSL := strings.ToUpper(strings.Join(regexp.MustCompile("..").FindAllString(bridge.Pin[len("sha256:"):], -1), ":"))
	for _, c := range []struct {
		shown             rig.Certificate
		settings, refusal string
	}{
		{bridge, "", `pin = "` + bridge.Pin},
		{bridge, fmt.Sprintf("pin = %q", bridge.Pin), ""},
		{bridge, fmt.Sprintf("pin = %q", asOpenSSL), ""},
		{bridge, fmt.Sprintf("pin = %q", maker.Pin), "not the pinned one"},
		{bridge, `authority = "maker.pem" ; server_name = "00AA11BB22CC"`, ""},
		{bridge, `authority = "maker.pem"`, "127.0.0.1"},
		{bridge, `authority = "maker.pem" ; server_name = "neighbours"`, "x509"},
		{bridge, `authority = "other.pem" ; server_name = "00aa11bb22cc"`, "unknown authority"},
		{bridge, `server_name = "00aa11bb22cc"`, "x509"},
		{named, `authority = "maker.pem" ; server_name = "bridge.home"`, ""},
		{named, `authority = "maker.pem" ; server_name = "00aa11bb22cc"`, "valid for bridge.home"},
	} {
		shown := c.shown.Certificate
		shown.Certificate = append(slices.Clone(shown.Certificate), maker.Leaf.Raw)
		url, served := serveTLS(t, &tls.Config{Certificates: []tls.Certificate{shown}})
		r := rig.WithFiles(t, files, `http "it" { ; from = in ; url = %q ; %s ; }`, url, c.settings)
		if c.refusal == "" {
			must(t, r.Probe())
			must(t, r.Act("on"))
		} else {
			rig.Mentions(t, r.Probe(), c.refusal)
			rig.Mentions(t, r.Expect("on", "not done"), c.refusal)
		}
		if (served.Load() == 1) != (c.refusal == "") {
			t.Errorf("with %s, the server took %d requests", c.settings, served.Load())
		}
	}
}

func TestAClientCertificateComesFromASecret(t *testing.T) {
	t.Parallel()
	home := rig.Certify(t, nil, "home")
	good, bad := rig.Certify(t, &home, "body"), rig.Certify(t, nil, "stranger")
	clients := x509.NewCertPool()
	clients.AddCert(home.Leaf)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		url, served := serveTLS(t, &tls.Config{Certificates: []tls.Certificate{home.Certificate}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: clients, MaxVersion: version})
		r := rig.New(t, `http "it" { ; from = in ; url = %q ; pin = %q ; certificate_secret = "mine" ; }`, url, home.Pin)
		rig.Mentions(t, r.Probe(), `secret "mine"`)
		r.Secrets["mine"] = string(good.Public)
		rig.Mentions(t, r.Probe(), "a certificate and its key")
		r.Secrets["mine"] = string(bad.Public) + string(bad.Private)
		rig.Mentions(t, r.Expect("on", "not done"), "tls: ")
		r.Secrets["mine"] = string(good.Private) + string(good.Public)
		must(t, r.Act("on"))
		if served.Load() != 1 {
			t.Errorf("the server took %d requests", served.Load())
		}
	}
}

func TestASecretURLCannotTakeAPinnedBlockOffTLS(t *testing.T) {
	url, _ := rig.Record(t)
	r := rig.New(t, `http "it" { ; from = in ; url_secret = "where" ; pin = %q ; }`, rig.Certify(t, nil, "it").Pin)
	r.Secrets["where"] = url
	rig.Mentions(t, r.Expect("on", "not done"), "need TLS")
}

func TestMistakesInLoginsAndTrust(t *testing.T) {
	for settings, want := range map[string]string{
		`url = "https://a" ; pin = "ab:cd"`:                        "64 hexadecimal",
		`url = "https://a" ; pin = ""`:                             "64 hexadecimal",
		`url = "http://a" ; server_name = "b"`:                     "need TLS",
		`url = "http://a" ; username = "b"`:                        "password_secret",
		`url = "http://a" ; auth = "digest"`:                       "needs username",
		`url = "http://a" ; headers = { host = value }`:            "must be a constant",
		`url = "http://a" ; headers = { "a b" = value }`:           "cannot have",
		`url = "http://a" ; headers = { A = value, B = "x\r\ny" }`: "cannot have",
	} {
		_, err := rig.Compile(`http "it" { ; from = in ; ` + settings + ` ; }`)
		rig.Mentions(t, err, want)
	}
}

// relay takes Digest authentication, each count of a nonce once, and makes a new nonce after three.
type relay struct {
	algorithm string
	// offers is its header, around the challenge for Digest.
	offers string
	mu     sync.Mutex
	nonce  int
	counts []string
	// switched has the bodies that it took, and schemes how each request was authorized.
	switched, schemes []string
}

func (d *relay) sum(parts ...string) string {
	if text := []byte(strings.Join(parts, ":")); strings.HasPrefix(d.algorithm, "MD5") {
		return fmt.Sprintf("%x", md5.Sum(text))
	} else {
		return fmt.Sprintf("%x", sha256.Sum256(text))
	}
}

func (d *relay) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	scheme, rest, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	d.schemes = append(d.schemes, scheme)
	f := map[string]string{}
	for _, m := range regexp.MustCompile(`(\w+)="?([^",]*)`).FindAllStringSubmatch(rest, -1) {
		f[m[1]] = m[2]
	}
	if len(d.counts) == 3 {
		d.nonce, d.counts = d.nonce+1, nil
	}
	key := d.sum("admin", "relay", "pear-tree-7")
	if strings.HasSuffix(d.algorithm, "-sess") {
		key = d.sum(key, fmt.Sprint(d.nonce), f["cnonce"])
	}
	if f["algorithm"] == d.algorithm && f["response"] == d.sum(key, fmt.Sprint(d.nonce), f["nc"], f["cnonce"], "auth", d.sum(r.Method, r.RequestURI)) && !slices.Contains(d.counts, f["nc"]) {
		body, _ := io.ReadAll(r.Body)
		d.counts, d.switched = append(d.counts, f["nc"]), append(d.switched, string(body))
		return
	}
	challenge := fmt.Sprintf(`Digest realm="relay", nonce="%d", qop="auth-conf, auth", algorithm=%s`, d.nonce, d.algorithm)
	w.Header().Set("WWW-Authenticate", strings.NewReplacer("%s", challenge, "%d", fmt.Sprint(d.nonce)).Replace(d.offers))
	w.WriteHeader(http.StatusUnauthorized)
}

func TestDigest(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ algorithm, settings, first, offers string }{
		{"SHA-256", `url_secret = "whole"`, "Basic", "%s"},
		{"SHA-256-sess", `url_secret = "whole"`, "Basic", "%s"},
		{"MD5-sess", `url_secret = "whole"`, "Basic", "%s"},
		{"MD5", `url_secret = "whole"`, "Basic", `DIGEST Realm="re\lay", Nonce="%d", QOP="Auth", Algorithm="MD5"`},
		{"MD5", `url_secret = "whole"`, "Basic", "Digest realm = relay,\tnonce=\"%d\", ,\tqop=auth ,algorithm=MD5"},
		{"MD5", `url_secret = "whole"`, "Basic", `Negotiate, Bearer error="a\", Digest b", %s`},
		{"MD5", `url_secret = "whole"`, "Basic", `%s, Basic realm="other"`},
		{"MD5", `url = "URL" ; username = "admin" ; password_secret = "word" ; auth = "digest"`, "", "%s"},
	} {
		d := &relay{algorithm: c.algorithm, offers: c.offers}
		url := rig.Serve(t, d.ServeHTTP).URL + "/switch?id=0"
		r := rig.New(t, `http "it" { ; from = in ; body = value ; query = { to = value } ; %s ; }`, strings.Replace(c.settings, "URL", url, 1))
		r.Secrets["word"], r.Secrets["whole"] = "pear-tree-7", strings.Replace(url, "//", "//admin:pear-tree-7@", 1)
		for _, n := range rig.Numbers(1, 5) {
			must(t, r.Act(n))
		}
		r.Secrets["word"], r.Secrets["whole"] = "plum", strings.Replace(url, "//", "//admin:plum@", 1)
		rig.Mentions(t, r.Expect("6", "failed"), "401")
		rig.Equal(t, d.switched, rig.Numbers(1, 5)...)
		// Each nonce costs one request more, and a wrong password is tried once again.
		rig.Equal(t, d.schemes, append([]string{c.first}, slices.Repeat([]string{"Digest"}, 8)...)...)
	}
}

func TestParallelActionsDoNotSpoilEachOthersDigestLogins(t *testing.T) {
	t.Parallel()
	const actions = 8
	var arrived sync.WaitGroup
	arrived.Add(actions)
	var requests atomic.Int32
	d := &relay{algorithm: "MD5", offers: "%s"}
	url := rig.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) <= actions {
			arrived.Done()
			arrived.Wait()
		}
		d.ServeHTTP(w, r)
	}).URL
	r := rig.New(t, `http "it" { ; from = in ; url = %q ; username = "admin" ; password_secret = "word" ; parallel = %d ; timeout = "1m" ; }`, url, actions)
	r.Secrets["word"] = "pear-tree-7"
	must(t, r.Processor.Process(r, 0, component.String("on")))
	outcomes := make(chan error, actions)
	for range actions {
		go func() {
			_, err := r.Effect.Act(t.Context(), r, component.Action{Value: r.Handed[0], Lease: func() error { return nil }})
			outcomes <- err
		}()
	}
	for range actions {
		must(t, rig.Receive(t, outcomes))
	}
	rig.Equal(t, d.switched, slices.Repeat([]string{`"on"`}, actions)...)
}

func TestHeadersKeepTheirSpellingAndCanBeComputed(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	heads := make(chan []string, 2)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			var head []string
			for lines := bufio.NewScanner(conn); lines.Scan() && lines.Text() != ""; {
				if !regexp.MustCompile(`^(GET|Host|Bodyline|Idem|Accept|Connection)`).MatchString(lines.Text()) {
					head = append(head, lines.Text())
				}
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
			_ = conn.Close()
			heads <- head
		}
	}()
	r := rig.New(t, `http "it" { ; from = in ; method = "GET" ; url = "http://%s" ; secret_headers = { x-api-KEY = "key" }
		headers = { SOAPAction = "guest#on", user-agent = "me", authorization = "Bearer ${value}", X-Long = length(value) > 2 ? length(value) : null } ; }`, listener.Addr())
	must(t, r.Act("t1"))
	rig.Equal(t, rig.Receive(t, heads), "SOAPAction: guest#on", "authorization: Bearer t1", "user-agent: me", "x-api-KEY: "+r.Secrets["key"])
	must(t, r.Act("t22"))
	rig.Equal(t, rig.Receive(t, heads)[1:3], "X-Long: 3", "authorization: Bearer t22")
	rig.Mentions(t, r.Act("t\r\nX-Admin: 1"), "cannot have")
}
