package listener

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/coder/websocket"
)

const maxUpgradeBytes = 32 << 10

// upgrade answers a client's request for a WebSocket, at any path, and returns the bytes of its messages as a stream.
func (c *conn) upgrade(under net.Conn) (net.Conn, error) {
	in := bufio.NewReaderSize(io.LimitReader(under, maxUpgradeBytes), 1<<10)
	request, err := http.ReadRequest(in)
	if err != nil {
		return nil, err
	}
	c.foreign = isForeign(request.Header.Get("Origin"), endOf(c.socket.LocalAddr()))
	answer := &upgradeAnswer{conn: under, in: in, header: http.Header{}}
	// A dashboard is seldom served by the broker's own host. One from outside the home needs a password instead.
	socket, err := websocket.Accept(answer, request, &websocket.AcceptOptions{Subprotocols: []string{"mqtt", "mqttv3.1"}, InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	return websocket.NetConn(context.Background(), socket, websocket.MessageBinary), nil
}

// isForeign reports whether a browser's page may have come from the internet. Any such page can
// have its visitor's browser dial the broker from inside the home. Some libraries name the very socket that they dialled, which serves no page.
func isForeign(origin string, dialled netip.AddrPort) bool {
	page, err := url.Parse(origin)
	if origin == "" || err != nil || page.Host == "" {
		return origin != ""
	}
	name := strings.ToLower(page.Hostname())
	if ip, err := netip.ParseAddr(name); err == nil {
		return page.Host != dialled.String() && !ip.IsPrivate() && !ip.IsLoopback() && !ip.IsLinkLocalUnicast()
	}
	for _, suffix := range []string{".local", ".lan", ".home.arpa", ".internal", ".localhost"} {
		if strings.HasSuffix(name, suffix) {
			return false
		}
	}
	return strings.Contains(name, ".")
}

// upgradeAnswer is the http.ResponseWriter of a connection that no HTTP server has.
type upgradeAnswer struct {
	conn   net.Conn
	in     *bufio.Reader
	header http.Header
}

func (a *upgradeAnswer) Header() http.Header { return a.header }

func (a *upgradeAnswer) Write(p []byte) (int, error) { return a.conn.Write(p) }

func (a *upgradeAnswer) WriteHeader(status int) {
	response := http.Response{StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Header: a.header}
	if status != http.StatusSwitchingProtocols {
		response.ContentLength = -1 // The reason follows, until the connection ends.
	}
	out := bufio.NewWriter(a.conn)
	_ = response.Write(out) // The next read fails too.
	_ = out.Flush()
}

func (a *upgradeAnswer) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return a.conn, bufio.NewReadWriter(a.in, bufio.NewWriter(a.conn)), nil
}
