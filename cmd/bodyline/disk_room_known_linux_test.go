package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/catch-up-fills-disk.md
func TestAReplicaWithRoomForOneCopyCatchesUp(t *testing.T) {
	const behind = "its old copy leaves no room for the new one"
	small, _ := withTenant(t, 290)
	if known.Bug(t, behind) {
		return
	}
	large := withBacklog(t, 1)
	small.do("join", large.invite(), "--name", "small")
	caughtUp := func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 && s.Members[1].Up }
	large.await("a standby", caughtUp)
	large.hoard(80).await("the first copy", caughtUp)
	small.host.stop()
	large.do("recv", "out", "--count", "3240")
	large.hoard(100)
	small.run()
	full := func(s bodyline.Status) bool { return strings.Contains(s.Members[1].Disk, "full") }
	if full(large.await("the second copy", func(s bodyline.Status) bool { return caughtUp(s) || full(s) })) {
		t.Error(behind)
	}
}
