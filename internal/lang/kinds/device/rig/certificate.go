package rig

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Certificate is one that a test has made.
type Certificate struct {
	tls.Certificate
	// Public and Private are the certificate and its key, in PEM.
	Public, Private []byte
	Pin             string
}

// Certify makes a certificate with a common name, and any other names. Without an issuer, it is an authority of its own.
func Certify(t *testing.T, issuer *Certificate, common string, names ...string) (c Certificate) {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testkit.Must(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: common}, DNSNames: names, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		IsCA: issuer == nil, BasicConstraintsValid: true,
	}
	parent, signer := template, any(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	testkit.Must(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	testkit.Must(t, err)
	c.Public, c.Private = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})
	c.Certificate, err = tls.X509KeyPair(c.Public, c.Private)
	testkit.Must(t, err)
	c.Pin = fmt.Sprintf("sha256:%x", sha256.Sum256(der))
	return c
}
