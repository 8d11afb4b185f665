package impair

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm sleeps precisely. On Linux an idle Go process rounds its timers up to whole
// milliseconds, which could double a delay of 1 ms; a timerfd wakes it on time.
type alarm struct {
	fd   int
	file *os.File
}

func (a *alarm) sleep(d time.Duration) {
	if d > 0 && a.wait(d) != nil {
		time.Sleep(d)
	}
}

func (a *alarm) wait(d time.Duration) (err error) {
	if a.file == nil {
		if a.fd, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
			return err
		}
		a.file = os.NewFile(uintptr(a.fd), "alarm")
	}
	if err := unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil); err != nil {
		return err
	}
	var expirations [8]byte
	_, err = a.file.Read(expirations[:])
	return err
}

func (a *alarm) close() {
	if a.file != nil {
		a.file.Close()
	}
}
