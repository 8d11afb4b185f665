//go:build amd64 || arm64

package prefetch

// Go has no way to give the processor such a hint, and a load in its place holds up what follows.

//go:noescape
func fetchLines(lines []uintptr)

func fetchRun(start, size uintptr)
