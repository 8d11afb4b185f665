package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"unicode/utf8"
)

// premises is a host's folder, as the secrets and folders that its owner has made available.
// They are read at each use, so a running host needs no telling when they change.
type premises string

const maxSecretBytes = 64 << 10

// The length is checked apart: as part of the pattern it costs every process 2.5 MiB.
var secretName = regexp.MustCompile(`^[\pL\pN_][\pL\pM\pN_.-]*$`)

func secretPath(dir, name string) (string, error) {
	if !secretName.MatchString(name) || utf8.RuneCountInString(name) > 64 {
		return "", fmt.Errorf("%q cannot name a secret: use up to 64 letters, digits, '_', '-' and '.'", name)
	}
	return filepath.Join(dir, identityFolder, secretsFolder, name), nil
}

// SetSecret stores a secret for the sources and effects that run on the host in dir.
func SetSecret(dir, name, value string) error {
	path, err := secretPath(dir, name)
	if err != nil {
		return err
	}
	if len(value) > maxSecretBytes {
		return fmt.Errorf("secret %q is longer than the limit of %d bytes", name, maxSecretBytes)
	}
	return writeFile(path, []byte(value))
}

// RemoveSecret deletes a secret.
func RemoveSecret(dir, name string) error {
	path, err := secretPath(dir, name)
	if err != nil {
		return err
	}
	return explainNoSecret(name, removeFile(path))
}

// Secrets returns the names of the stored secrets, in order.
func Secrets(dir string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(dir, identityFolder, secretsFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if secretName.MatchString(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}

func (p premises) Secret(name string) (string, error) {
	path, err := secretPath(string(p), name)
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

// SetFolders says which folders, or single files, programs may use on the host in dir.
func SetFolders(dir string, paths []string) error {
	absolute := []string{}
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			return fmt.Errorf("cannot offer %q: %w", path, errors.Unwrap(err))
		}
		path, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		if !slices.Contains(absolute, path) {
			absolute = append(absolute, path)
		}
	}
	return writeJSON(filepath.Join(dir, identityFolder, foldersFile), absolute)
}

// Folders returns what SetFolders stored.
func Folders(dir string) ([]string, error) {
	var paths []string
	err := readJSON(filepath.Join(dir, identityFolder, foldersFile), &paths)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return paths, err
}

// Path resolves a program's file name, which need not exist yet. A relative one is taken to be in
// the first offered folder. Links are followed before the check, and the host's own files are
// out of bounds even inside an offered folder.
func (p premises) Path(name string) (string, error) {
	folders, err := Folders(string(p))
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
	if path, err = resolve(path); err != nil {
		return "", fmt.Errorf("cannot use %q: %w", name, err)
	}
	own := []string{
		filepath.Join(string(p), identityFolder), filepath.Join(string(p), dataFolder), filepath.Join(string(p), lockFile),
	}
	if inside(own, path) || !inside(folders, path) {
		return "", fmt.Errorf("cannot use %q: it is outside the folders that this host offers", name)
	}
	return path, nil
}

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
