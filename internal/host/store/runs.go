package store

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A marker belongs to one path and one user, but a store can start under another of either.
// So each start leaves a note beside its marker, by which later starts of that store find it.
// See journal/bugs/other-path-counts-as-reboot.md.

// runNote describes one user's latest start from one set of a store's files.
type runNote struct {
	// Files is the birth of their anchor, which a rename or a snapshot keeps, and a copy does not.
	Files  birth
	Folder string
	// Started numbers that start among all of this store's on this machine.
	Started uint64

	markerDir string
}

// notesDir can be read by any user who knows the store's id, which only those who can read the store do.
func notesDir(markerDir string, store uint64) string {
	return filepath.Join(markerDir, fmt.Sprintf("%016x", store))
}

// maxNoteBytes is more than a path can take in JSON.
const maxNoteBytes = 32 << 10

// allUsers lists this user's folder of markers, and the others' beside it.
func allUsers(markerDir string) []string {
	others, _ := filepath.Glob(filepath.Join(filepath.Dir(markerDir), markerDirPrefix+"[0-9]*"))
	return append(others, markerDir)
}

// readRuns reads the notes of all users. It returns the latest start from these files, and the number of the latest from any.
func readRuns(markerDir string, store uint64, files birth) (previous runNote, latest uint64) {
	for _, dir := range allUsers(markerDir) {
		for _, note := range readNotes(dir, store) {
			latest = max(latest, note.Started)
			if note.Files == files && note.Started > previous.Started {
				previous = note
			}
		}
	}
	return previous, latest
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
		func() error { return os.Chmod(dir, 0o755) },
		func() error { return os.Chmod(n.markerDir, 0o711) },
		func() error { return os.Chmod(filepath.Join(n.markerDir, markerName(n.Folder, store)), 0o644) },
	)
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
// It returns the note of this start.
func (s *Store) findMarker(files birth) runNote {
	store, dir := s.manifest.Floor.Store, filepath.Clean(s.opts.MarkerDir)
	last, latest := readRuns(dir, store, files)
	var err error
	if s.marker, err = openMarker(dir, s.dir, store); err != nil {
		s.notices = append(s.notices, fmt.Sprintf("This host cannot check by itself whether its disk went back in time: %v", err))
	} else if last.Started != 0 && (last.markerDir != dir || last.Folder != s.dir) {
		s.marker.inherit(filepath.Join(last.markerDir, markerName(last.Folder, store)))
	}
	return runNote{Files: files, Folder: s.dir, Started: latest + 1, markerDir: dir}
}

// noteRun leaves the note of this start.
func (s *Store) noteRun() {
	s.noting.Lock()
	defer s.noting.Unlock()
	if err := s.run.write(s.manifest.Floor.Store); err != nil && s.marker != nil {
		s.opts.Logger.Warn("a start from another folder on this machine will not know of this one", "folder", s.dir, "error", err)
	}
}
