package disk

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/second-cut-hides-lost-write.md
func TestALoneHolderReportsItsLostWriteAfterASecondPowerCut(t *testing.T) {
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

// journal/bugs/lone-holder-stops-for-good.md
func TestALoneHolderRunsAfterLosingAViewThatABoardHasSaved(t *testing.T) {
	const stopped = "the lone holder has stopped"
	if t.Parallel(); known.Bug(t, stopped) {
		return
	}
	a := Mains(t, "a").Found("storage,sensor,display")
	board := Mains(t, "board").Join(a, "sensor")
	a.Do("deploy", Sums)
	SendNumbers(t, a.Dir, 1, 3)
	loseAViewSavedBy(a, board)
	damageLastWrite(a.OnBoard(""))
	a.Reboot()
	began := time.Now()
	s := a.Await("a verdict", func(s bodyline.Status) bool { // The board's word may come after the election.
		return s.Majority && time.Since(began) > 15*time.Second || strings.Contains(s.Advice, "recover")
	})
	if !s.Majority {
		t.Fatalf("%s: %s", stopped, s.Reason)
	}
	SendNumbers(t, board.Dir, 4, 6)
	ReceiveSums(t, a.Dir, 1, 6)
}
