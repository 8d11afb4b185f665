package fleet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

func derive(parts ...any) [sha256.Size]byte { return sha256.Sum256(fmt.Appendln(nil, parts...)) }

// keyring derives every host's key from what all machines know, so that none has to be sent.
type keyring struct {
	secret, dir string
	made        sync.Map // of func() (credential, error), by folder
}

// credential is a host's key, and a folder that holds only that.
type credential struct {
	key         ident.Key
	certificate tls.Certificate
	pem         []byte
	dir         string
}

func (k *keyring) credential(s *site, generation int) (credential, error) {
	dir := filepath.Join(k.dir, fmt.Sprintf("h%d-g%d", s.number, generation))
	once, _ := k.made.LoadOrStore(dir, sync.OnceValues(func() (credential, error) {
		return newCredential(derive(k.secret, s.number, generation), dir)
	}))
	return once.(func() (credential, error))()
}

func newCredential(scalar [sha256.Size]byte, dir string) (credential, error) {
	scalar[0] &= 0x7f // below the order of the curve
	private, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return credential{}, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return credential{}, err
	}
	c := credential{dir: dir, pem: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})}
	if c.certificate, c.key, err = transport.Certificate(c.pem); err != nil {
		return credential{}, err
	}
	return c, c.install(dir)
}

// install makes dir a host's folder with this key.
func (c credential) install(dir string) error {
	identity := filepath.Join(dir, "identity")
	if err := os.MkdirAll(identity, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(identity, "key.pem"), c.pem, 0o600)
}
