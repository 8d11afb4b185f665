package harness

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// Wire is a connection on which a test writes a request when and how it likes.
type Wire struct {
	*tls.Conn
	t     testing.TB
	Token string
}

func (c Caller) Dial() Wire {
	c.T.Helper()
	conn, err := tls.Dial("tcp", c.Host.Addrs[0], transport.ClientConfig(c.Certificate, func(key ident.Key) bool { return key == c.Host.Key }))
	Must(c.T, err)
	c.T.Cleanup(func() { conn.Close() })
	Must(c.T, conn.SetDeadline(time.Now().Add(Patience)))
	w := Wire{conn, c.T, c.Token}
	w.Ask("GET /healthz", "").Answer() // The host has taken the connection.
	return w
}

func (w Wire) Begin(route string, length int) Wire {
	_, err := fmt.Fprintf(w, "%s HTTP/1.1\r\nHost: body\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", route, w.Token, length)
	Must(w.t, err)
	return w
}

func (w Wire) Ask(route, content string) Wire {
	_, err := io.WriteString(w.Begin(route, len(content)), content)
	Must(w.t, err)
	return w
}

// HangUp looks to the host like a client that has gone, but can still hear when the host is done.
func (w Wire) HangUp() Wire {
	Must(w.t, w.NetConn().(*net.TCPConn).CloseWrite())
	return w
}

func (w Wire) Answer() (status int, content string) {
	w.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(w), nil)
	Must(w.t, err)
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (w Wire) AskForStream() Wire {
	_, err := fmt.Fprintf(w, "GET /v1/stream HTTP/1.1\r\nHost: body\r\nAuthorization: Bearer %s\r\nUpgrade: %s\r\n\r\n", w.Token, protocol.Upgrade)
	Must(w.t, err)
	return w
}
