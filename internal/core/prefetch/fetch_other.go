//go:build !amd64 && !arm64

package prefetch

func fetchLines([]uintptr) {}

func fetchRun(_, _ uintptr) {}
