package host

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/host/durable"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// What a host's folder holds.
const (
	lockFile       = "lock"
	dataFolder     = "data"
	identityFolder = hostdir.IdentityFolder

	// These are inside identityFolder.
	keyFile         = hostdir.KeyFile
	settingsFile    = hostdir.SettingsFile
	bodiesFolder    = hostdir.BodiesFolder
	resourcesFolder = "premises"
	unclaimedFolder = "unclaimed"

	// These are inside each Body's folder in resourcesFolder.
	allowanceFile = "allowed.json"
	foldersFile   = "folders.json"
	secretsFolder = "secrets"
)

// ErrLocked means that a host is already running in the folder.
var ErrLocked = errors.New("a host is already running in this folder")

// lockFolder makes dir if need be, and holds it until the file is closed or the process ends.
func lockFolder(dir string) (*os.File, error) {
	if err := makeFolder(dir); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// Running holds the lock for an instant, which must not turn a host away.
	for range 10 {
		if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return file, nil
		}
		time.Sleep(10 * time.Millisecond)
	}
	file.Close()
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, fmt.Errorf("%s: %w", dir, err)
}

// Running reports whether a host has the folder open.
func Running(dir string) bool {
	file, err := os.Open(filepath.Join(dir, lockFile))
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// makeFolder is os.MkdirAll for private folders that must survive a power cut.
func makeFolder(dir string) error {
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	} else if err == nil {
		return fmt.Errorf("%s is a file, not a folder", dir)
	}
	parent := filepath.Dir(dir)
	if parent != dir {
		if err := makeFolder(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.SyncFolder(parent)
}

// writeFile replaces a private file. After a crash it holds either all the old or all the new.
func writeFile(path string, data []byte) error {
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.Replace(path, ".writing-*", func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

func removeFile(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return durable.SyncFolder(filepath.Dir(path))
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(data, '\n'))
}
