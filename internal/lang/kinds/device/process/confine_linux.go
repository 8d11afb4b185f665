package process

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Landlock's rights over a file, and those over a folder's entries. Listing a folder is left free.
const (
	fileRights  = unix.LANDLOCK_ACCESS_FS_READ_FILE | unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE
	entryRights = unix.LANDLOCK_ACCESS_FS_REMOVE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE | unix.LANDLOCK_ACCESS_FS_REFER |
		unix.LANDLOCK_ACCESS_FS_MAKE_DIR | unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_SYM |
		unix.LANDLOCK_ACCESS_FS_MAKE_SOCK | unix.LANDLOCK_ACCESS_FS_MAKE_FIFO | unix.LANDLOCK_ACCESS_FS_MAKE_CHAR | unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK
)

// knownRights are those of them that this kernel can withhold.
var knownRights = sync.OnceValue(func() uint64 {
	if _, err := os.Stat("/system/bin/sh"); err == nil { // Android kills a process that asks.
		return 0
	}
	switch version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION); {
	case errno != 0:
		return 0
	case version == 1:
		return (fileRights | entryRights) &^ (unix.LANDLOCK_ACCESS_FS_REFER | unix.LANDLOCK_ACCESS_FS_TRUNCATE)
	case version == 2:
		return (fileRights | entryRights) &^ unix.LANDLOCK_ACCESS_FS_TRUNCATE
	}
	return fileRights | entryRights
})

// Confines reports whether this system can keep a command from the host's own files.
func Confines() bool { return knownRights() != 0 }

// privileged reports whether a program gains rights as it starts, as sudo does. Confined, it could not.
func privileged(program string) bool {
	if info, err := os.Stat(program); err == nil && info.Mode()&(os.ModeSetuid|os.ModeSetgid) != 0 {
		return true
	}
	_, err := unix.Getxattr(program, "security.capability", nil)
	return err == nil
}

// confineThread keeps the calling thread, and all that it starts, from some resolved paths for good.
func confineThread(hidden []string) error {
	handled := unix.LandlockRulesetAttr{Handled_access_fs: knownRights()}
	rules, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return errno
	}
	defer unix.Close(int(rules))
	if err := grantAround(rules, "/", hidden); err != nil {
		return err
	}
	// The command has the same rules as this thread, and so could otherwise read the host's memory through it.
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return err
	}
	if err := dropTracing(); err != nil {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, rules, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// dropTracing takes from the calling thread root's right to read the memory of a process that is not dumpable.
func dropTracing() error {
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	const tracing = 1 << unix.CAP_SYS_PTRACE
	if err := unix.Capget(&header, &sets[0]); err != nil || sets[0].Permitted&tracing == 0 {
		return err
	}
	sets[0].Effective &^= tracing
	sets[0].Permitted &^= tracing
	return unix.Capset(&header, &sets[0])
}

// grantAround grants all beneath a path but what is hidden. Landlock can only grant whole trees, so
// a folder above something hidden is granted entry by entry.
func grantAround(rules uintptr, path string, hidden []string) error {
	if slices.Contains(hidden, path) {
		return nil
	}
	var names []string
	for _, h := range hidden {
		if rest, below := strings.CutPrefix(h, strings.TrimSuffix(path, "/")+"/"); below {
			name, _, _ := strings.Cut(rest, "/")
			names = append(names, name)
		}
	}
	if names == nil {
		return grant(rules, path)
	}
	entries, _ := os.ReadDir(path) // In one that cannot be listed, only the way down is known.
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if err := grantAround(rules, filepath.Join(path, name), hidden); err != nil {
			return err
		}
	}
	return nil
}

// grant follows no link, since it may lead to what is hidden.
func grant(rules uintptr, path string) error {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil //nolint:nilerr // It has gone, or is out of reach anyway.
	}
	defer unix.Close(fd)
	rule := unix.LandlockPathBeneathAttr{Allowed_access: knownRights() & fileRights, Parent_fd: int32(fd)}
	if stat := new(unix.Stat_t); unix.Fstat(fd, stat) == nil && stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		rule.Allowed_access = knownRights()
	}
	_, _, errno := unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, rules, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
	if errno != 0 && errno != unix.EBADFD { // which is for a file that no rule covers, such as a namespace
		return fmt.Errorf("%s: %w", path, errno)
	}
	return nil
}
