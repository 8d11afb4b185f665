package host

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// Confinement returns what one of the Body's commands may use, or nil if they are the operator's own.
// It fails if the command must be confined, and cannot be.
func (p Resources) Confinement(argv []string) (*spawn.Confinement, error) {
	a, err := p.Allowance()
	if err != nil || a.Open || a.IsUnconfined() {
		return nil, err
	}
	program, err := exec.LookPath(argv[0])
	if err != nil {
		return nil, err
	}
	folders, err := p.Folders()
	if err != nil {
		return nil, err
	}
	// What lies in an offered folder needs no right of its own, and a command could have made it a link to anywhere.
	nested := func(path string) bool { return path != filepath.Dir(path) && inside(folders, filepath.Dir(path)) }
	c := &spawn.Confinement{
		Read:    slices.Concat(spawn.SystemFolders, slices.DeleteFunc(namedFiles(&a, program, argv), nested)),
		Write:   slices.Concat(slices.DeleteFunc(slices.Clone(folders), nested), listedDevices(folders)),
		Network: slices.Contains(a.Network, allow.Any),
	}
	if err := cmp.Or(p.checkApart(slices.Concat(c.Read, c.Write)), spawn.CheckConfinable(program)); err != nil {
		return nil, fmt.Errorf("the command cannot be confined, since %w, and %w", err, p.denial(nil, "run one otherwise", "allow unconfined"))
	}
	return c, nil
}

// checkApart fails if a right to one of the paths would reach the host's own files. Landlock can make no exception within a folder.
func (p Resources) checkApart(paths []string) error {
	for _, own := range append(p.own(), p.host) {
		own, err := filepath.Abs(own)
		if err == nil {
			own, err = resolve(own)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // A link to a drive that has dropped out leads to nothing.
			return err
		}
		if err == nil && inside(paths, own) {
			holder := slices.IndexFunc(paths, func(path string) bool { return inside([]string{path}, own) })
			return fmt.Errorf("it may use %s, which holds the host's own files", paths[max(holder, 0)])
		}
	}
	for _, path := range paths {
		if slices.Contains(spawn.SystemFolders, path) {
			continue
		}
		if resolved, err := filepath.EvalSymlinks(path); err == nil && p.isOwn(resolved) {
			return fmt.Errorf("it may use %s, which is among the host's own files", path)
		}
	}
	return nil
}

// namedFiles returns the plain files that the operator named in allowing a command, such as its program and its script.
func namedFiles(a *allow.Allowance, program string, argv []string) (files []string) {
	for _, words := range a.Commands {
		if len(words) > len(argv) || !slices.Equal(words, argv[:len(words)]) {
			continue
		}
		for _, word := range append([]string{program}, words...) {
			if info, err := os.Stat(word); err == nil && filepath.IsAbs(word) && info.Mode().IsRegular() {
				files = append(files, word)
			}
		}
	}
	return files
}

// listedDevices returns the entries of those folders that are lists of devices, such as /dev/serial/by-id.
func listedDevices(folders []string) (devices []string) {
	for _, folder := range folders {
		if !ofDevices(folder) {
			continue
		}
		entries, _ := os.ReadDir(folder) // It is missing while no such device is plugged in.
		for _, entry := range entries {
			named := filepath.Join(folder, entry.Name())
			if path, err := filepath.EvalSymlinks(named); err == nil && path != named && listedIn(folders, named, path) {
				devices = append(devices, path)
			}
		}
	}
	return devices
}
