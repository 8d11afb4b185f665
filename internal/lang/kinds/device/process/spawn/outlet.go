package spawn

import (
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// largestPipe is the most that Linux lets an ordinary user's pipe hold.
const largestPipe = 1 << 20

// Outlet copies what a command and its children print on one descriptor.
type Outlet struct {
	// Ended is closed once all of them have closed it, or Detach has been called.
	Ended chan struct{}
	// closed follows the end of the pipe, after Detach.
	closed chan struct{}
	pipe   *os.File
	to     io.Writer

	detached sync.Once
	whole    bool
}

func newOutlet(pipe *os.File, to io.Writer) *Outlet {
	o := &Outlet{Ended: make(chan struct{}), closed: make(chan struct{}), pipe: pipe, to: to}
	go func() {
		defer close(o.Ended)
		_, _ = io.Copy(to, pipe) // Detach finds out why it stopped.
	}()
	return o
}

// Detach copies what has been printed so far, and reports whether that is all. Whatever comes later is read and discarded.
// A second call only repeats the answer.
func (o *Outlet) Detach() (whole bool) {
	o.detached.Do(func() { o.whole = o.detach() })
	return o.whole
}

func (o *Outlet) detach() (whole bool) {
	_ = o.pipe.SetReadDeadline(time.Now())
	<-o.Ended
	_ = o.pipe.SetReadDeadline(time.Time{})
	if raw, err := o.pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { whole = o.copyWaiting(int(fd)) })
	}
	go func() {
		_, _ = io.Copy(io.Discard, o.pipe)
		_ = o.pipe.Close()
		close(o.closed)
	}()
	return whole
}

// DetachAfter is Detach, once the output has ended or a grace has passed.
func (o *Outlet) DetachAfter(grace time.Duration) (whole bool) {
	select {
	case <-o.Ended:
	case <-time.After(grace):
	}
	return o.Detach()
}

// copyWaiting copies what the pipe holds without waiting for more, and reports whether it has ended.
func (o *Outlet) copyWaiting(fd int) bool {
	part := make([]byte, 4<<10)
	for copied := 0; copied <= largestPipe; {
		switch n, err := unix.Read(fd, part); {
		case n > 0:
			_, _ = o.to.Write(part[:n])
			copied += n
		case !errors.Is(err, unix.EINTR):
			return err == nil
		}
	}
	return false
}
