// Package register keeps the homes that a co-op's holder has invited, each in a file of its own.
//
// A home's code is claimed by the first Body that shows it, and spent when the holder has joined that Body.
// Between the two, that Body alone can use it, any number of times. journal/enrolment.md has the reasons.
package register

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/durable"
)

// Home is one entry. Without a Secret, it has been struck out or was never made.
type Home struct {
	Name string `json:"name"`
	// Secret is the hash of the code's, which must be claimed before it Expires.
	Secret   ident.Hash `json:"secret"`
	Expires  time.Time  `json:"expires"`
	Operator ident.Key  `json:"operator,omitzero"`
	// Body has claimed the code.
	Body ident.Body `json:"body,omitzero"`
	// Admitted is set once that Body has let the holder in, and before the holder stores its membership.
	Admitted bool `json:"admitted,omitempty"`
	Done     bool `json:"done,omitempty"`
}

// Owns reports whether any membership of the Body is this home's.
func (h Home) Owns() bool { return h.Admitted || h.Done }

// Register is one host's. Nothing else writes its files.
type Register struct {
	dir string
	// turns has a *sync.Mutex for each name that has been asked for.
	turns sync.Map

	mu    sync.Mutex
	homes map[string]Home
}

// Folder is where a host keeps its register, once it has invited a home.
func Folder(host string) string { return filepath.Join(host, "homes") }

// Open reads the register in a host's folder.
func Open(host string) (*Register, error) {
	r := &Register{dir: Folder(host), homes: map[string]Home{}}
	files, err := os.ReadDir(r.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".json" {
			continue
		}
		var home Home
		path := filepath.Join(r.dir, file.Name())
		text, err := os.ReadFile(path)
		if err := errors.Join(err, json.Unmarshal(text, &home)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		r.homes[home.Name] = home
	}
	return r, nil
}

// Find returns the entry for a name.
func (r *Register) Find(name string) Home {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.homes[name]
}

// Enrolled lists the entries that own their Bodies.
func (r *Register) Enrolled() []Home {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(r.homes)), func(h Home) bool { return !h.Owns() })
}

// Hold waits for the turn to change one entry.
func (r *Register) Hold(name string) (release func()) {
	turn, _ := r.turns.LoadOrStore(name, new(sync.Mutex))
	turn.(*sync.Mutex).Lock()
	return turn.(*sync.Mutex).Unlock
}

func (r *Register) path(name string) string {
	return filepath.Join(r.dir, ident.Sum([]byte(name)).String()+".json")
}

// Save replaces an entry that is held.
func (r *Register) Save(home Home) error {
	if err := errors.Join(os.MkdirAll(r.dir, 0o700), durable.SyncFolder(filepath.Dir(r.dir))); err != nil {
		return err
	}
	if err := durable.Replace(r.path(home.Name), ".new-*", func(file *os.File) error { return json.NewEncoder(file).Encode(home) }); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.homes[home.Name] = home
	return nil
}

// Strike deletes an entry that is held.
func (r *Register) Strike(name string) error {
	if err := errors.Join(os.RemoveAll(r.path(name)), durable.SyncFolder(r.dir)); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.homes, name)
	return nil
}
