package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/hearthnet/bodyline/internal/host/hardware"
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

func TestGarbageIsCollectedBeforeTheMachineIsFull(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(hardware.Memory()))
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	t.Setenv("GOGC", "100")
	t.Setenv("GOMEMLIMIT", "")
	if OwnProcess(); debug.SetMemoryLimit(-1) >= hardware.Memory() {
		t.Error("the heap may outgrow the machine")
	}
}
