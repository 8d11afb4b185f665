//go:build !linux

package hardware

// MountOf knows only Linux.
func MountOf(_, _ string) Mount { return Mount{} }
