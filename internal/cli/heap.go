package cli

import "runtime"

// roomyHeap lets garbage grow to a few tens of megabytes until done is called. A command's heap is so
// small that it would otherwise be collected every few milliseconds. The block is never touched, so it takes no memory.
func roomyHeap() (done func()) {
	block := make([]byte, 16<<20)
	return func() { runtime.KeepAlive(block) }
}
