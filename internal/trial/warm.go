package trial

import (
	"os"
	"strconv"
	"strings"
	"unsafe"
)

var lines = func() (l []uint32) {
	text, _ := os.ReadFile(os.Getenv("PF"))
	for _, f := range strings.Fields(string(text)) {
		n, _ := strconv.Atoi(f)
		l = append(l, uint32(n))
	}
	return l
}()

// Warm reads the lines of code that a profile has shown to be in use.
//
//go:noinline
func Warm() (sum byte) {
	for _, a := range lines {
		sum += *(*byte)(unsafe.Add(nil, a))
	}
	return sum
}
