package wasm

import "golang.org/x/sys/unix"

// threadClock returns the clock of the calling thread, which others can read too. It is C's pthread_getcpuclockid.
func threadClock() processorClock {
	const ofThread, scheduled = 4, 2
	return processorClock(^unix.Gettid()<<3 | ofThread | scheduled)
}
