package sensor

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// BecomeAnotherProcess makes later sensors open their files anew. It is not for parallel tests.
func BecomeAnotherProcess() { TwoProcesses()() }

// TwoProcesses returns a function that goes back and forth between the open files of this process and those of another.
func TwoProcesses() (swap func()) {
	var others []*tap
	return func() {
		taps.Lock()
		defer taps.Unlock()
		taps.open, others = others, taps.open
	}
}

// PipeIsEmpty reports whether the file that was opened last has nothing left to read.
func PipeIsEmpty() bool {
	taps.Lock()
	defer taps.Unlock()
	waiting := []unix.PollFd{{Events: unix.POLLIN}}
	err := device.Control(taps.open[len(taps.open)-1].file, func(fd int) error {
		waiting[0].Fd = int32(fd)
		_, err := unix.Poll(waiting, 0)
		return err
	})
	return err == nil && waiting[0].Revents&unix.POLLIN == 0
}

// CloseLast closes the file that was opened last, as its host does a while after the sensor has left.
func CloseLast() {
	taps.Lock()
	last := taps.open[len(taps.open)-1]
	taps.Unlock()
	last.fail(os.ErrClosed)
	_ = last.file.Close()
}

// BecomeAMac lasts until the function that it returns is called. It is not for parallel tests.
func BecomeAMac() (undo func()) {
	was := readsStreams
	readsStreams = false
	return func() { readsStreams = was }
}
