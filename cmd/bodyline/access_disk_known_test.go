package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/history-drops-for-room.md.
func TestAValueThatIsLargerThanAShareOfDiskDoesNotWaitInIt(t *testing.T) {
	if t.Parallel(); known.Bug(t, "waits in a share") {
		return
	}
	a := newDevice(t, "a").found("storage")
	a.do("deploy", programOf(t, 0))
	a.do("allow", "disk", "1MiB")
	eventually(t, "the share is in force", func() bool {
		return strings.Contains(attempt(t, "", "deploy", programOf(t, 1025), "--dry-run", "--dir", a.dir).stderr, "`bodyline allow disk` on a")
	})
	noise := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	if attempt(t, fmt.Sprintf(`"%x"`, noise), "send", "in", "--dir", a.dir).status == 0 {
		t.Error("a value of 4 MiB waits in a share of 1")
	}
}
