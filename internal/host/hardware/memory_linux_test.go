package hardware

import (
	"math"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"
)

// This can fail only in a 32-bit build, on a machine with more memory than that can address.
func TestMemoryFitsTheAddressSpace(t *testing.T) {
	if memory := Memory(); memory <= 0 || uint64(memory) > math.MaxInt {
		t.Errorf("the process would budget %d bytes", memory)
	}
}

// See journal/bugs/memory-limits-unseen.md.
func TestControlGroupsOfBothVersionsLimitMemory(t *testing.T) {
	for _, c := range []struct {
		groups, file string
		want         int64
	}{
		{"0::/a/b\n", "a/memory.max", 1000},
		{"4:memory:/a/b\n1:cpu:/\n0::/\n", "memory/a/b/memory.limit_in_bytes", 1000},
		{"4:cpu,memory:/docker/b\n", "cpu,memory/memory.limit_in_bytes", 1000},
		{"4:memory:/a\n1:cpu:/b\n", "memory/b/memory.limit_in_bytes", math.MaxInt64},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.groups)}, "sys/fs/cgroup/" + c.file: {Data: []byte("1000\n")}}
		if got := groupMemory(root); got != c.want {
			t.Errorf("in %q, with a limit in %s, the process may use %d bytes", c.groups, c.file, got)
		}
	}
}

func TestResourceLimitsBoundMemory(t *testing.T) {
	if math.MaxInt == math.MaxInt32 {
		t.Skip("a limit below what a 32-bit process counts on could end the test")
	}
	free := Memory()
	space, data := mapped()
	for resource, limit := range map[int]int64{unix.RLIMIT_DATA: data + free, unix.RLIMIT_AS: space + free} {
		var before unix.Rlimit
		if err := unix.Getrlimit(resource, &before); err != nil {
			t.Fatal(err)
		}
		err := unix.Setrlimit(resource, &unix.Rlimit{Cur: uint64(limit), Max: before.Max})
		limited := Memory()
		if err != nil || unix.Setrlimit(resource, &before) != nil || limited >= free {
			t.Errorf("with limit %d at %d, the process counts on %d bytes of %d; %v", resource, limit, limited, free, err)
		}
	}
}
