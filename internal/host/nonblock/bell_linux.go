package nonblock

import (
	"golang.org/x/sys/unix"
	"os"
	"sync/atomic"
	"syscall"
)

type Bell struct {
	fd    uintptr
	file  *os.File
	raw   syscall.RawConn
	rung  atomic.Bool
	check func(uintptr) bool
}

func NewBell() *Bell {
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	b := &Bell{fd: uintptr(fd), file: os.NewFile(uintptr(fd), "bell")}
	b.raw, _ = b.file.SyscallConn()
	b.check = func(uintptr) bool { return b.rung.Swap(false) }
	return b
}

var one = []byte{1, 0, 0, 0, 0, 0, 0, 0}

func (b *Bell) Ring() {
	if !b.rung.Swap(true) {
		write(b.fd, one)
	}
}
func (b *Bell) Wait() { b.raw.Read(b.check) }
