//go:build !linux

package hardware

// MountOf knows only Linux.
func MountOf(string) Mount { return Mount{} }
