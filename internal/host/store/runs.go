package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A marker belongs to one path and one user, but a store can start under another of either, and so can a copy of it.
// So each start leaves a note beside its marker, by which later starts of that store find it.
// See journal/bugs/old-folder-forks-body.md.

// runNote describes one user's latest start from one set of a store's files.
type runNote struct {
	// Files is the birth of their anchor, which a rename or a snapshot keeps, and a copy does not.
	Files  birth
	Folder string
	// Started and Vouched number those events among all of this store's on this machine.
	Started, Vouched uint64

	markerDir string
}

// runs is what the notes of a store say to one start of it.
type runs struct {
	// previous is the latest start from the same files.
	previous runNote
	// vouched is the latest vouch for other files, and latest is the latest event of all.
	vouched, latest uint64
}

// superseded reports whether the owner has vouched for a copy since these files last started.
func (r runs) superseded() bool { return r.vouched > r.previous.Started }

// notesDir can be read by any user who knows the store's id, which only those who can read the store do.
func notesDir(markerDir string, store uint64) string {
	return filepath.Join(markerDir, fmt.Sprintf("%016x", store))
}

// slotName is a note in notesDir that any user who finds it may overwrite with a vouch. It belongs to the
// marker's owner, so it lasts as long as the marker, while the voucher's own notes may go at a logout.
const slotName = "vouched"

// maxNoteBytes is more than a path can take in JSON.
const maxNoteBytes = 32 << 10

// allUsers lists this user's folder of markers, and the others' beside it.
func allUsers(markerDir string) []string {
	others, _ := filepath.Glob(filepath.Join(filepath.Dir(markerDir), markerDirPrefix+"[0-9]*"))
	return append(others, markerDir)
}

// readRuns reads the notes of all users.
func readRuns(markerDir string, store uint64, files birth) (found runs) {
	for _, dir := range allUsers(markerDir) {
		for _, note := range readNotes(dir, store) {
			found.latest = max(found.latest, note.Started, note.Vouched)
			if note.Files != files {
				found.vouched = max(found.vouched, note.Vouched)
			} else if note.Started > found.previous.Started {
				found.previous = note
			}
		}
	}
	return found
}

func readNotes(markerDir string, store uint64) (notes []runNote) {
	dir := notesDir(markerDir, store)
	entries, _ := os.ReadDir(dir) // most users have none
	for _, entry := range entries {
		note := runNote{markerDir: markerDir}
		file, err := os.Open(filepath.Join(dir, entry.Name()))
		if err != nil {
			continue
		}
		if json.NewDecoder(io.LimitReader(file, maxNoteBytes)).Decode(&note) == nil {
			notes = append(notes, note)
		}
		_ = file.Close()
	}
	return notes
}

func (n runNote) path(store uint64) string {
	return filepath.Join(notesDir(n.markerDir, store), fmt.Sprintf("%x-%x", n.Files.Inode, n.Files.Time))
}

// write leaves the note, and lets other users read it and its marker, whatever the umask. They cannot list the markers.
func (n runNote) write(store uint64) error {
	dir, path := notesDir(n.markerDir, store), n.path(store)
	return inOrder(
		func() error { return makePrivateDir(n.markerDir) },
		func() error { return os.MkdirAll(dir, 0o700) },
		func() error { return os.WriteFile(path+".new", wire.MustJSON(n), 0o600) },
		func() error { return os.Chmod(path+".new", 0o644) },
		func() error { return os.Rename(path+".new", path) },
		func() error { return makeSlot(filepath.Join(dir, slotName)) },
		func() error { return os.Chmod(dir, 0o755) },
		func() error { return os.Chmod(n.markerDir, 0o711) },
		func() error { return os.Chmod(filepath.Join(n.markerDir, markerName(n.Folder, store)), 0o644) },
	)
}

func makeSlot(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Chmod(0o666), file.Close())
}

// fillSlot leaves a vouch with a user who has run the store. It follows no link, since that user chooses what is there.
func fillSlot(markerDir string, store uint64, vouch runNote) error {
	file, err := os.OpenFile(filepath.Join(notesDir(markerDir, store), slotName), os.O_WRONLY|os.O_TRUNC|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(vouch), file.Close())
}

// forgetRuns removes the notes that lead to one marker.
func forgetRuns(markerDir, folder string, store uint64) {
	others := false
	for _, note := range readNotes(markerDir, store) {
		if note.Folder == folder {
			_ = os.Remove(note.path(store))
		} else if note.Started != 0 {
			others = true
		}
	}
	if !others {
		_ = os.RemoveAll(notesDir(markerDir, store))
	}
}

// findMarker opens the marker, and brings it up to date if these files last started under another path or user.
// It reports whether a copy has taken their place.
func (s *Store) findMarker(files birth) (superseded bool) {
	store, dir := s.manifest.Floor.Store, filepath.Clean(s.opts.MarkerDir)
	earlier := readRuns(dir, store, files)
	last := earlier.previous
	s.run = runNote{Files: files, Folder: s.dir, Started: earlier.latest + 1, Vouched: last.Vouched, markerDir: dir}
	var err error
	if s.marker, err = openMarker(dir, s.dir, store); err != nil {
		s.notices = append(s.notices, fmt.Sprintf("This host cannot check by itself whether its disk went back in time: %v", err))
	} else if last.Started != 0 && (last.markerDir != dir || last.Folder != s.dir) {
		s.marker.inherit(filepath.Join(last.markerDir, markerName(last.Folder, store)))
	}
	return earlier.superseded()
}

// noteRun leaves the note of this start.
func (s *Store) noteRun() {
	s.noting.Lock()
	defer s.noting.Unlock()
	if err := s.run.write(s.manifest.Floor.Store); err != nil && s.marker != nil {
		s.opts.Logger.Warn("a start from another folder on this machine will not know of this one", "folder", s.dir, "error", err)
	}
}

// vouched has every other folder of this store on this machine count as a copy at its next start.
func (s *Store) vouched() {
	s.noting.Lock()
	s.run.Vouched = readRuns(s.run.markerDir, s.manifest.Floor.Store, s.run.Files).latest + 1
	for _, dir := range allUsers(s.run.markerDir) {
		_ = fillSlot(dir, s.manifest.Floor.Store, runNote{Files: s.run.Files, Vouched: s.run.Vouched}) // Most users have none.
	}
	s.noting.Unlock()
	s.noteRun()
}
