// Package prefetch brings memory into the processor's cache ahead of its use.
//
// A host with many Bodies finds each one's structures out of the cache. Following pointers then waits for
// one line after another, while the processor can have dozens on their way at once if it is told of them.
// These are only hints. They read nothing and keep nothing alive, so an address may be stale, or another goroutine's.
package prefetch

import (
	"slices"
	"unsafe"
)

const (
	lineBytes = 64
	// The processor finds the rest of a longer run by itself.
	runBytes = 32 * lineBytes
	// mostLines bounds a List, so that fetching one in vain costs little.
	mostLines = 128
	// A line is not listed again if it is among the last repeatReach.
	repeatReach = runBytes / lineBytes
)

// List is the addresses of some lines of memory.
type List []uintptr

// Full reports whether the list takes no more.
func (l List) Full() bool { return len(l) >= mostLines }

// Add lists the memory of one variable.
func Add[T any](l *List, p *T) { l.add(Address(p), unsafe.Sizeof(*p), mostLines) }

// AddSlice lists the beginning of a slice's memory, including what appending would use.
func AddSlice[T any](l *List, s []T) { addSlice(l, s, mostLines) }

func addSlice[T any](l *List, s []T, most int) {
	if first := unsafe.SliceData(s); cap(s) > 0 {
		l.add(Address(first), uintptr(min(len(s)+1, cap(s)))*unsafe.Sizeof(*first), most)
	}
}

func (l *List) add(start, size uintptr, most int) {
	for line := start &^ (lineBytes - 1); line < start+min(size, runBytes) && len(*l) < most; line += lineBytes {
		if !slices.Contains((*l)[max(0, len(*l)-repeatReach):], line) {
			*l = append(*l, line)
		}
	}
}

// Address is for a List.
func Address[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }

// Fetch asks for every line.
func (l List) Fetch() { fetchLines(l) }

// One asks for a variable.
func One[T any](p *T) { fetchRun(Address(p), unsafe.Sizeof(*p)) }

// Slice asks for all of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		fetchRun(Address(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}
