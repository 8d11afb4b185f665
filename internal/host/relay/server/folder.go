package server

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/durable"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// Folder holds a relay's key, and a file for each home that it serves. A running relay follows changes to those.
type Folder string

// FolderIn returns the relay's folder within a --dir.
func FolderIn(dir string) Folder { return Folder(filepath.Join(dir, "relay")) }

func (f Folder) nameFile() string { return filepath.Join(string(f), "name") }

// Announce notes how homes name the relay, for a holder that enrols them.
func (f Folder) Announce(r relay.Relay) error {
	if known, _ := f.Relay(); known == r { // A full disk must not keep a relay from starting again.
		return nil
	}
	return write(f.nameFile(), []byte(r.String()))
}

// Relay returns what was last announced.
func (f Folder) Relay() (relay.Relay, error) {
	text, _ := os.ReadFile(f.nameFile())
	relays, _ := relay.Parse(string(text))
	if len(relays) != 1 {
		return relay.Relay{}, errors.New("no relay has run in this folder; start `bodyline relay` with the same --dir")
	}
	return relays[0], nil
}

func (f Folder) homes() string { return filepath.Join(string(f), "homes") }

func (f Folder) key() (tls.Certificate, ident.Key, error) {
	certificate, key, err := hostdir.ReadKey(string(f))
	if !errors.Is(err, fs.ErrNotExist) {
		return certificate, key, err
	}
	private, err := transport.NewPrivateKey()
	if err == nil {
		err = write(filepath.Join(string(f), hostdir.KeyFile), private)
	}
	if err != nil {
		return certificate, key, err
	}
	return hostdir.ReadKey(string(f))
}

func write(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.Replace(path, ".new-*", func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// Admission is a home that the operator has admitted, with the operator's own note on it.
type Admission struct {
	Home string `json:"home"`
	Note string `json:"note,omitempty"`
	// First is the name under which it was admitted, if it has taken a new pass since.
	First string `json:"first,omitempty"`
}

// Admit lets a home use the relay.
func (f Folder) Admit(a Admission) error {
	if !relay.IsName(a.Home) {
		return fmt.Errorf("%q is no home; give the 24 characters that `bodyline set relay` shows its owner", a.Home)
	}
	return write(filepath.Join(f.homes(), a.Home), []byte(a.Note))
}

// AdmitOnly leaves one home admitted under a note, or none if home is empty. One that is admitted already keeps its note.
func (f Folder) AdmitOnly(home, note string) error {
	all, err := f.Admissions()
	if err == nil && home != "" && (!relay.IsName(home) || !f.admits(home)) {
		err = f.Admit(Admission{Home: home, Note: note})
	}
	for _, a := range all {
		if err == nil && a.Note == note && a.Home != home {
			err = f.Revoke(a.Home)
		}
	}
	return err
}

// Revoke undoes Admit. It takes a home's present name or its first, so no home gets away by taking a new pass.
func (f Folder) Revoke(home string) error {
	names, err := f.names()
	names = slices.DeleteFunc(names, func(name string) bool { return name != home && cmp.Or(f.first(name), name) != home })
	if err == nil && len(names) == 0 {
		return fmt.Errorf("no admitted home is named %q", home)
	}
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(f.homes(), name)), f.forgetSuccession(name))
	}
	return err
}

// Admissions lists the admitted homes.
func (f Folder) Admissions() ([]Admission, error) {
	names, err := f.names()
	list := []Admission{}
	for _, name := range names {
		note, _ := os.ReadFile(filepath.Join(f.homes(), name)) // It may just have been revoked.
		list = append(list, Admission{name, string(note), f.first(name)})
	}
	return list, err
}

func (f Folder) admits(home string) bool {
	_, err := os.Stat(filepath.Join(f.homes(), home))
	return err == nil
}

// names is sorted.
func (f Folder) names() (names []string, _ error) {
	entries, err := os.ReadDir(f.homes())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return slices.DeleteFunc(names, func(name string) bool { return !relay.IsName(name) }), err
}
