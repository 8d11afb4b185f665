package disk

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/memory-share-is-not-the-heap.md.
func TestTheUnfinishedLinesOfWorkersFitTheirBodysMemory(t *testing.T) {
	t.Parallel()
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

// withPaddedWorkers has workers that emit each value, in an answer with as many spaces as that value says.
func withPaddedWorkers(t *testing.T, workers int) *Device {
	const script = `echo '{"ready":true}' >&3
		while IFS=',:}' read -r _ id _ _ _ _ _ value _
		do
			(printf '{"id":%s,' $id; head -c $value /dev/zero | tr '\0' ' '; echo "\"emit\":[$value]}") >&3
		done`
	d := NewDevice(t, "pi").Found("storage,exec")
	d.Do("allow", "memory", "16MiB")
	program := `input "in" { type = int }`
	for i := range workers {
		program += fmt.Sprintf("\nworker \"w%d\" {\nfrom = in\ntype = int\ncommand = [\"sh\", \"-c\", %q]\n}", i, script)
		program += fmt.Sprintf("\noutput \"out%d\" { from = w%[1]d }", i)
	}
	d.Deploy(program)
	return d
}

func requireEmitted(d *Device, workers int, value string) {
	for i := range workers {
		if got := strings.TrimSpace(d.Do("recv", fmt.Sprint("out", i), "--count", "1")); got != value {
			d.T.Errorf("w%d emitted %s, not %s", i, got, value)
		}
	}
}

func TestTheLongAnswersOfWorkersTakeTurns(t *testing.T) {
	if testkit.Long(t); testkit.Raced {
		t.Skip("the race detector multiplies the memory that this measures")
	}
	t.Setenv("GOGC", "100") // A busy host's own pace allows more garbage the faster its machine is.
	const workers = 12
	d := withPaddedWorkers(t, workers)
	before := peakMiB(d)
	d.Send("in", "8000000")
	requireEmitted(d, workers, "8000000")
	if grown := peakMiB(d) - before; grown > 96 { // That is what the answers alone would take together.
		t.Errorf("with a share of 16 MiB, the host grew by %d MiB", grown)
	}
}

func TestAWorkersAnswerThatHasNoRoomWaitsForMore(t *testing.T) {
	t.Parallel()
	d := withPaddedWorkers(t, 1)
	d.Send("in", "17000000")
	d.AwaitRefusal("w0", "needs more than the 16 MiB")
	d.Do("allow", "memory", "100MiB")
	requireEmitted(d, 1, "17000000")
}
