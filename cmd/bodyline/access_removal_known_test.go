package main

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/members-outlive-their-inviter.md
func TestAnUnconfirmedMemberHasNoRightsWhileAnyConfirmedOneRuns(t *testing.T) {
	const wayIn = "the stranger has its rights back"
	if t.Parallel(); known.Bug(t, wayIn) {
		return
	}
	pi := newDevice(t, "pi").found("storage")
	desk, laptop := newDevice(t, "desk").join(pi, "", "--hold=false"), newDevice(t, "laptop").join(pi, "", "--hold=false")
	desk.awaitUp("pi")
	laptop.awaitUp("pi")
	stranger := newDevice(t, "stranger").join(laptop, "", "--hold=false")
	stranger.awaitUp("pi")
	hasRights := func() bool { return attempt(t, "", "set", "limit", "1GiB", "--dir", stranger.dir).status == 0 }
	laptop.kill()
	desk.do("remove", "laptop", "--shrink")
	eventually(t, "the stranger's suspension", func() bool { return !hasRights() })
	desk.host.stop()
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if hasRights() {
			t.Fatal(wayIn, "though the owner has pi")
		}
	}
}
