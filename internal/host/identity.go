package host

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// identity is the part of a host's folder that cannot be fetched again.
type identity struct {
	dir         string
	key         ident.Key
	certificate tls.Certificate
	opener      seal.Opener
	settings    settings
	making      sync.Mutex
}

// membership is what a host remembers of one Body. Each has a file of its own, so that a change
// costs the same however many Bodies the host has joined.
type membership struct {
	// Share names the Body's part of the store.
	Share uint64     `json:"share,string"`
	View  *view.View `json:"view"`
	// Admission proves this host's join to members that missed it.
	Admission admission.Chain `json:"admission,omitempty"`
	// Further has the survivors of a lost majority that were seen to have more than this host.
	Further map[string]replica.Position `json:"further,omitempty"`
	// Succeeds is the Body that a survivor's recovery has yet to forget. An ancestor alone may be alive, beside a drill.
	Succeeds ident.Body `json:"succeeds,omitzero"`
}

// openIdentity reads the identity in a locked folder, or gives the folder its key.
func openIdentity(dir string) (*identity, error) {
	id, err := readIdentity(dir)
	if err == nil {
		err = id.raiseFormat()
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return id, err
	}
	path := filepath.Join(dir, identityFolder, keyFile)
	if joined, _ := os.ReadDir(filepath.Join(dir, identityFolder, bodiesFolder)); len(joined) > 0 {
		return nil, fmt.Errorf("%s is missing: restore it, or join again from a new folder", path)
	}
	private, err := transport.NewPrivateKey()
	if err == nil {
		err = writeFile(path, private)
	}
	if err != nil {
		return nil, err
	}
	return readIdentity(dir)
}

func readIdentity(dir string) (*identity, error) {
	folder := filepath.Join(dir, identityFolder)
	saved, err := hostdir.ReadSettings(folder)
	if err != nil {
		return nil, err
	}
	certificate, key, err := hostdir.ReadKey(folder)
	if err != nil {
		return nil, err
	}
	return &identity{dir: folder, key: key, certificate: certificate, opener: hostdir.Opener(certificate), settings: settings(saved)}, nil
}

// raiseFormat comes before any other write. An older version would ignore what each Body is
// allowed, and save the views without the fields that it does not know, so it must not start.
func (id *identity) raiseFormat() error {
	raised := id.settings
	raised.Format = hostdir.Format
	return id.remember(raised)
}

// currentIdentity reads the identity of a host that may be running, and upgrades that of one that is not.
func currentIdentity(dir string) (*identity, error) {
	id, err := readIdentity(dir)
	if err != nil || id.settings.Format == hostdir.Format {
		return id, err
	}
	lock, err := lockFolder(dir)
	if errors.Is(err, ErrLocked) {
		return nil, fmt.Errorf("the host in %s runs an older version of Bodyline: stop it first", dir)
	} else if err != nil {
		return nil, err
	}
	defer lock.Close()
	return openIdentity(dir)
}

func (id *identity) remember(s settings) error {
	if reflect.DeepEqual(id.settings, s) {
		return nil
	}
	id.settings = s
	return writeJSON(filepath.Join(id.dir, settingsFile), s)
}

func (id *identity) memberships() ([]membership, error) {
	return hostdir.ReadMemberships(id.dir, func(m membership) *view.View { return m.View })
}

func (id *identity) pathOf(body ident.Body) string {
	return hostdir.MembershipPath(id.dir, body)
}

func (id *identity) save(m membership) error {
	// Several may be saved at once, and none is safe until the folder is.
	id.making.Lock()
	err := makeFolder(filepath.Join(id.dir, bodiesFolder))
	id.making.Unlock()
	if err != nil {
		return err
	}
	return writeJSON(id.pathOf(m.View.Body), m)
}
