//go:build cgo

package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
)

// arenaBytes is what the C library may keep for each thread that has used it.
const arenaBytes = 64 << 20

// ShareOneArena starts the program again, in the same process, if that could come to a quarter of its memory. In a build with
// the C library the store allocates there, beyond Go's limit, and only the environment at a start can have all threads share.
// See journal/bugs/stalled-subscribers-fill-memory.md.
func ShareOneArena() {
	const variable = "MALLOC_ARENA_MAX"
	if _, set := os.LookupEnv(variable); set || debug.SetMemoryLimit(-1)/4 > arenaBytes*int64(runtime.GOMAXPROCS(0)) {
		return
	}
	if path, err := os.Executable(); err == nil {
		_ = syscall.Exec(path, os.Args, append(os.Environ(), variable+"=1")) // If that fails, it runs as it is.
	}
}
