package hardware

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	zfsMagic   = 0x2fc12fc1
	bootIDFile = "/proc/sys/kernel/random/boot_id"
)

// BootID changes at least whenever the machine boots. It is empty if it cannot be read.
func BootID() string { return text(bootIDFile) }

// machineBoot returns the boot id in a file, if that is the kernel's own.
func machineBoot(file string) string {
	var system unix.Statfs_t
	if unix.Statfs(file, &system) != nil || uint32(system.Type) != unix.PROC_SUPER_MAGIC {
		return hiddenBoot
	}
	return text(file)
}

// MountOf returns nothing for a filesystem that gets a new number whenever it is mounted, as a
// container's overlay does.
func MountOf(sys, folder string) Mount {
	var stat unix.Stat_t
	var system unix.Statfs_t
	boot := machineBoot(bootIDFile)
	if boot == "" || unix.Stat(folder, &stat) != nil || unix.Statfs(folder, &system) != nil {
		return Mount{}
	}
	switch kind, device := uint32(system.Type), uint64(stat.Dev); { //nolint:unconvert // their types depend on the system
	case kind == unix.BTRFS_SUPER_MAGIC || kind == zfsMagic: // each snapshot has an id of its own
		return Mount{Boot: boot, Volume: fmt.Sprint(system.Fsid.Val)}
	case unix.Major(device) != 0:
		name := deviceName(device)
		return Mount{Boot: boot, Volume: name, Attachment: attachment(sys, name)}
	}
	return Mount{}
}
