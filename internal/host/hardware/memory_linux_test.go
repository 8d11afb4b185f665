package hardware

import (
	"math"
	"testing"
)

// This can fail only in a 32-bit build, on a machine with more memory than that can address.
func TestMemoryFitsTheAddressSpace(t *testing.T) {
	if memory := Memory(); memory <= 0 || uint64(memory) > math.MaxInt {
		t.Errorf("the process would budget %d bytes", memory)
	}
}
