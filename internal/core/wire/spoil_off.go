//go:build !race && !spoil

package wire

// Spoil does nothing but under -race and -tags spoil.
func Spoil([]byte) {}
