package prefetch

import "unsafe"

// Of reads every line of a variable, which other goroutines may be writing.
//
//go:norace
//go:noinline
func Of[T any](p *T) (sum byte) {
	for at := uintptr(0); at < unsafe.Sizeof(*p); at += lineBytes {
		sum += *(*byte)(unsafe.Add(unsafe.Pointer(p), at))
	}
	return sum
}
