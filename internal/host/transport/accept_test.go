package transport_test

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// drowsy accepts nothing until it is woken.
type drowsy struct {
	net.Listener
	woken chan struct{}
}

func (l drowsy) Accept() (net.Conn, error) {
	<-l.woken
	return l.Listener.Accept()
}

// quitter hangs up in place of its first read.
type quitter struct{ *net.TCPConn }

func (q quitter) Read([]byte) (int, error) {
	_ = q.CloseWrite()
	return 0, io.EOF
}

func TestAHostThatWakesAnswersNoCallThatWasGivenUp(t *testing.T) {
	woken := make(chan struct{})
	host := startWith(t, nil, func(c *transport.Config) { c.Listener.Listener = drowsy{c.Listener.Listener, woken} })
	conn, err := net.Dial("tcp", host.addr)
	if err == nil {
		defer conn.Close()
		_ = tls.Client(quitter{conn.(*net.TCPConn)}, transport.ClientConfig(nil, func(ident.Key) bool { return true })).Handshake()
	}
	close(woken)
	must(t, err)
	if answer, _ := io.ReadAll(conn); len(answer) > 0 {
		t.Errorf("it answered with %d bytes", len(answer))
	}
}
