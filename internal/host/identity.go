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
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// identityFormat is the version of everything in the identity folder.
const identityFormat = 3

// identity is the part of a host's folder that cannot be fetched again.
type identity struct {
	dir         string
	key         ident.Key
	certificate tls.Certificate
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

// Identity is what anyone who can read a host's folder can know of it.
type Identity struct {
	Key         ident.Key
	Certificate tls.Certificate
	// Local is where the host, when it runs, can be dialled from its own machine.
	Local string
	// Views are in order of Body. Their members, holders and tokens are the newest that the host
	// has seen; their plans may be old.
	Views []*view.View
	// Heir is the one of Views that an unfinished recovery founded, or nil. The next Open forgets its ancestor.
	Heir *view.View
}

// Inspect reads a host's identity, whether or not the host is running.
// The error wraps fs.ErrNotExist if there is none.
func Inspect(dir string) (*Identity, error) {
	id, err := readIdentity(dir)
	if err != nil {
		return nil, err
	}
	memberships, err := id.memberships()
	if err != nil {
		return nil, err
	}
	found := &Identity{Key: id.key, Certificate: id.certificate, Local: id.settings.local()}
	for _, m := range memberships {
		found.Views = append(found.Views, m.View)
		if m.isHeir() {
			found.Heir = m.View
		}
	}
	return found, nil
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
	id := &identity{dir: filepath.Join(dir, identityFolder), settings: settings{Format: identityFormat}}
	path := filepath.Join(id.dir, settingsFile)
	if err := readJSON(path, &id.settings); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if id.settings.Format < 1 || id.settings.Format > identityFormat {
		return nil, fmt.Errorf("%s has format %d, and this version of Bodyline reads up to %d", path, id.settings.Format, identityFormat)
	}
	if err := CheckAddresses(id.settings.Listen, id.settings.Advertise); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	path = filepath.Join(id.dir, keyFile)
	private, err := readText(path)
	if err != nil {
		return nil, err
	}
	if id.certificate, id.key, err = transport.Certificate(private); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return id, nil
}

// raiseFormat comes before any other write. An older version would ignore what each Body is
// allowed, and save the views without the fields that it does not know, so it must not start.
func (id *identity) raiseFormat() error {
	raised := id.settings
	raised.Format = identityFormat
	return id.remember(raised)
}

// currentIdentity reads the identity of a host that may be running, and upgrades that of one that is not.
func currentIdentity(dir string) (*identity, error) {
	id, err := readIdentity(dir)
	if err != nil || id.settings.Format == identityFormat {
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
	dir := filepath.Join(id.dir, bodiesFolder)
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var memberships []membership
	for _, entry := range entries {
		if name := entry.Name(); name[0] == '.' || filepath.Ext(name) != ".json" {
			continue
		}
		var m membership
		path := filepath.Join(dir, entry.Name())
		if err := readJSON(path, &m); errors.Is(err, fs.ErrNotExist) {
			continue // the running host has just forgotten it
		} else if err != nil {
			return nil, err
		}
		if m.View == nil || id.pathOf(m.View.Body) != path {
			return nil, fmt.Errorf("%s is damaged: it does not describe the Body that it is named after", path)
		}
		memberships = append(memberships, m)
	}
	return memberships, nil
}

func (id *identity) pathOf(body ident.Body) string {
	return filepath.Join(id.dir, bodiesFolder, body.String()+".json")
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
