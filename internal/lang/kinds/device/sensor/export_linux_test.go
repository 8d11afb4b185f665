package sensor

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Lapses are added to what the kernel says of any port.
type Lapses struct {
	Overruns atomic.Uint32
	Asleep   atomic.Int64
}

var played atomic.Pointer[Lapses]

func init() {
	kernels := lapsesOf
	lapsesOf = func(fd uintptr) lapses {
		found := kernels(fd)
		if more := played.Load(); more != nil {
			found.overruns, found.asleep = found.overruns+more.Overruns.Load(), found.asleep+time.Duration(more.Asleep.Load())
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
