//go:build !linux

package lab

import (
	"errors"
	"syscall"
)

// UsageOf is zero, because only Linux says what another process uses.
func UsageOf(int) Usage { return Usage{} }

// Pin fails, because only Linux can confine a process to some cores.
func Pin(int) error { return errors.New("pinning to cores needs Linux") }

// Child returns the attributes for a server process: it is out of reach of the terminal's Ctrl-C.
func Child() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
