// Package prefetch brings memory into the processor's cache ahead of its use.
//
// A host with many Bodies finds each one's structures out of the cache. Following pointers then waits for
// one line after another, while a loop that only reads them has a dozen on their way at once.
// Nothing here has any other effect. No other goroutine may be writing what it reads.
package prefetch

import (
	"slices"
	"unsafe"
)

const (
	lineBytes = 64
	// The processor finds the rest of a longer run by itself.
	runBytes = 8 * lineBytes
	// mostLines bounds a List, so that fetching one in vain costs little.
	mostLines = 128
)

// List is a byte in each of some lines of memory.
type List []*byte

// Full reports whether the list takes no more.
func (l List) Full() bool { return len(l) >= mostLines }

// Add lists the memory of one variable.
func Add[T any](l *List, p *T) { l.add(unsafe.Pointer(p), int(unsafe.Sizeof(*p))) }

// AddSlice lists the beginning of a slice's memory, including what appending would use.
func AddSlice[T any](l *List, s []T) {
	if cap(s) > 0 {
		l.add(unsafe.Pointer(unsafe.SliceData(s)), max(len(s), 1)*int(unsafe.Sizeof(s[:1][0])))
	}
}

func (l *List) add(start unsafe.Pointer, size int) {
	memory := unsafe.Slice((*byte)(start), min(size, runBytes))
	for at := 0; at < len(memory) && !l.Full(); at += lineBytes - int(address(&memory[at])%lineBytes) {
		if !slices.ContainsFunc(*l, func(known *byte) bool { return address(known)/lineBytes == address(&memory[at])/lineBytes }) {
			*l = append(*l, &memory[at])
		}
	}
}

func address(p *byte) uintptr { return uintptr(unsafe.Pointer(p)) }

// Fetch reads every line. It has a result, and is not inlined, so that the compiler keeps the reads.
//
//go:noinline
func (l List) Fetch() (sum byte) {
	for _, p := range l {
		sum += *p
	}
	return sum
}

// Slice reads every line of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		sweep(unsafe.Slice((*byte)(unsafe.Pointer(&s[0])), len(s)*int(unsafe.Sizeof(s[0]))))
	}
}

//go:noinline
func sweep(memory []byte) (sum byte) {
	for at := 0; at < len(memory); at += lineBytes {
		sum += memory[at]
	}
	return sum
}
