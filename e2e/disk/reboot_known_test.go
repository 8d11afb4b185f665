package disk

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// An old image looks the same, so the owner must choose between this and a loss; see journal/disk-rules.md.
func TestAMajorityServesAfterAPowerCutWithoutTheThird(t *testing.T) {
	if t.Parallel(); known.Bug(t, "waits for c") {
		return
	}
	a, b, c := SumsOnThree(t)
	KillTogether(a, b, c)
	a.Reboot()
	b.Reboot()
	if s := a.Await("a majority, or a wait", func(s bodyline.Status) bool { return s.Majority || strings.Contains(s.Reason, "waits for c") }); !s.Majority {
		t.Error(s.Reason)
	}
}
