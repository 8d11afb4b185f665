//go:build !linux

package wasm

import "golang.org/x/sys/unix"

// threadClock returns the clock of the whole process, since here a thread's can be read only by itself.
func threadClock() processorClock { return unix.CLOCK_PROCESS_CPUTIME_ID }
