//go:build !linux || !cgo

package node

// ShareOneArena does nothing, since only Linux's C library keeps memory for each thread.
func ShareOneArena() {}
