package device

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// A bridge's own certificate names only its serial number, and the bridge wants one from the host too.
func TestAHostSwitchesABridgeByItsPinAndAClientCertificate(t *testing.T) {
	t.Parallel()
	home := rig.Certify(t, nil, "home")
	bridge, mine := rig.Certify(t, nil, "00aa11bb22cc"), rig.Certify(t, &home, "body")
	bodies := make(chan string, 10)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		bodies <- string(text)
	}))
	server.TLS = &tls.Config{
		Certificates: []tls.Certificate{bridge.Certificate},
		ClientAuth:   tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool(),
	}
	server.TLS.ClientCAs.AddCert(home.Leaf)
	server.StartTLS()
	defer server.Close()

	d := NewDevice(t, "one").Found("storage")
	Expect(t, 0, "", string(mine.Public)+string(mine.Private), "secret", "set", "mine", "--dir", d.Dir)
	d.Deploy(fmt.Sprintf(`
		input "in" { type = bool }
		http "lamp" {
			from               = in
			url                = %q
			pin                = %q
			certificate_secret = "mine"
		}`, server.URL, bridge.Pin))
	d.Send("in", "true")
	select {
	case got := <-bodies:
		if got != "true" {
			t.Errorf("the bridge got %s", got)
		}
	case <-time.After(Patience):
		t.Fatalf("the lamp was never switched: %s", d.Do("status"))
	}
}
