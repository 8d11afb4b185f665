package disk

import (
	"fmt"
	"path/filepath"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/memory-share-is-not-the-heap.md.
func TestTheUnfinishedLinesOfWorkersFitTheirBodysMemory(t *testing.T) {
	if t.Parallel(); known.Bug(t, "with a share of 32 MiB") {
		return
	}
	const workers, script = 5, `echo '{"ready":true}' >&3; head -c 20000000 /dev/zero >&3; touch "$0"; cat >/dev/null`
	d, marks := NewDevice(t, "pi").Found("storage,exec"), t.TempDir()
	d.Do("allow", "memory", "32MiB")
	before, program := peakMiB(d), `input "in" { type = int }`
	for i := range workers {
		program += fmt.Sprintf("\nworker \"w%d\" {\nfrom = in\ntype = int\ncommand = [\"sh\", \"-c\", %q, %q]\n}", i, script, filepath.Join(marks, fmt.Sprint(i)))
	}
	d.Deploy(program)
	Eventually(t, "each worker to have written", func() bool {
		written, _ := filepath.Glob(filepath.Join(marks, "*"))
		return len(written) == workers
	})
	if grown := peakMiB(d) - before; grown > 2*32 { // The collector lets the heap double.
		t.Errorf("with a share of 32 MiB, the host grew by %d MiB", grown)
	}
}
