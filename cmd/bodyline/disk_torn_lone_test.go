package main

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/second-cut-hides-lost-write.md
func TestALoneHolderReportsItsLostWriteAfterASecondPowerCut(t *testing.T) {
	t.Parallel()
	a := mains(t, "a").found("storage,sensor,display")
	a.do("deploy", sums)
	sendNumbers(t, a.dir, 1, 3)
	a.kill()
	a.damageLastWrite()
	a.impose("sync_delay", "200ms") // so that the power fails between the election and the report
	a.reboot()
	eventually(t, "an election is won", func() bool { return strings.Contains(a.host.stderr.String(), "leading") })
	a.kill()
	a.impose("sync_delay", "0s")
	a.reboot().await("a report", reportsLostWrite)
	expect(t, 1, "last write before a reboot is unreadable", "", "health", "--dir", a.dir)
}

// journal/bugs/lone-holder-stops-for-good.md
func TestALoneHolderRunsAfterLosingAViewThatABoardHasSaved(t *testing.T) {
	const stopped = "the lone holder has stopped"
	if t.Parallel(); known.Bug(t, stopped) {
		return
	}
	a := mains(t, "a").found("storage,sensor,display")
	board := mains(t, "board").join(a, "sensor")
	a.do("deploy", sums)
	sendNumbers(t, a.dir, 1, 3)
	a.loseAViewSavedBy(board)
	a.onBoard("").damageLastWrite()
	a.reboot()
	began := time.Now()
	s := a.await("a verdict", func(s bodyline.Status) bool { // The board's word may come after the election.
		return s.Majority && time.Since(began) > 15*time.Second || strings.Contains(s.Advice, "recover")
	})
	if !s.Majority {
		t.Fatalf("%s: %s", stopped, s.Reason)
	}
	sendNumbers(t, board.dir, 4, 6)
	receiveSums(t, a.dir, 1, 6)
}
