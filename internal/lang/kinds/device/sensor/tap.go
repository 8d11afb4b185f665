package sensor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// listenerBytes bounds the lines that wait for one sensor. Each counts lineOverhead more than its size.
const listenerBytes, lineOverhead = 4 << 20, 128

// gathering is how long after a pipe's first sensor the others are awaited, since each starts by itself.
const gathering = 5 * time.Second

// tap is the one reader of a pipe or port in this process. Two would each get some of its bytes.
type tap struct {
	file *os.File
	info fs.FileInfo
	baud int
	// holds counts those that keep it open, and is guarded by taps.
	holds int

	mu        sync.Mutex
	changed   sync.Cond
	listeners []*listener
	// early listens to a pipe for the sensors that are awaited, since the first has taken the lines that waited in it.
	early *listener
	// A port cannot make its device wait, so it is read even if no listener has room.
	port bool
	// inParts is set once a pipe has had part of a line.
	inParts bool
	err     error
}

// listener is one run of a sensor at a tap, whose lock guards it.
type listener struct {
	queue []device.Message
	bytes int
	// skipping is set from a line that did not fit until the queue is taken.
	skipping bool
	// warned is set once it has been told that lines come in parts, and heeded once it has saved that.
	warned, heeded bool
	news           chan struct{}
}

var taps struct {
	sync.Mutex
	open []*tap
}

func (t *tap) isPipe() bool { return t.info.Mode()&fs.ModeNamedPipe != 0 }

// holdTap returns the tap of a file, which stays open until each caller has let go of it.
func holdTap(path string, info fs.FileInfo, baud int) (*tap, error) {
	taps.Lock()
	defer taps.Unlock()
	find := func() int {
		return slices.IndexFunc(taps.open, func(t *tap) bool { return os.SameFile(t.info, info) && t.failure() == nil })
	}
	if find() < 0 {
		others, err := newRivals() // This comes first, since opening resets some boards.
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		taps.Unlock() // opening may hang
		file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK|syscall.O_NOCTTY, 0)
		if taps.Lock(); err != nil {
			others.close()
			return nil, err
		}
		if find() < 0 {
			t := &tap{file: file, info: info, baud: baud, holds: 1}
			t.changed.L, taps.open = &t.mu, append(taps.open, t)
			go func() { t.fail(t.read(others)) }()
			return t, nil
		}
		others.close()
		_ = file.Close()
	}
	for _, t := range taps.open {
		if !os.SameFile(t.info, info) || t.failure() != nil {
			continue
		}
		if baud != 0 && baud != t.baud {
			return nil, fmt.Errorf("another sensor reads %s, and does not have baud = %d", path, baud)
		}
		t.holds++
		return t, nil
	}
	return nil, fmt.Errorf("%s has just failed", path)
}

func (t *tap) letGo() {
	taps.Lock()
	defer taps.Unlock()
	if t.holds--; t.holds == 0 {
		taps.open = slices.DeleteFunc(taps.open, func(other *tap) bool { return other == t })
		t.fail(os.ErrClosed)
		_ = t.file.Close()
	}
}

func (t *tap) fail(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err == nil {
		t.err = err
	}
	t.changed.Broadcast()
	for _, l := range t.listeners {
		l.notify()
	}
}

func (t *tap) failure() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.err
}

func (t *tap) join() *listener {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := &listener{news: make(chan struct{}, 1)}
	if t.early != nil {
		l.queue, l.bytes = slices.Clone(t.early.queue), t.early.bytes
	} else if len(t.listeners) == 0 && t.isPipe() {
		t.gather()
	}
	if t.listeners = append(t.listeners, l); t.inParts {
		t.warn()
	}
	t.changed.Broadcast()
	l.notify()
	return l
}

func (t *tap) gather() {
	early := &listener{}
	t.early = early
	time.AfterFunc(gathering, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.early == early {
			t.early = nil
			t.changed.Broadcast()
		}
	})
}

// take returns what waits for a listener.
func (t *tap) take(l *listener, leaves bool) []device.Message {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := l.queue
	l.queue, l.bytes, l.skipping = nil, 0, false
	if leaves {
		t.listeners = slices.DeleteFunc(t.listeners, func(other *listener) bool { return other == l })
		t.early = nil // or it would get those lines again when it comes back
	}
	t.changed.Broadcast()
	return queue
}

func (l *listener) notify() {
	select {
	case l.news <- struct{}{}:
	default:
	}
}

var (
	errHalfLine = errors.New("a writer left the pipe in mid-line")
	errRival    = errors.New("another host on this machine, or a program, reads the port or pipe too, and may have taken part of a line; offer it to only one")
	errBehind   = errors.New("the device sent lines faster than they could be saved, and some were dropped")
)

func (t *tap) deliver(m device.Message) {
	for _, l := range t.listeners {
		l.add(m)
	}
	if t.early != nil {
		t.early.add(m)
	}
}

func (l *listener) add(m device.Message) {
	switch {
	case l.skipping:
	case l.bytes > 2*listenerBytes:
		l.queue, l.skipping = append(l.queue, failedReading(errBehind)), true
	default:
		l.queue, l.bytes = append(l.queue, m), l.bytes+len(m.Data())+lineOverhead
	}
	l.notify()
}

func (t *tap) wanted() bool {
	if t.early != nil && t.early.bytes >= listenerBytes {
		return false
	}
	return slices.ContainsFunc(t.listeners, func(l *listener) bool { return t.port || l.bytes < listenerBytes })
}

// read delivers lines until the file fails. While nobody wants them, they wait in the pipe.
func (t *tap) read(others *rivals) error {
	defer others.close()
	raw, err := t.file.SyscallConn()
	if err != nil {
		return err
	}
	var port bool
	var first []byte
	var missed gaps
	if closed := raw.Control(func(fd uintptr) {
		missed.known = lapsesOf(fd)
		others.around(fd, func() bool {
			port, first, err = joinPort(t.file, t.baud)
			return len(first) > 0
		})
	}); closed != nil || err != nil {
		return errors.Join(closed, err)
	}
	_ = t.file.SetReadDeadline(time.Time{})
	output := &lines{ends: "\n", headless: len(first) > 0}
	output.take = func(line []byte) {
		if port && !output.ended {
			t.deliver(doubtful(line))
			return
		}
		if t.isPipe() && !output.ended {
			t.deliver(device.Notice(writerWasThere))
		}
		t.deliver(device.NewMessage(line))
	}
	if port {
		output.ends = "\r\n"
	}
	data := make([]byte, 16<<10)
	var failure error
	once := func(fd uintptr) (done bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		for t.port = port; !t.wanted() && t.err == nil; {
			t.changed.Wait()
		}
		if failure = t.err; failure != nil {
			return true
		}
		_, _ = output.Write(first)
		first = nil
		var n int
		var err error
		var shared, torn bool
		switch {
		case port:
			torn = others.around(fd, func() bool {
				n, err = unix.Read(int(fd), data)
				return n > 0
			})
			drop, found := missed.after(lapsesOf(fd), n, errors.Is(err, unix.EAGAIN))
			if found {
				t.deliver(failedReading(errGap))
			}
			if output.headless = output.headless || drop; drop && n > 0 {
				return true
			}
		case t.isPipe():
			shared, torn = others.aroundPipe(fd, func() (got, inParts bool) {
				n, err = t.readPipe(int(fd), data)
				return n > 0, t.inParts || n > 0 && data[n-1] != '\n'
			})
		default:
			n, err = unix.Read(int(fd), data)
		}
		if shared { // The other may have met the first part of a line and died, which only the bookmark tells.
			output.ended = false
		}
		if torn && !output.headless {
			output.headless = true
			t.deliver(failedReading(errRival))
		}
		switch {
		case n > 0:
			if _, _ = output.Write(data[:n]); t.isPipe() && len(output.line) > 0 {
				t.warn()
			}
		case errors.Is(err, errOnlyPart):
			t.warn()
			t.mu.Unlock()
			writersLeave(int(fd), partCheck)
			t.mu.Lock()
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EAGAIN):
			return false
		case err != nil:
			failure = err
		case !t.isPipe():
			failure = errors.New("its output ended")
		default: // no writer has it open
			if output.headless = false; output.breakOff() {
				t.deliver(failedReading(errHalfLine))
			}
			return false
		}
		return true
	}
	for failure == nil {
		if err := raw.Read(once); err != nil {
			return err
		}
	}
	return failure
}
