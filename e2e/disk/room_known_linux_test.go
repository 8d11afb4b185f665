package disk

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/catch-up-fills-disk.md
func TestAReplicaWithRoomForOneCopyCatchesUp(t *testing.T) {
	const behind = "its old copy leaves no room for the new one"
	small, _ := WithTenant(t, 300)
	if known.Bug(t, behind) {
		return
	}
	large := WithBacklog(t, 1)
	small.Do("join", large.Invite(), "--name", "small")
	caughtUp := func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 && s.Members[1].Up }
	large.Await("a standby", caughtUp)
	large.Hoard(50).Await("the first copy", caughtUp)
	small.Host.Stop()
	for range 2 { // The Body stays as large as it was, with other values.
		large.Do("recv", "out", "--count", "2000")
		large.Hoard(50)
	}
	var disk syscall.Statfs_t
	Must(t, syscall.Statfs(small.SmallDisk, &disk))
	Must(t, os.WriteFile(filepath.Join(small.SmallDisk, "filler"), make([]byte, max(0, int(disk.Bavail)*int(disk.Bsize)-70<<20)), 0o600))
	small.Run()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		if s := large.Await("a majority", HasMajority); strings.Contains(s.Members[1].Disk, "full") {
			t.Fatal(behind)
		}
	}
	NewDevice(t, "third").Join(large, "storage").Await("three sound holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
}
