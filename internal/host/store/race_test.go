//go:build race

package store

// The race detector makes opening a store over ten times slower.
// The ordinary run still takes every case.
func init() { stride = 13 }
