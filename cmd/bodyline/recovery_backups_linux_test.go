package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func TestBackupsStopShortOfTheRoomThatBodiesNeed(t *testing.T) {
	d, unharmed := withTenant(t, 400)
	d.hoard(8)
	_, recipient := backupKey(t)
	must(t, os.Mkdir(filepath.Join(d.smallDisk, "backups"), 0o700))
	d.do("folder", "add", filepath.Join(filepath.Dir(d.dir), "backups"))
	d.leaveFree(180 << 20)
	d.do("backup", "schedule", ".", "--recipient", recipient, "--keep-recent", "100")
	r := attempt(t, "", "backup", "now", "--dir", d.dir)
	for r.status == 0 {
		r = attempt(t, "", "backup", "now", "--dir", d.dir)
	}
	var room syscall.Statfs_t
	must(t, syscall.Statfs(d.smallDisk, &room))
	if free := int(room.Bavail) * int(room.Bsize) >> 20; free < 104 || !strings.Contains(r.stdout, "delete old backups") {
		t.Fatalf("the backups left %d MiB, and the last said:\n%s", free, r.stdout)
	}
	d.await("the trouble of a backup", hasBackupTrouble)
	d.hoard(4)
	unharmed()
}

// A pipe in place of a secret blocks the backup in a call that no context ends, as a lost network drive does.
func TestABackupThatHangsHoldsUpNoLaterOne(t *testing.T) {
	t.Parallel()
	d, good := newDevice(t, "home").found("storage"), t.TempDir()
	_, recipient := backupKey(t)
	d.do("folder", "add", good)
	expect(t, 0, "", "id", "secret", "set", "backup-access-key", "--dir", d.dir)
	var secret string
	must(t, filepath.WalkDir(d.dir, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Base(path) == "backup-access-key" {
			secret = path
		}
		return nil
	}))
	must(t, os.Remove(secret))
	must(t, syscall.Mkfifo(secret, 0o600))
	start(t, "backup", "schedule", "http://"+vacantAddr(t)+"/bucket", "--recipient", recipient, "--dir", d.dir)
	eventually(t, "the backup at the pipe", func() bool {
		pipe, err := os.OpenFile(secret, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		if err == nil {
			t.Cleanup(func() { pipe.Close() })
		}
		return err == nil
	})
	start(t, "backup", "schedule", good, "--recipient", recipient, "--dir", d.dir)
	awaitBackups(t, d.dir, "a backup in the good folder", func(b protocol.Backups) bool { return b.Last != nil })
}
