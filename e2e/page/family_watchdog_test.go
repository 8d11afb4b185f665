package page

import (
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/watchdog-tile-dims-its-alarm.md.
func TestAWatchdogsTileIsNotDimmedForTheDeadSensorThatItReports(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, dir := familyPageOf(t, `
sensor "freezer" { simulate = n % 10 }
watchdog "silent" {; from = freezer; for = "1s";}
map "alarm" {; from = silent; to = value ? "ALARM" : "fine";}
input "hand" { type = int }
map "nowhere" {; from = hand; to = value; needs = ["garage"];}
watchdog "waiting" {; from = nowhere; for = "1s";}
tile "freezer" {}
tile "silent" {}
tile "alarm" {}
tile "waiting" {}`)
	Succeed(t, "offer", "--drop", "sensor", "--dir", dir)
	b.Await("[...document.querySelectorAll('.stopped')].map((tile) => tile.dataset.tile) == 'freezer,waiting'")
}
