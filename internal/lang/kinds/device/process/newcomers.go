package process

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

const (
	confinementCheck = time.Second
	// complaintBytes is how much of a command's latest complaints is searched for names.
	complaintBytes = 4 << 10
)

// confinement is that of a sensor's command, which runs on while files come and go. The folders above what is hidden
// were granted entry by entry, so it cannot open a newcomer there, such as a rotated log. The host starts it again
// for one that it names.
type confinement struct {
	site   component.Site
	cmd    *exec.Cmd
	Hidden []string
	// granted has the entries of each of those folders that can be listed.
	granted map[string]map[string]fs.FileInfo

	mu         sync.Mutex
	complaints []byte
}

// ConfinementOf must be called before the command starts.
func ConfinementOf(site component.Site, cmd *exec.Cmd) (*confinement, error) {
	hidden, err := hiddenFrom(site, cmd)
	c := &confinement{site: site, cmd: cmd, Hidden: hidden, granted: map[string]map[string]fs.FileInfo{}}
	for _, path := range hidden {
		for folder := filepath.Dir(path); ; folder = filepath.Dir(folder) {
			if _, listed := c.granted[folder]; listed {
				break
			}
			c.granted[folder] = entriesOf(folder)
		}
	}
	return c, err
}

// entriesOf returns nil for a folder that cannot be listed.
func entriesOf(folder string) map[string]fs.FileInfo {
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil
	}
	infos := map[string]fs.FileInfo{}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			infos[entry.Name()] = info
		}
	}
	return infos
}

// isNewcomer reports whether the command lacks a path, but would be granted it by a new start.
func (c *confinement) isNewcomer(path string) bool {
	path, _ = filepath.EvalSymlinks(path)
	if _, above := c.granted[path]; above || !filepath.IsAbs(path) {
		return false
	}
	for entry := path; entry != "/"; entry = filepath.Dir(entry) {
		entries, above := c.granted[filepath.Dir(entry)]
		if !above {
			continue
		}
		info, err := os.Lstat(entry)
		if err != nil || entries == nil || os.SameFile(info, entries[filepath.Base(entry)]) {
			break
		}
		hidden, err := hiddenFrom(c.site, c.cmd)
		covers := func(h string) bool { return strings.HasPrefix(path+"/", h+"/") }
		return err == nil && !slices.ContainsFunc(slices.Concat(c.Hidden, hidden), covers)
	}
	return false
}

// Write takes what the command prints as errors, where a script's own commands name their files.
func (c *confinement) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.complaints = append(c.complaints, data...)
	c.complaints = c.complaints[max(0, len(c.complaints)-complaintBytes):]
	return len(data), nil
}

// lacks reports whether the command names a newcomer.
func (c *confinement) lacks() bool {
	c.mu.Lock()
	text := strings.Join(c.cmd.Args[1:], " ") + " " + string(c.complaints)
	c.mu.Unlock()
	words := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" \t\n'\"‘’:;|<>=", r) })
	for _, word := range device.Union(words) {
		if filepath.IsAbs(word) {
			if c.isNewcomer(word) {
				return true
			}
			continue
		}
		// What it is relative to is not known, so each of its ends is tried.
		for more := true; more; _, word, more = strings.Cut(word, "/") {
			for folder := range c.granted {
				if c.isNewcomer(filepath.Join(folder, word)) {
					return true
				}
			}
		}
	}
	return false
}

// AwaitChange reports whether, before ctx ended, the command came to need another confinement, or none.
func (c *confinement) AwaitChange(ctx context.Context) bool {
	for tick := time.Tick(confinementCheck); ; {
		select {
		case <-ctx.Done():
			return false
		case <-tick:
		}
		if hidden, err := hiddenFrom(c.site, c.cmd); err == nil && len(hidden) > 0 != (len(c.Hidden) > 0) {
			return true
		}
		if c.lacks() {
			return true
		}
	}
}
