package disk

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/early-image-stops-body.md
func TestAnEarlyImageOfARemovedFounderStops(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := Mains(t, "a").Found("storage,sensor,display")
	a.Do("deploy", Sums)
	SendNumbers(t, a.Dir, 1, 3)
	a.Host.Stop()
	restore := a.TakeImageWithIdentity()
	a.Run()
	b := Mains(t, "b").Join(a, "storage,sensor,display")
	Mains(t, "c").Join(a, "storage")
	Mains(t, "d").Join(a, "storage").Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	b.Do("remove", "a")
	restore()
	a.Reboot().Await("the image to stop", func(s bodyline.Status) bool { return !s.Majority && strings.Contains(s.Reason, "image") })
	SendNumbers(t, b.Dir, 4, 6)
	ReceiveSums(t, b.Dir, 1, 6)
}
