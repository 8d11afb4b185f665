package device

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/hearthnet/bodyline/component"
)

// Trust says how a block and its server know each other over TLS. The zero value trusts the host's own authorities.
// Two blocks may share a connection only if theirs are equal.
type Trust struct {
	// pin is the fingerprint of the one certificate that is accepted, whatever it says.
	pin string
	// authority holds the certificates, in PEM, that take the place of the host's authorities.
	authority string
	// serverName is what the server is asked for and must be called, if that is not the host in its URL.
	serverName string
	// certificateSecret names a secret that holds the client's certificate and key, in PEM.
	certificateSecret string
}

// TrustAttributes are the attributes behind a Trust, as fields of a constant that many blocks share.
type TrustAttributes struct {
	Pin               *string
	ServerName        *string
	CertificateSecret *string
}

// NewTrust reads a block's attributes, which go before the shared ones. u is nil if the URL is a secret.
func NewTrust(b component.Builder, u *url.URL, shared TrustAttributes) Trust {
	t := Trust{
		pin:               component.Optional(b, "pin", OrZero(shared.Pin)),
		serverName:        component.Optional(b, "server_name", OrZero(shared.ServerName)),
		certificateSecret: component.Optional(b, "certificate_secret", OrZero(shared.CertificateSecret)),
	}
	if b.Has("pin") || shared.Pin != nil {
		pinned, err := TrustOnly(t.pin)
		if t.pin = pinned.pin; err != nil {
			b.Fail("pin", "%v", err)
		}
	}
	if b.Has("authority") {
		if t.pin != "" {
			b.Fail("authority", "pin and authority cannot both be set")
		}
		by, err := TrustIn(string(b.File("authority")))
		if t.authority = by.authority; err != nil {
			b.Fail("authority", "%v", err)
		} else if strings.Contains(t.authority, "PRIVATE KEY") {
			b.Fail("authority", "the file also has a private key, which would be stored with the program")
		}
	}
	if u != nil {
		if err := t.fits(u); err != nil {
			b.Fail("", "%v", err)
		}
	}
	return t
}

// TrustOnly trusts the one certificate that has this fingerprint.
func TrustOnly(pin string) (Trust, error) {
	digits := strings.NewReplacer(":", "", " ", "").Replace(strings.TrimPrefix(strings.ToLower(pin), "sha256:"))
	if sum, err := hex.DecodeString(digits); err != nil || len(sum) != sha256.Size {
		return Trust{}, errors.New(`a pin is the SHA-256 fingerprint of a certificate: "sha256:" and 64 hexadecimal digits`)
	}
	return Trust{pin: "sha256:" + digits}, nil
}

// TrustIn trusts the authorities in a file's text, in place of the host's own.
func TrustIn(authorities string) (Trust, error) {
	t := Trust{authority: strings.TrimPrefix(authorities, "\ufeff")}
	if !x509.NewCertPool().AppendCertsFromPEM([]byte(t.authority)) {
		return Trust{}, errors.New("the file has no certificate in PEM; convert it with `openssl x509 -in FILE`")
	}
	return t, nil
}

// fits refuses a URL without TLS for a block that counts on it.
func (t Trust) fits(u *url.URL) error {
	if t != (Trust{}) && !schemes[u.Scheme].secure {
		return fmt.Errorf("pin, authority, server_name and certificate_secret need TLS, which %s:// does not have", u.Scheme)
	}
	return nil
}

// clientCertificate returns an empty one if the block has none.
func (t Trust) clientCertificate(site component.Site) (*tls.Certificate, error) {
	if t.certificateSecret == "" {
		return &tls.Certificate{}, nil
	}
	text, err := (&Secrets{Site: site}).Get(t.certificateSecret)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair([]byte(text), []byte(text))
	if err != nil {
		return nil, fmt.Errorf("secret %q must hold a certificate and its key, in PEM: %w", t.certificateSecret, err)
	}
	return &pair, nil
}

// verify judges the certificates of a server that should be called name. Its errors give the fingerprint, which is hard to get from a device.
func (t Trust) verify(name string, chain []*x509.Certificate) error {
	leaf := chain[0] // crypto/tls refuses a server that sends none
	fingerprint := fmt.Sprintf("sha256:%x", sha256.Sum256(leaf.Raw))
	switch t.pin {
	case fingerprint:
		return nil
	case "":
	default:
		return errors.New("its certificate is not the pinned one, but " + fingerprint)
	}
	options := x509.VerifyOptions{DNSName: name, Intermediates: x509.NewCertPool()}
	for _, other := range chain[1:] {
		options.Intermediates.AddCert(other)
	}
	if t.authority != "" {
		options.Roots = x509.NewCertPool()
		options.Roots.AppendCertsFromPEM([]byte(t.authority))
		// Makers' authorities often put a device's serial number in the common name alone, which crypto/x509 no longer reads.
		if len(leaf.DNSNames)+len(leaf.IPAddresses) == 0 && strings.EqualFold(leaf.Subject.CommonName, name) {
			options.DNSName = ""
		}
	}
	if _, err := leaf.Verify(options); err != nil {
		return fmt.Errorf("%w; if this is your device, trust it with pin = %q", err, fingerprint)
	}
	return nil
}
