package device

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"time"

	"github.com/hearthnet/bodyline/component"
)

var defaultPorts = map[string]string{"http": "80", "https": "443", "mqtt": "1883", "mqtts": "8883"}

func AddressOf(u *url.URL) string {
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), defaultPorts[u.Scheme]))
}

// Reach connects to the server of a URL, and shakes hands if its scheme has TLS.
func Reach(ctx context.Context, site component.Site, u *url.URL) (net.Conn, error) {
	if u.Scheme != "https" && u.Scheme != "mqtts" {
		return site.Dial(ctx, AddressOf(u))
	}
	return DialTLS(ctx, site, AddressOf(u), DefaultTimeout)
}

func DialTLS(ctx context.Context, site component.Site, address string, timeout time.Duration) (net.Conn, error) {
	conn, err := site.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	name, _, _ := net.SplitHostPort(address)
	began, asked, welcome := time.Now(), false, new(tickets)
	secure := tls.Client(conn, &tls.Config{ServerName: name, ClientSessionCache: welcome, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		asked = true
		return &tls.Certificate{}, nil
	}})
	if err = secure.HandshakeContext(ctx); err == nil && asked && secure.ConnectionState().Version >= tls.VersionTLS13 {
		err = welcome.awaitVerdict(secure, time.Since(began)+verdictTime)
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("no TLS with %s: %w", address, err)
	}
	return secure, nil
}

// verdictTime is how long a server may take, beyond a round trip, to refuse a client that has no certificate.
const verdictTime = 100 * time.Millisecond

// tickets keeps none. One shows that the server has accepted its client.
type tickets struct{ awaitedOn net.Conn }

func (*tickets) Get(string) (*tls.ClientSessionState, bool) { return nil, false }

func (t *tickets) Put(string, *tls.ClientSessionState) {
	if t.awaitedOn != nil {
		_ = t.awaitedOn.SetReadDeadline(time.Now()) // at worst the wait runs its course
	}
}

// awaitVerdict listens before anything is sent. In TLS 1.3 a server judges its client only after the
// handshake, and need not say that it is content, though most then send a ticket.
func (t *tickets) awaitVerdict(conn net.Conn, wait time.Duration) error {
	t.awaitedOn = conn
	defer func() { t.awaitedOn = nil }()
	_ = conn.SetReadDeadline(time.Now().Add(wait)) // the read fails too
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("it wants a client certificate: %w", cmp.Or(err, io.ErrUnexpectedEOF))
	}
	return conn.SetReadDeadline(time.Time{})
}

// RefusedLate reports whether err is a refusal that came after that wait. Its server has read no request.
func RefusedLate(err error) bool {
	const badCertificate, certificateRequired tls.AlertError = 42, 116
	remote, ok := errors.AsType[*net.OpError](err)
	// crypto/tls has no value for a peer's alert, but words it like its own.
	return ok && (remote.Err.Error() == badCertificate.Error() || remote.Err.Error() == certificateRequired.Error())
}

// Place tells apart the sites that one effect serves, which must share no connection.
func Place(site component.Site) [2]string { return [2]string{site.Body(), site.Host()} }
