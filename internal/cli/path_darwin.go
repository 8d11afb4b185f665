package cli

import (
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pathOf asks the system for an open file's name.
func pathOf(file *os.File) (string, error) {
	path := make([]byte, unix.PathMax)
	var pinner runtime.Pinner // The address travels as a number.
	pinner.Pin(&path[0])
	defer pinner.Unpin()
	_, err := unix.FcntlInt(file.Fd(), unix.F_GETPATH, int(uintptr(unsafe.Pointer(&path[0]))))
	return unix.ByteSliceToString(path), err
}
