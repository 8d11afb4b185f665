package nonblock

import (
	"errors"
	"os"
	"syscall"
)

// Bell wakes a goroutine through Go's poller. A channel would also wake a second thread, in case the ringer
// carries on. One that is about to wait instead finds the Bell in the poller, and its own thread runs the listener.
type Bell struct {
	out, in     *os.File
	ring, hear  syscall.RawConn
	push, drain func(fd uintptr) bool
}

// NewBell takes two descriptors.
func NewBell() (*Bell, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	b := &Bell{in: in, out: out}
	b.ring, _ = out.SyscallConn() // fails only for a nil file
	b.hear, _ = in.SyscallConn()
	one, heard := make([]byte, 1), make([]byte, 64)
	b.push = func(fd uintptr) bool {
		_, _ = write(fd, one) // A full pipe has been rung already.
		return true
	}
	b.drain = func(fd uintptr) bool {
		_, err := read(fd, heard)
		return !errors.Is(err, syscall.EAGAIN)
	}
	return b, nil
}

// Ring ends the present or the next Wait. It never blocks.
func (b *Bell) Ring() { _ = b.ring.Write(b.push) }

// Wait also returns once the Bell is closed. It is for one goroutine.
func (b *Bell) Wait() { _ = b.hear.Read(b.drain) }

// Close releases the Bell.
func (b *Bell) Close() { _ = errors.Join(b.out.Close(), b.in.Close()) }
