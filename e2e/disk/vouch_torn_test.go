package disk

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func isVouchable(s bodyline.Status) bool { return s.Vouchable }

// journal/bugs/second-cut-hides-lost-write.md
func TestALostWriteIsReportedAfterAVouchAndAKill(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := Mains(t, "a").Found("storage")
	b := Mains(t, "b").Join(a, "storage")
	a.Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	a.Do("deploy", Sums)
	KillTogether(a, b)
	damageLastWrite(a)
	a.Impose("sync_delay", "200ms") // so that the kill comes between the election and the report
	a.Reboot().Await("a wait", isVouchable)
	a.Do("vouch")
	Eventually(t, "an election is won", func() bool { return strings.Contains(a.Host.Stderr.String(), "leading") })
	a.Kill()
	a.Impose("sync_delay", "0s")
	a.Run().Await("a report", reportsLostWrite)
}

func TestALostWriteIsReportedAfterAVouchForFilesWithANewMode(t *testing.T) {
	t.Parallel()
	a := Mains(t, "a").Found("storage")
	a.Kill()
	damageLastWrite(a)
	a.ChangeMode().Run().Await("doubt", isVouchable)
	a.Do("vouch")
	a.Await("a report", reportsLostWrite)
}
