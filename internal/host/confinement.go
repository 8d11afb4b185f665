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
	"syscall"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// Confinement returns what one of the Body's commands may use, or nil if they are the operator's own.
// It fails if the command must be confined, and cannot be, or if the operator has yet to say whether it must.
func (p Resources) Confinement(argv []string) (*spawn.Confinement, error) {
	a, err := p.Allowance()
	if a.Undecided() && p.shared() {
		return nil, p.errUndecided()
	} else if err != nil || a.Open || a.IsUnconfined() {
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
		Host:    scratchMark(p.host),
		Body:    p.body.String(),

		MemoryBytes: forCommands(cmp.Or(a.MemoryBytes, laterBytes())),
	}
	if err := cmp.Or(p.checkApart(slices.Concat(c.Read, c.Write)), c.Check(program)); err != nil {
		return nil, fmt.Errorf("the command cannot be confined, since %w, and %w", err, p.denial(nil, "run one otherwise", "allow unconfined"))
	}
	return c, nil
}

// scratchMark identifies a host's folder by its place on the disk, which a copy of it does not share.
func scratchMark(dir string) string {
	var stat syscall.Stat_t
	_ = syscall.Stat(dir, &stat) // A host without its folder runs no command.
	return fmt.Sprintf("%x.%x", stat.Dev, stat.Ino)
}

// CheckSharing fails if the host may not take on a Body yet, since another's commands could read its secrets without the
// operator's leave. Otherwise the newcomer would stop those commands. The zero Body stands for one that is yet to be founded.
func (h *Host) CheckSharing(newcomer ident.Body) error {
	if h.Body(newcomer) != nil {
		return nil
	}
	for _, b := range h.unsortedBodies() {
		if !b.Allowance().IsUnconfined() {
			continue
		}
		if a, _ := b.Resources().Allowance(); a.Undecided() { // It may have used a command since its last Review.
			return b.Resources().errUndecided()
		}
	}
	return nil
}

// shared reports whether the host may belong to several Bodies.
func (p Resources) shared() bool {
	files, err := hostdir.MembershipFiles(filepath.Join(p.host, identityFolder))
	return err != nil || len(files) > 1
}

func (p Resources) errUndecided() error {
	return fmt.Errorf("the commands of Body %s are not confined, and could read the secrets of any other Body on this host; "+
		"its operator must first trust them, with `bodyline allow unconfined --body %[1]s`, or confine them, with `bodyline deny unconfined --body %[1]s`", p.body.Short())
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
