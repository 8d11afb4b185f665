package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/catch-up-fills-disk.md
func TestAReplicaWithRoomForOneCopyCatchesUp(t *testing.T) {
	const behind = "its old copy leaves no room for the new one"
	small, _ := withTenant(t, 300)
	if known.Bug(t, behind) {
		return
	}
	large := withBacklog(t, 1)
	small.do("join", large.invite(), "--name", "small")
	caughtUp := func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 && s.Members[1].Up }
	large.await("a standby", caughtUp)
	large.hoard(50).await("the first copy", caughtUp)
	small.host.stop()
	for range 2 { // The Body stays as large as it was, with other values.
		large.do("recv", "out", "--count", "2000")
		large.hoard(50)
	}
	var disk syscall.Statfs_t
	must(t, syscall.Statfs(small.smallDisk, &disk))
	must(t, os.WriteFile(filepath.Join(small.smallDisk, "filler"), make([]byte, max(0, int(disk.Bavail)*int(disk.Bsize)-70<<20)), 0o600))
	small.run()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if s := large.await("a majority", hasMajority); strings.Contains(s.Members[1].Disk, "full") {
			t.Fatal(behind)
		}
	}
	newDevice(t, "third").join(large, "storage").await("three sound holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
}
