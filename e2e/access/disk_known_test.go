package access

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/history-drops-for-room.md.

func TestARuleGoesOnThoughAHistoryOfItsInputHasReachedAShareOfDisk(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the rule's input is refused") {
		return
	}
	a := withShare(t, 1, strings.ReplaceAll(`input "in" { type = string }; history "past" {; from = in; keep = "1d"; quota = "16MiB"; }
filter "rule" {; from = in; when = value == "smoke"; }; output "siren" { from = rule }`, ";", "\n"))
	for saved := range uint64(64) {
		if got := Attempt(t, Noise(50_000), "send", "in", "--timeout", "3s", "--dir", a.Dir); got.Status != 0 {
			t.Fatalf("the rule's input is refused: %+v", got)
		}
		Eventually(t, "the value taken", func() bool { return a.Traffic().Components["rule"].In > saved })
	}
}
