package device

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Waiting returns the bytes that a stream holds, whether or not its deadline has passed.
func Waiting(file *os.File) []byte {
	data, n := make([]byte, MaxPayload), 0
	_ = Control(file, func(fd int) (err error) {
		n, err = unix.Read(fd, data)
		return err
	})
	return data[:max(n, 0)]
}

// Control uses a file's descriptor. File.Fd would make its reads block.
func Control(file syscall.Conn, use func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
		return closed
	}
	return err
}
