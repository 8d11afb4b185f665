//go:build linux

package cli

import (
	"math"
	"os"
	"runtime/debug"
	"testing"
)

// See journal/bugs/memory-limits-unseen.md.
func TestEveryCommandKeepsWithinTheMachinesMemory(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer func(args []string) { os.Args = args }(os.Args)
	t.Setenv("GOMEMLIMIT", "")
	os.Args = []string{"bodyline", "recover", "--help"}
	if status := Main(); status != 0 || debug.SetMemoryLimit(-1) == math.MaxInt64 {
		t.Errorf("it ended with %d, and a limit of %d", status, debug.SetMemoryLimit(-1))
	}
}
