package listener

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// authorityUnit marks an authority that a Body has made. Any other certificate is shown as it is.
const authorityUnit = "Bodyline MQTT authority"

// NewAuthority makes the certificate and key, in PEM, with which each of a Body's hosts signs its own certificates.
// It never expires, since nobody would remember the devices that have it.
func NewAuthority(id ident.Body) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Body " + id.Short(), OrganizationalUnit: []string{authorityUnit}},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	return slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})), err
}

// Certificate returns a Body's certificate and key, in PEM. If it has none, this gives it an authority.
func Certificate(ctx context.Context, b *host.Body) ([]byte, error) {
	for {
		answer, err := access.Ask(ctx, b, body.Question{Current: true, BrokerCertificate: true})
		if err != nil || len(answer.BrokerCertificate) > 0 {
			return answer.BrokerCertificate, err
		}
		authority, err := NewAuthority(b.ID())
		if err == nil {
			_, err = access.Submit(ctx, b, record.Command{BrokerAccess: &record.BrokerAccess{FirstCertificate: authority}})
		}
		if err != nil {
			return nil, err
		}
	}
}

// IsAuthority reports whether a certificate came from NewAuthority.
func IsAuthority(certificate *x509.Certificate) bool {
	return certificate.IsCA && slices.Contains(certificate.Subject.OrganizationalUnit, authorityUnit)
}

// secure has the client shake hands at its first read.
func (l *Listener) secure(c *conn, under net.Conn) *tls.Conn {
	return tls.Server(under, &tls.Config{
		SessionTicketsDisabled: true, // The next connection may well be to another host.
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			var stored []byte
			err := l.persist(c, func(ctx context.Context) (err error) {
				stored, err = Certificate(ctx, l.body)
				return err
			})
			if err != nil {
				return nil, err
			}
			dialled, _, _ := net.SplitHostPort(c.socket.LocalAddr().String())
			return l.certificates.forName(stored, cmp.Or(hello.ServerName, dialled))
		},
	})
}

// certificates holds what a listener has made from the Body's stored certificate.
type certificates struct {
	mu     sync.Mutex
	stored []byte
	parsed tls.Certificate
	signed map[string]*tls.Certificate
}

const (
	maxSigned = 64
	// A signed certificate is good for so long before and after. That forgives wrong clocks, within the 825 days that Apple's systems allow.
	signedSlack = 400 * 24 * time.Hour
)

// forName returns the owner's certificate, or else one for whatever name or address the client has dialled. A stranger gains
// nothing by asking for another's name, since the key stays here.
func (cs *certificates) forName(stored []byte, name string) (*tls.Certificate, error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if !bytes.Equal(stored, cs.stored) {
		parsed, err := tls.X509KeyPair(stored, stored)
		if err != nil {
			return nil, err
		}
		cs.stored, cs.parsed, cs.signed = stored, parsed, map[string]*tls.Certificate{}
	}
	if !IsAuthority(cs.parsed.Leaf) {
		return new(cs.parsed), nil
	}
	if known := cs.signed[name]; known != nil && time.Since(known.Leaf.NotBefore.Add(signedSlack)).Abs() < 24*time.Hour {
		return known, nil
	}
	signed, err := sign(&cs.parsed, name)
	if len(cs.signed) >= maxSigned {
		clear(cs.signed)
	}
	cs.signed[name] = signed
	return signed, err
}

func sign(authority *tls.Certificate, name string) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	// An address goes among the names too, since the libraries of small devices look only there.
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name},
		NotBefore: time.Now().Add(-signedSlack), NotAfter: time.Now().Add(signedSlack),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(name); ip != nil {
		template.IPAddresses = []net.IP{ip}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, nil
}
