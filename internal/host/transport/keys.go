package transport

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Protocols are the ALPN names of the peer protocols that this build speaks, newest first. Two hosts use the
// first that both have, so a release that adds one keeps the one before. A protocol covers only how sessions are framed.
// What a Body sends within a session goes by that Body's own version.
var Protocols = []string{"bodyline/7"}

func isPeerProtocol(name string) bool { return slices.Contains(Protocols, name) }

// NewPrivateKey makes a host's key, in PEM form. It is ECDSA P-256 because browsers,
// which share the peers' port, accept no Ed25519 certificate.
func NewPrivateKey() ([]byte, error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}

// Certificate wraps a key from NewPrivateKey in a self-signed certificate. The same key always
// gives the same bytes, so an exception that a browser has stored outlives a restart.
func Certificate(privatePEM []byte) (tls.Certificate, ident.Key, error) {
	private, err := parsePrivateKey(privatePEM)
	if err != nil {
		return tls.Certificate{}, ident.Key{}, err
	}
	public, err := x509.MarshalPKIXPublicKey(&private.PublicKey)
	if err != nil {
		return tls.Certificate{}, ident.Key{}, err
	}
	key := ident.Sum(public)
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(key[:16]),
		Subject:      pkix.Name{CommonName: "bodyline host " + key.Short()},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:     []string{"localhost"},
		IPAddresses:  []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	// Without a source of randomness, ECDSA signs deterministically (RFC 6979).
	der, err := x509.CreateCertificate(nil, template, template, &private.PublicKey, private)
	if err != nil {
		return tls.Certificate{}, ident.Key{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}, key, err
}

func parsePrivateKey(privatePEM []byte) (*ecdsa.PrivateKey, error) {
	block, _ := pem.Decode(privatePEM)
	if block == nil {
		return nil, errors.New("not a private key in PEM form")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	private, ok := parsed.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("not an ECDSA key")
	}
	return private, nil
}

// KeyOf returns the key that the other side of a connection has proved to hold, if any.
func KeyOf(state *tls.ConnectionState) (ident.Key, bool) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ident.Key{}, false
	}
	return ident.Sum(state.PeerCertificates[0].RawSubjectPublicKeyInfo), true
}

// ClientConfig connects only to a host whose key is trusted. The certificate may be nil.
func ClientConfig(certificate *tls.Certificate, trust func(ident.Key) bool) *tls.Config {
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		// Names, dates and issuers mean nothing here: VerifyConnection checks the key instead.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if key, ok := KeyOf(&state); !ok || !trust(key) {
				return wrongKey{key}
			}
			return nil
		},
	}
	if certificate != nil {
		config.Certificates = []tls.Certificate{*certificate}
	}
	return config
}

func (t *Transport) serverConfig(wanted func(ident.Key) bool) *tls.Config {
	return &tls.Config{
		// Hosts and Bodyline's own clients ask for no real name, and so get the certificate of the host's key.
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if t.config.WebCertificate == nil {
				return nil, nil
			}
			return t.config.WebCertificate(hello.ServerName), nil
		},
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
		Certificates:                []tls.Certificate{t.config.Certificate},
		ClientAuth:                  tls.RequestClientCert,
		NextProtos:                  slices.Concat(Protocols, []string{proofProtocol, inquiryProtocol, "http/1.1"}),
		VerifyConnection: func(state tls.ConnectionState) error {
			if key, ok := KeyOf(&state); isPeerProtocol(state.NegotiatedProtocol) && (!ok || !wanted(key)) {
				return fmt.Errorf("key %s shares no Body with this host", key.Short())
			}
			return nil
		},
	}
}

// ErrWrongKey means that a host other than the trusted one answered.
var ErrWrongKey = errors.New("not the one expected")

// wrongKey is ErrWrongKey, with the key that the host showed.
type wrongKey struct{ key ident.Key }

func (w wrongKey) Error() string {
	return fmt.Sprintf("the host at this address has key %s, which is %v", w.key.Short(), ErrWrongKey)
}

func (wrongKey) Unwrap() error { return ErrWrongKey }
