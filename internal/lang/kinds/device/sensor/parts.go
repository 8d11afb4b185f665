package sensor

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// A host that takes half a line from a pipe and dies leaves the rest, which looks like a whole line.
// So the first half stays in the pipe until each sensor's bookmark says that lines come in parts.

// errOnlyPart is the result of a read that has left such a half where it was.
var errOnlyPart = errors.New("the pipe has only part of a line")

// readPipe takes only whole lines, unless every listener has heeded the warning or the writer has left.
func (t *tap) readPipe(fd int, data []byte) (int, error) {
	if !slices.ContainsFunc(t.listeners, func(l *listener) bool { return !l.heeded }) {
		return unix.Read(fd, data)
	}
	n, err := peek(fd, data)
	if err != nil && !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) { // Failing would close the pipe, and so kill its writer.
		return unix.Read(fd, data)
	} else if n <= 0 {
		return 0, err
	}
	whole := bytes.LastIndexByte(data[:n], '\n') + 1
	if whole == 0 && !writersLeave(fd, 0) {
		return 0, errOnlyPart
	}
	return unix.Read(fd, data[:cmp.Or(whole, n)])
}

// partCheck is how often a half that was left in the pipe is looked at again.
const partCheck = 10 * time.Millisecond

// writersLeave reports whether a pipe has no writer, or loses its last within a time. No rest can then follow a half.
func writersLeave(fd int, within time.Duration) bool {
	pipe := []unix.PollFd{{Fd: int32(fd)}}
	_, err := unix.Poll(pipe, int(within.Milliseconds()))
	return err == nil && pipe[0].Revents&unix.POLLHUP != 0
}

// warn tells each listener, once, that lines come in parts.
func (t *tap) warn() {
	t.inParts = true
	for _, l := range t.listeners {
		if !l.warned {
			l.queue, l.warned = append(l.queue, device.Notice(linesComeInParts)), true
			l.notify()
		}
	}
}

// heed notes that a listener's bookmark has the warning.
func (t *tap) heed(l *listener) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.heeded = true
}
