package sensor

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Lapses are added to what the kernel says of any port.
type Lapses struct {
	Overruns atomic.Uint32
	Asleep   atomic.Int64
	// Uncounted has a pseudo-terminal pass for an adapter that counts no overruns.
	Uncounted bool
	// While Held is locked, a reader stops after its read. Waiting is then its descriptor.
	Held    sync.Mutex
	Waiting atomic.Int64
}

// Unread counts the bytes in that reader's buffer.
func (l *Lapses) Unread() int {
	bytes, _ := unix.IoctlGetInt(int(l.Waiting.Load()), unix.TIOCINQ)
	return bytes
}

var played atomic.Pointer[Lapses]

func init() {
	kernels := lapsesOf
	lapsesOf = func(fd uintptr) lapses {
		found := kernels(fd)
		if more := played.Load(); more != nil {
			found.overruns, found.asleep = found.overruns+more.Overruns.Load(), found.asleep+time.Duration(more.Asleep.Load())
			if found.uncounted = more.Uncounted; !more.Held.TryLock() {
				more.Waiting.Store(int64(fd))
				more.Held.Lock()
			}
			more.Held.Unlock()
		}
		return found
	}
}

// PlayLapses lasts until the function that it returns is called. It is not for parallel tests.
func PlayLapses(l *Lapses) (undo func()) {
	played.Store(l)
	return func() { played.Store(nil) }
}

// UseUpWatches lasts until the function that it returns is called. It is not for parallel tests.
func UseUpWatches() (undo func()) {
	inotifyInit = func(int) (int, error) { return -1, unix.EMFILE }
	return func() { inotifyInit = unix.InotifyInit1 }
}
