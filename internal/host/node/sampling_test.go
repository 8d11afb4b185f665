package node

import (
	"runtime"
	"testing"
)

func TestAllocationsAreSampledOnlyOnRequest(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	t.Setenv("GOGC", "100") // leaves the pace of collection alone
	for settings, want := range map[string]int{"": 0, "memprofilerate=4096": 4096} {
		t.Setenv("GODEBUG", settings)
		runtime.MemProfileRate = 4096
		if OwnProcess(); runtime.MemProfileRate != want {
			t.Errorf("with GODEBUG=%s the rate is %d, want %d", settings, runtime.MemProfileRate, want)
		}
	}
}
