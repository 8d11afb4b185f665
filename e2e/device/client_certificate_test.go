package device

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

// In TLS 1.3 a server refuses a client only after that has finished its part of the handshake.
func TestValuesWaitForAServerThatDemandsAClientCertificate(t *testing.T) {
	t.Parallel()
	bodies := make(chan string, 10)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		bodies <- string(text)
	}))
	var demands atomic.Bool
	var refusals atomic.Int64
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := &tls.Config{Certificates: server.TLS.Certificates, ClientAuth: tls.RequestClientCert}
		if demands.Load() {
			config.ClientAuth = tls.RequireAnyClientCert
			refusals.Add(1)
		}
		return config, nil
	}}
	server.StartTLS()
	defer server.Close()
	roots := Write(t, "roots.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	d := NewDevice(t, "one", "env", "SSL_CERT_FILE="+roots).Found("storage")
	d.Deploy(fmt.Sprintf("input \"in\" { type = int }\nhttp \"it\" {\nfrom = in\nurl = %q\n}\n", server.URL))
	arrives := func(want string) {
		t.Helper()
		select {
		case got := <-bodies:
			if got != want {
				t.Fatalf("the server got %s, not %s", got, want)
			}
		case <-time.After(Patience):
			t.Fatalf("the server never got %s: %s", want, Attempt(t, "", "losses", "--dir", d.Dir).Stdout)
		}
	}
	d.Send("in", "1")
	arrives("1")
	demands.Store(true)
	d.Send("in", "2")
	Eventually(t, "the value is tried again", func() bool { return refusals.Load() > 1 })
	demands.Store(false)
	arrives("2")
}
