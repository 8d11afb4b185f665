package device

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
)

const (
	replacedCheck    = 200 * time.Millisecond
	confinementCheck = 2 * time.Second
	// complaintBytes is how much of a command's latest complaints is searched for names.
	complaintBytes = 4 << 10
)

// followed watches the files that a confined command names, as `tail -F` does, in the folders above those hidden from it.
// It was granted these one by one, and so cannot open one that has come since.
type followed struct {
	argv    string
	folders map[string]bool
	granted map[string]fs.FileInfo

	mu         sync.Mutex
	complaints []byte
}

// follow must be called before the command starts.
func follow(argv, hidden []string) *followed {
	f := &followed{argv: strings.Join(argv, " "), folders: map[string]bool{}, granted: map[string]fs.FileInfo{}}
	for _, path := range hidden {
		for folder := filepath.Dir(path); !f.folders[folder]; folder = filepath.Dir(folder) {
			f.folders[folder] = true
			entries, _ := os.ReadDir(folder)
			for _, entry := range entries {
				if info, err := entry.Info(); err == nil {
					f.granted[filepath.Join(folder, entry.Name())] = info
				}
			}
		}
	}
	return f
}

// Write takes what the command prints as errors, where a script's own commands name their files.
func (f *followed) Write(data []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.complaints = append(f.complaints, data...)
	f.complaints = f.complaints[max(0, len(f.complaints)-complaintBytes):]
	return len(data), nil
}

// replaced reports whether a file that the command names is not the one that it was granted.
func (f *followed) replaced() bool {
	f.mu.Lock()
	text := f.argv + " " + string(f.complaints)
	f.mu.Unlock()
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(" \t\n'\"‘’:;|<>=", r) }) {
		for folder := range f.folders {
			path := filepath.Join(folder, filepath.Base(word))
			if now, err := os.Lstat(path); err == nil && now.Mode().IsRegular() && !os.SameFile(now, f.granted[path]) {
				return true
			}
		}
	}
	return false
}

// await reports whether a file was replaced before ctx ended.
func (f *followed) await(ctx context.Context) bool {
	for tick := time.Tick(replacedCheck); len(f.folders) > 0; {
		select {
		case <-ctx.Done():
			return false
		case <-tick:
		}
		if f.replaced() {
			return true
		}
	}
	return false
}

// awaitOtherConfinement reports whether, before ctx ended, a running command came to need confining, or ceased to.
func awaitOtherConfinement(ctx context.Context, site component.Site, cmd *exec.Cmd, confined bool) bool {
	for tick := time.Tick(confinementCheck); ; {
		select {
		case <-ctx.Done():
			return false
		case <-tick:
		}
		if hidden, err := hiddenFrom(site, cmd); err == nil && len(hidden) > 0 != confined {
			return true
		}
	}
}
