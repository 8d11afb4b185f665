package device

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestATicketEndsTheWaitForAServersVerdict(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{ClientAuth: tls.RequestClientCert}
	server.StartTLS()
	defer server.Close()
	welcome, config := new(tickets), server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ClientSessionCache = welcome
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const wait = 20 * time.Second
	if began := time.Now(); welcome.awaitVerdict(conn, wait) != nil || time.Since(began) >= wait {
		t.Fatal("the server's ticket was not taken for consent")
	}
	_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n") // the read fails too
	if answer, err := io.ReadAll(conn); len(answer) == 0 {
		t.Errorf("the connection is spoilt: %v", err)
	}
}
