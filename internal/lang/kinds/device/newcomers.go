package device

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/component"
)

const (
	confinementCheck = 2 * time.Second
	// complaintBytes is how much of a command's latest complaints is searched for names.
	complaintBytes = 4 << 10
)

// confinement is that of a sensor's command, which runs on while files come and go. The folders above what is hidden
// were granted entry by entry, so it cannot open a newcomer there, such as a rotated log. The host lends it those
// that it wants to read, and starts it again for any other that it names.
type confinement struct {
	site   component.Site
	cmd    *exec.Cmd
	hidden []string
	// granted has the entries of each of those folders that can be listed.
	granted map[string]map[string]fs.FileInfo

	mu         sync.Mutex
	lent       map[string]fs.FileInfo
	complaints []byte
}

// confinementOf must be called before the command starts.
func confinementOf(site component.Site, cmd *exec.Cmd) (*confinement, error) {
	hidden, err := hiddenFrom(site, cmd)
	c := &confinement{site: site, cmd: cmd, hidden: hidden, granted: map[string]map[string]fs.FileInfo{}, lent: map[string]fs.FileInfo{}}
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

// newcomer finds the entry that a resolved path lies in, if the command lacks it but would be granted it by a new start.
func (c *confinement) newcomer(path string) (entry string, info fs.FileInfo, found bool) {
	if _, above := c.granted[path]; above || !filepath.IsAbs(path) {
		return "", nil, false
	}
	for entry = path; entry != "/"; entry = filepath.Dir(entry) {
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
		return entry, info, err == nil && !slices.ContainsFunc(slices.Concat(c.hidden, hidden), covers)
	}
	return "", nil, false
}

func (c *confinement) noteLent(entry string, info fs.FileInfo) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lent[entry] = info
}

// Write takes what the command prints as errors, where a script's own commands name their files.
func (c *confinement) Write(data []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.complaints = append(c.complaints, data...)
	c.complaints = c.complaints[max(0, len(c.complaints)-complaintBytes):]
	return len(data), nil
}

// lacking returns the newcomers that the command names, and has not been lent.
func (c *confinement) lacking() map[string]fs.FileInfo {
	c.mu.Lock()
	text, lent := strings.Join(c.cmd.Args[1:], " ")+" "+string(c.complaints), maps.Clone(c.lent)
	c.mu.Unlock()
	lacking := map[string]fs.FileInfo{}
	words := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" \t\n'\"‘’:;|<>=", r) })
	for _, word := range union(words) {
		// What it is relative to is not known, so each of its ends is tried.
		for more := true; more; _, word, more = strings.Cut(word, "/") {
			for folder := range c.granted {
				path, _ := filepath.EvalSymlinks(filepath.Join(folder, word))
				if entry, info, found := c.newcomer(path); found && !os.SameFile(info, lent[entry]) {
					lacking[entry] = info
				}
			}
		}
	}
	return lacking
}

// awaitChange reports whether, before ctx ended, the command came to need another confinement, or none.
func (c *confinement) awaitChange(ctx context.Context) bool {
	var lacked map[string]fs.FileInfo
	for tick := time.Tick(confinementCheck); ; {
		select {
		case <-ctx.Done():
			return false
		case <-tick:
		}
		if hidden, err := hiddenFrom(c.site, c.cmd); err == nil && len(hidden) > 0 != (len(c.hidden) > 0) {
			return true
		}
		lacking := c.lacking()
		for entry, info := range lacking {
			if os.SameFile(info, lacked[entry]) { // it has had its time to ask
				return true
			}
		}
		lacked = lacking
	}
}
