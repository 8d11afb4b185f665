package mqtt

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

func isWebSocket(u *url.URL) bool { return u.Scheme == "ws" || u.Scheme == "wss" }

// socket carries MQTT in WebSocket's frames.
type socket struct {
	net.Conn
	frames *websocket.Conn
	below  net.Conn
}

// upgrade turns a connection to the server of u into a WebSocket. If it cannot, it closes the connection.
func upgrade(ctx context.Context, conn net.Conn, u *url.URL) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, device.DefaultTimeout)
	defer cancel()
	given := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	client := &http.Client{
		Transport:     &http.Transport{DialContext: given, DialTLSContext: given},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	frames, _, err := websocket.Dial(ctx, u.String(), &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{"mqtt"}})
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("no WebSocket: %w", err)
	}
	return socket{websocket.NetConn(context.WithoutCancel(ctx), frames, websocket.MessageBinary), frames, conn}, nil
}

// Close does not wait for the server's goodbye, which a dead path never brings.
func (s socket) Close() error { return s.frames.CloseNow() }

func (s socket) NetConn() net.Conn { return s.below }
