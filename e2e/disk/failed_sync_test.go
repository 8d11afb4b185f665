package disk

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/blob-failed-sync.md
func TestALargeValueWhoseSyncFailedOutlivesTheOtherHolder(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := Mains(t, "a").Found("storage")
	b, lost := Mains(t, "b"), filepath.Join(t.TempDir(), "lost")
	b.Impose("lost_blob", lost)
	b.Join(a, "storage")
	c := Mains(t, "c").Join(a, "storage")
	a.Deploy(`input "in" { type = string }
		output "out" { from = in }`)
	for _, d := range []*Device{a, b, c} {
		d.Await("three holders", Whole)
	}
	c.Host.Stop()

	noise := make([]byte, 512<<10)
	_, _ = rand.Read(noise)
	sent := `"before"` + "\n" + strconv.Quote(hex.EncodeToString(noise)) + "\n" + `"after"` + "\n"
	if said := Expect(t, 0, "", sent, "send", "in", "--dir", a.Dir); strings.Count(said, "saved") != 3 {
		t.Fatalf("the outcomes are %s", said)
	}

	KillTogether(a, b)
	unwritten, err := os.Stat(lost)
	Must(t, err)
	Must(t, os.WriteFile(lost, make([]byte, unwritten.Size()), 0o600)) // The cache goes, and no later sync wrote those pages.
	b.Run()
	c.Run().Await("a majority", HasMajority)
	if got := c.Do("recv", "out", "--count", "3"); got != sent {
		t.Errorf("%d bytes were delivered, which are not the %d that were saved", len(got), len(sent))
	}
}
