package host

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
)

// Certificates is a host's folder, for the certificates that it shows browsers. Each is kept with its key under every
// name that it covers, and read at each handshake, so a running host follows a renewal.
type Certificates string

// WebName is one name that a host has a certificate for.
type WebName struct {
	Name    string    `json:"name"`
	Expires time.Time `json:"expires"`
}

var webName = pattern.Lazy(`^(\*\.)?[a-z0-9][a-z0-9.-]{0,240}$`)

func (c Certificates) dir() string { return filepath.Join(string(c), identityFolder, "certificates") }

func (c Certificates) path(name string) string { return filepath.Join(c.dir(), name+".pem") }

// Add takes a chain and its key in PEM form, in place of any that had the same names.
func (c Certificates) Add(chain, key []byte) (added []WebName, _ error) {
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	if time.Now().After(pair.Leaf.NotAfter) {
		return nil, fmt.Errorf("the certificate expired on %s", pair.Leaf.NotAfter.Format(time.DateOnly))
	}
	if err := makeFolder(c.dir()); err != nil {
		return nil, err
	}
	for _, name := range pair.Leaf.DNSNames {
		if name = strings.ToLower(name); webName().MatchString(name) && !strings.HasSuffix(name, ".invalid") {
			if err := writeFile(c.path(name), slices.Concat(chain, []byte("\n"), key)); err != nil {
				return added, err
			}
			added = append(added, WebName{name, pair.Leaf.NotAfter})
		}
	}
	if len(added) == 0 {
		return nil, errors.New("the certificate is for no domain name")
	}
	return added, nil
}

// Remove has the host show its own certificate under a name again.
func (c Certificates) Remove(name string) error {
	if !webName().MatchString(name) || !exists(c.path(name)) {
		return fmt.Errorf("this host has no certificate for %q", name)
	}
	return removeFile(c.path(name))
}

// List returns the names in order.
func (c Certificates) List() ([]WebName, error) {
	entries, err := os.ReadDir(c.dir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := []WebName{}
	for _, entry := range entries {
		name := strings.TrimSuffix(entry.Name(), ".pem")
		if pair := c.read(name); pair != nil {
			names = append(names, WebName{name, pair.Leaf.NotAfter})
		}
	}
	return names, nil
}

func (c Certificates) read(name string) *tls.Certificate {
	if !webName().MatchString(name) {
		return nil
	}
	pair, err := tls.LoadX509KeyPair(c.path(name), c.path(name))
	if err != nil {
		return nil
	}
	return &pair
}

// find returns the certificate for a name that a client has asked for, or nil.
func (c Certificates) find(name string) *tls.Certificate {
	name = strings.ToLower(name)
	if pair := c.read(name); pair != nil {
		return pair
	}
	_, parent, _ := strings.Cut(name, ".")
	return c.read("*." + parent)
}
