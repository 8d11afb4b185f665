// Package upgrade lets a host take a signed binary, try it, and keep it or go back.
//
// The installed binary is never written. Others lie in the host's folder under their digests, and one file, which
// is replaced whole, says which is kept and which is on trial. A binary is synced before that file names it, and
// removed only after it no longer does, so a power cut at any step leaves a host that starts.
//
// During a trial the binary from before stays as the parent process, and runs the host again if the new one fails.
package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/client/signed"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/durable"
)

const (
	stateFile    = "state.json"
	binaryPrefix = "bodyline-"
)

// State is what a host remembers of its binaries. Releases on both sides of an upgrade read it, so fields are only ever added.
type State struct {
	Trusted []ident.Key `json:"trusted"`
	// Kept is what the host runs outside a trial, unless the installed binary is as new.
	Kept *signed.Binary `json:"kept,omitempty"`
	// Offered is being received, or is on trial.
	Offered *signed.Binary `json:"offered,omitempty"`
	Trial   *Trial         `json:"trial,omitempty"`
	Failure string         `json:"failure,omitempty"`
	// Word is that of an api.Word.
	Word string `json:"word,omitempty"`
}

// Trial is that of State.Offered.
type Trial struct {
	Patience time.Duration `json:"patience"`
	// Ceiling is the newest version of a Body that the binary from before can run.
	Ceiling version.Number `json:"ceiling"`
	// Before has the Bodies that had a majority as it began.
	Before map[string]Outlook `json:"before"`
	// Starts counts those since it last rejoined them. Proven is set once it has.
	Starts int  `json:"starts"`
	Proven bool `json:"proven,omitempty"`
}

// Folder is the part of a host's folder that has its binaries.
type Folder string

// In returns the Folder of a host.
func In(dir string) Folder { return Folder(filepath.Join(dir, "binaries")) }

func (f Folder) path(b *signed.Binary) string {
	return filepath.Join(string(f), binaryPrefix+b.Digest.String())
}

// offeredBytes is how much has arrived of the last offer. The next one uses that, or frees it.
func (f Folder) offeredBytes(s *State) int64 {
	if s.Offered == nil {
		return 0
	}
	file, err := os.Stat(f.path(s.Offered))
	if err != nil {
		return 0
	}
	return min(file.Size(), s.Offered.Size)
}

// Read returns the State, which is empty until a key is trusted.
func (f Folder) Read() (s State, err error) {
	path := filepath.Join(string(f), stateFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err == nil && s.Trial != nil && s.Offered == nil {
		err = errors.New("it has a trial of nothing")
	}
	if err != nil {
		return State{}, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// edit saves a change, unless that fails, and then removes the binaries that are no longer named, or whose trial it ends. Processes take turns.
func (f Folder) edit(change func(*State) error) error {
	if err := os.Mkdir(string(f), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	folder, err := durable.LockFolder(string(f))
	if err != nil {
		return err
	}
	defer folder.Close()
	s, err := f.Read()
	if err != nil {
		return err
	}
	tried := s.Trial != nil
	if err := change(&s); err != nil {
		return err
	}
	err = durable.Replace(filepath.Join(string(f), stateFile), ".new-*", func(file *os.File) error { return json.NewEncoder(file).Encode(s) })
	if err != nil {
		return err
	}
	names, _ := folder.Readdirnames(0) // What is missed now goes with the next change.
	for _, name := range names {
		path := filepath.Join(string(f), name)
		named := s.Kept != nil && path == f.path(s.Kept) || s.Offered != nil && (!tried || s.Trial != nil) && path == f.path(s.Offered)
		if !named && (strings.HasPrefix(name, binaryPrefix) || strings.HasPrefix(name, ".new-")) {
			_ = os.Remove(path)
		}
	}
	return durable.SyncFolder(filepath.Dir(string(f)))
}

// Trust lets a key sign the host's binaries.
func (f Folder) Trust(key ident.Key) error {
	return f.edit(func(s *State) error {
		if !slices.Contains(s.Trusted, key) {
			s.Trusted = append(s.Trusted, key)
		}
		return nil
	})
}

// Distrust undoes Trust. A binary that is running or kept stays.
func (f Folder) Distrust(key ident.Key) error {
	return f.edit(func(s *State) error {
		i := slices.Index(s.Trusted, key)
		if i < 0 {
			return fmt.Errorf("%s is not among the keys that `bodyline upgrade trust` lists", key.Short())
		}
		s.Trusted = slices.Delete(s.Trusted, i, i+1)
		return nil
	})
}
