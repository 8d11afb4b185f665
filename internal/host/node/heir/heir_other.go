//go:build !linux || !amd64

package heir

// Appoint does nothing here.
func Appoint() {}
