package testkit

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Port is a pseudo-terminal that stands in for a serial port. Its File is the device's end.
type Port struct {
	*os.File
	// Path is the name of the end that a host reads.
	Path string
	t    testing.TB
	near int
}

// NewPort returns a port in the mode that the system gives it.
func NewPort(t testing.TB) *Port {
	far, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	Must(t, err)
	Must(t, unix.IoctlSetPointerInt(far, unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(far, unix.TIOCGPTN)
	Must(t, err)
	p := &Port{File: os.NewFile(uintptr(far), "ptmx"), Path: fmt.Sprint("/dev/pts/", number), t: t}
	p.near, err = unix.Open(p.Path, unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	Must(t, err)
	t.Cleanup(func() { _, _ = p.Close(), unix.Close(p.near) })
	return p
}

// Send sends text from the device.
func (p *Port) Send(text string) {
	_, err := p.WriteString(text)
	Must(p.t, err)
}

// Settings returns the port's mode and speed.
func (p *Port) Settings() *unix.Termios {
	settings, err := unix.IoctlGetTermios(p.near, unix.TCGETS)
	Must(p.t, err)
	return settings
}
