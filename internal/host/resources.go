package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lang/pattern"
)

// Resources is what a host's operator has made available to one Body: secrets, folders and an
// allowance. They are read at each use.
type Resources struct {
	// host is the host's folder, and dir the one inside it that holds the resources.
	host, dir string
	body      ident.Body
}

const maxSecretBytes = 64 << 10

// The length is checked apart: as part of the pattern it costs every process 2.5 MiB.
var secretName = pattern.Lazy(`^[\pL\pN_][\pL\pM\pN_.-]*$`)

func (p Resources) secretPath(name string) (string, error) {
	if !secretName().MatchString(name) || utf8.RuneCountInString(name) > 64 {
		return "", fmt.Errorf("%q cannot name a secret: use up to 64 letters, digits, '_', '-' and '.'", name)
	}
	return filepath.Join(p.dir, secretsFolder, name), nil
}

// SetSecret stores a secret for the Body's sources and effects.
func (p Resources) SetSecret(name, value string) error {
	path, err := p.secretPath(name)
	if err != nil {
		return err
	}
	if len(value) > maxSecretBytes {
		return fmt.Errorf("secret %q is longer than the limit of %d bytes", name, maxSecretBytes)
	}
	return writeFile(path, []byte(value))
}

// RemoveSecret deletes a secret.
func (p Resources) RemoveSecret(name string) error {
	path, err := p.secretPath(name)
	if err != nil {
		return err
	}
	return explainNoSecret(name, removeFile(path))
}

// Secrets returns the names of the stored secrets, in order.
func (p Resources) Secrets() ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(p.dir, secretsFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if secretName().MatchString(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

// Secret returns a stored secret.
func (p Resources) Secret(name string) (string, error) {
	path, err := p.secretPath(name)
	if err != nil {
		return "", err
	}
	value, err := os.ReadFile(path)
	return string(value), explainNoSecret(name, err)
}

func explainNoSecret(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("this host has no secret named %q", name)
	}
	return err
}

// SetFolders says which folders, or single files, the Body may use. One that is offered already may be
// missing, like a device that is unplugged.
func (p Resources) SetFolders(paths []string) error {
	offered, _ := p.Folders() // a list that cannot be read is replaced
	absolute := []string{}
	for _, given := range paths {
		path, err := filepath.Abs(given)
		if err != nil {
			return err
		}
		if !utf8.ValidString(path) { // JSON would store another name
			return fmt.Errorf("cannot offer %q: its name is not UTF-8", path)
		}
		if _, err := os.Stat(given); err != nil && !slices.Contains(offered, path) {
			return fmt.Errorf("cannot offer %q: %w", given, errors.Unwrap(err))
		}
		if !slices.Contains(absolute, path) {
			absolute = append(absolute, path)
		}
	}
	return writeJSON(filepath.Join(p.dir, foldersFile), absolute)
}

// Folders returns what SetFolders stored.
func (p Resources) Folders() ([]string, error) {
	var paths []string
	err := hostdir.ReadJSON(filepath.Join(p.dir, foldersFile), &paths)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return paths, err
}

// Path resolves a program's file name, which need not exist yet. A relative one is taken to be in
// the first offered folder. Links are followed before the check, and the host's own files are
// out of bounds even inside an offered folder.
func (p Resources) Path(name string) (string, error) {
	folders, err := p.Folders()
	if err != nil {
		return "", err
	}
	if len(folders) == 0 {
		return "", fmt.Errorf("cannot use %q: this host offers no folder", name)
	}
	path := filepath.Clean(name)
	if !filepath.IsAbs(path) {
		path = filepath.Join(folders[0], path)
	}
	named := path
	if path, err = resolve(path); err != nil {
		return "", fmt.Errorf("cannot use %q: %w", name, err)
	}
	if p.isOwn(path) {
		return "", fmt.Errorf("cannot use %q: %w", name, errOutside)
	}
	if !inside(folders, path) && !listedIn(folders, named, path) {
		return "", fmt.Errorf("cannot use %q: %w", name, whyOutside(folders, named))
	}
	return path, nil
}

// isOwn reports whether a resolved path is among the host's own files.
func (p Resources) isOwn(path string) bool {
	return salvaged(path) && inside([]string{p.host}, path) || inside(p.own(), path)
}

// own lists the host's own files.
func (p Resources) own() []string {
	return []string{filepath.Join(p.host, identityFolder), filepath.Join(p.host, dataFolder), filepath.Join(p.host, lockFile)}
}

// salvaged reports whether a file in the host's folder may be an old Body's data, which recovery from a survivor leaves there.
// One that was cut short has more after that ending.
func salvaged(path string) bool { return strings.Contains(filepath.Base(path)+".", ".backup.") }

// resolve follows the links in as much of an absolute path as exists.
func resolve(path string) (string, error) {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return filepath.EvalSymlinks(path)
	}
	parent, err := resolve(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}

// inside reports whether a resolved path is, or is beneath, one of the folders. It compares
// files and not names, since some file systems ignore case.
func inside(folders []string, path string) bool {
	var roots []fs.FileInfo
	for _, folder := range folders {
		if info, err := os.Stat(folder); err == nil {
			roots = append(roots, info)
		}
	}
	for ; ; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		if err == nil && slices.ContainsFunc(roots, func(root fs.FileInfo) bool { return os.SameFile(root, info) }) {
			return true
		}
		if path == filepath.Dir(path) {
			return false
		}
	}
}
