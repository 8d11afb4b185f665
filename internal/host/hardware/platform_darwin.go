package hardware

import (
	"encoding/hex"
	"syscall"
	"unsafe"
)

// BootID changes whenever the machine boots. It is empty if it cannot be read.
func BootID() string {
	id, _ := syscall.Sysctl("kern.bootsessionuuid")
	return id
}

// platformUUID asks gethostuuid(2). The sysctl kern.uuid names the kernel's build, not the machine.
func platformUUID() string {
	var id [16]byte
	wait := syscall.Timespec{Sec: 1}
	if _, _, errno := syscall.Syscall(syscall.SYS_GETHOSTUUID, uintptr(unsafe.Pointer(&id)), uintptr(unsafe.Pointer(&wait)), 0); errno != 0 {
		return ""
	}
	return hex.EncodeToString(id[:])
}
