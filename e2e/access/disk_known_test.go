package access

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/history-drops-for-room.md.
func TestAValueThatIsLargerThanAShareOfDiskDoesNotWaitInIt(t *testing.T) {
	if t.Parallel(); known.Bug(t, "waits in a share") {
		return
	}
	a := NewDevice(t, "a").Found("storage")
	a.Do("deploy", programOf(t, 0))
	a.Do("allow", "disk", "1MiB")
	Eventually(t, "the share is in force", func() bool {
		return strings.Contains(Attempt(t, "", "deploy", programOf(t, 1025), "--dry-run", "--dir", a.Dir).Stderr, "`bodyline allow disk` on a")
	})
	noise := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	if Attempt(t, fmt.Sprintf(`"%x"`, noise), "send", "in", "--dir", a.Dir).Status == 0 {
		t.Error("a value of 4 MiB waits in a share of 1")
	}
}
