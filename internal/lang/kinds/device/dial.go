package device

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"

	"github.com/hearthnet/bodyline/component"
)

var defaultPorts = map[string]string{"http": "80", "https": "443", "mqtt": "1883", "mqtts": "8883"}

func addressOf(u *url.URL) string {
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), defaultPorts[u.Scheme]))
}

// reach connects to the server of a URL, and shakes hands if its scheme has TLS.
func reach(ctx context.Context, site component.Site, u *url.URL) (net.Conn, error) {
	conn, err := site.Dial(ctx, addressOf(u))
	if err != nil || u.Scheme != "https" && u.Scheme != "mqtts" {
		return conn, err
	}
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	secure := tls.Client(conn, &tls.Config{ServerName: u.Hostname()})
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("no TLS with %s: %w", addressOf(u), err)
	}
	return secure, nil
}

// place tells apart the sites that one effect serves, which must share no connection.
func place(site component.Site) [2]string { return [2]string{site.Body(), site.Host()} }
