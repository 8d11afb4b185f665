package main

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/early-image-stops-body.md
func TestAnEarlyImageOfARemovedFounderStopsAtAnotherAddress(t *testing.T) {
	const forked = "the image runs on as a second Body"
	if t.Parallel(); known.Bug(t, forked) {
		return
	}
	a := mains(t, "a").found("storage")
	a.host.stop()
	restore := a.takeImageWithIdentity()
	a.run()
	b := mains(t, "b").join(a, "storage")
	mains(t, "c").join(a, "storage")
	mains(t, "d").join(a, "storage").await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	b.do("remove", "a")
	restore()
	a.onBoard("").run("--listen", newDevice(t, "elsewhere").listen)
	time.Sleep(2 * timing.FounderInterval)
	if fetch[bodyline.Status](t, "status", "--dir", a.dir).Majority {
		t.Error(forked)
	}
}
