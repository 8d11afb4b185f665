//go:build !linux

package node

func shortenSlices() {}
