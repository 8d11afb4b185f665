package disk

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/second-cut-hides-lost-write.md
func TestALoneHolderReportsItsLostWriteAfterASecondPowerCut(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := Mains(t, "a").Found("storage,sensor,display")
	a.Do("deploy", Sums)
	SendNumbers(t, a.Dir, 1, 3)
	a.Kill()
	damageLastWrite(a)
	a.Impose("sync_delay", "200ms") // so that the power fails between the election and the report
	a.Reboot()
	Eventually(t, "an election is won", func() bool { return strings.Contains(a.Host.Stderr.String(), "leading") })
	a.Kill()
	a.Impose("sync_delay", "0s")
	a.Reboot().Await("a report", reportsLostWrite)
	Expect(t, 1, "last write before a reboot is unreadable", "", "health", "--dir", a.Dir)
}
