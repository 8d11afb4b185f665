package nonblock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Address is a socket's, as the kernel has it. Nothing is sent to the zero value.
type Address struct {
	raw  unix.RawSockaddrInet6 // or the shorter one of IPv4
	size uint32
}

func peerOf(fd uintptr) (a Address) {
	a.size = unix.SizeofSockaddrInet6
	if _, _, errno := unix.RawSyscall(unix.SYS_GETPEERNAME, fd, uintptr(unsafe.Pointer(&a.raw)), uintptr(unsafe.Pointer(&a.size))); errno != 0 {
		return Address{}
	}
	return a
}

func sendTo(fd uintptr, p []byte, to *Address) {
	if to.size > 0 {
		_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0,
			uintptr(unsafe.Pointer(&to.raw)), uintptr(to.size))
	}
}

func receiveFrom(fd uintptr, p []byte, from *Address) (int, error) {
	from.size = unix.SizeofSockaddrInet6
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), 0,
		uintptr(unsafe.Pointer(&from.raw)), uintptr(unsafe.Pointer(&from.size)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
