package access

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/history-drops-for-room.md.
func TestAValueThatIsLargerThanAShareOfDiskDoesNotWaitInIt(t *testing.T) {
	t.Parallel()
	a := withShare(t, 1, RelayProgram)
	noise := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	if Attempt(t, fmt.Sprintf(`"%x"`, noise), "send", "in", "--dir", a.Dir).Status == 0 {
		t.Error("a value of 4 MiB waits in a share of 1")
	}
	a.Send("in", `"small"`)
}

// withShare gives a program a host that allows so many MiB.
func withShare(t *testing.T, mib int, program string) *Device {
	a := NewDevice(t, "a").Found("storage")
	a.Deploy(program)
	a.Do("allow", "disk", fmt.Sprint(mib, "MiB"))
	tooLarge := programOf(t, mib<<10+1)
	Eventually(t, "the share is in force", func() bool {
		return strings.Contains(Attempt(t, "", "deploy", tooLarge, "--dry-run", "--dir", a.Dir).Stderr, "`bodyline allow disk` on a")
	})
	return a
}

func TestEveryBranchTogetherStaysWithinAShareOfDisk(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	var program strings.Builder
	for n := range 5 {
		fmt.Fprintf(&program, "input \"in%[1]d\" { type = string }\noutput \"out%[1]d\" { from = in%[1]d }\n", n)
	}
	a := withShare(t, 1, program.String())
	for n := range 5 {
		for Attempt(t, Noise(30_000), "send", fmt.Sprint("in", n), "--timeout", "1s", "--dir", a.Dir).Status == 0 {
			if stored := a.Traffic().StoredBytes; stored > 1<<20 {
				t.Fatalf("a share of 1 MiB holds %d bytes", stored)
			}
		}
	}
	if stored := a.Traffic().StoredBytes; stored < 5<<17 {
		t.Errorf("it takes only %d bytes", stored)
	}
}

func TestAValueThatAProgramMakesStaysWithinAShareOfDisk(t *testing.T) {
	if t.Parallel(); known.Bug(t, "a share of 1 MiB holds") {
		return
	}
	a := withShare(t, 1, "input \"in\" { type = int }\nmap \"many\" {\nfrom = in\nto = range(value)\n}\noutput \"out\" { from = many }")
	a.Send("in", "900000")
	Eventually(t, "the value is made", func() bool { return a.Traffic().Components["many"].In == 1 })
	if stored := a.Traffic().StoredBytes; stored > 1<<20 {
		t.Errorf("a share of 1 MiB holds %d bytes", stored)
	}
}
