package disk

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/early-image-stops-body.md
func TestAnEarlyImageOfARemovedFounderStopsAtAnotherAddress(t *testing.T) {
	const forked = "the image runs on as a second Body"
	if t.Parallel(); known.Bug(t, forked) {
		return
	}
	a := Mains(t, "a").Found("storage")
	a.Host.Stop()
	restore := takeImageWithIdentity(a)
	a.Run()
	b := Mains(t, "b").Join(a, "storage")
	Mains(t, "c").Join(a, "storage")
	Mains(t, "d").Join(a, "storage").Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	b.Do("remove", "a")
	restore()
	a.OnBoard("").Run("--listen", NewDevice(t, "elsewhere").Listen)
	time.Sleep(2 * timing.FounderInterval)
	if Fetch[bodyline.Status](t, "status", "--dir", a.Dir).Majority {
		t.Error(forked)
	}
}
