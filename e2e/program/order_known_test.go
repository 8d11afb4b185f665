package program

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

func TestAnotherSourceDoesNotWaitOnAConnectionThatItShares(t *testing.T) {
	t.Parallel()
	smokeBesidePhotos(t, `map "faces" {; from = photos; to = value; needs = ["display"]; }`)
}

// journal/bugs/other-sources-wait-at-a-meeting.md
func TestAnotherSourceDoesNotWaitForAValueThatWasFilteredOut(t *testing.T) {
	t.Parallel()
	smokeBesidePhotos(t, `filter "faces" {; from = photos; when = value > 1; }`)
}

func smokeBesidePhotos(t *testing.T, faces string) {
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "display")
	pi.Deploy(strings.ReplaceAll(`input "smoke" { type = int }; input "photos" { type = int };`+faces+`
		map "cars" {; from = photos; to = value; needs = ["display"]; }
		map "urgent" {; from = [smoke, faces]; to = value; }
		fold "all" {; from = [urgent, cars]; start = 0; next = value; }
		output "out" { from = all }`, ";", "\n"))
	laptop.Host.Stop()
	pi.Await("components without a host", func(s bodyline.Status) bool { return len(s.Refused) > 0 })
	pi.Send("photos", "1")
	pi.Send("smoke", "2")
	for deadline := time.Now().Add(history.RecoveryLimit); pi.Traffic().Components["out"].Unacknowledged == 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the smoke waits for a photo")
		}
	}
}
