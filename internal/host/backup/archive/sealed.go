package archive

import (
	"errors"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/host/backup"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// File is a backup that has been checked. If it is a blind holder's copy, it is opened as it is read. It is a body.Image.
type File struct {
	*backup.File
	identity string
}

// Each visits the keys in the order written.
func (f *File) Each(visit func(key, value []byte) bool) error {
	err := replica.Unseal(f.File.Each, f.ringFor, visit)
	if errors.Is(err, seal.ErrNoKey) {
		return errors.New("the copy, or some of it, was sealed for other keys; it opens with a present backup key or the identity of a present member; " +
			"if the backup key had just been changed, give a file with both the old key and the new")
	}
	return err
}

func isHostKey(identity string) bool { return strings.Contains(identity, "-----BEGIN") }

func (f *File) ringFor(body ident.Body) (*seal.Ring, error) {
	switch {
	case f.identity == "":
		return nil, errors.New("this is a remote holder's sealed copy; give --identity the file of a backup key, or the folder of a member at home")
	case isHostKey(f.identity):
		certificate, _, err := transport.Certificate([]byte(f.identity))
		if err != nil {
			return nil, fmt.Errorf("--identity is not a host's key: %w", err)
		}
		return seal.NewRing(body, hostdir.Opener(certificate)), nil
	}
	identities, err := parseIdentities(f.identity)
	return seal.NewRing(body, seal.Opener{}, identities...), err
}

// check opens a sealed copy once, so that a wrong key is refused before anything is built. It reads only the start of any other backup.
func (f *File) check() error {
	sealed := false
	err := f.File.Each(func(key, _ []byte) bool {
		sealed = replica.IsSealed(key)
		return false
	})
	if err != nil || !sealed {
		return err
	}
	return f.Each(func(_, _ []byte) bool { return true })
}
