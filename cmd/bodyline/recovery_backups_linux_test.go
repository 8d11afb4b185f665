package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/lab/seaweed"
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

// hangBackup schedules a backup to a bucket. A pipe in place of a secret blocks it in a call that no context ends, as a lost network drive does.
func (d *device) hangBackup(bucket, recipient string) (proceed func()) {
	t := d.t
	expect(t, 0, "", seaweed.AccessKey, "secret", "set", "backup-access-key", "--dir", d.dir)
	var secret string
	must(t, filepath.WalkDir(d.dir, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Base(path) == "backup-access-key" {
			secret = path
		}
		return nil
	}))
	stored := read(t, secret)
	must(t, os.Remove(secret))
	must(t, syscall.Mkfifo(secret, 0o600))
	start(t, "backup", "schedule", bucket, "--recipient", recipient, "--dir", d.dir)
	var pipe *os.File
	eventually(t, "the backup at the pipe", func() bool {
		pipe, _ = os.OpenFile(secret, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return pipe != nil
	})
	t.Cleanup(func() { pipe.Close() })
	return func() {
		must(t, os.Remove(secret))
		must(t, os.WriteFile(secret, []byte(stored), 0o600))
		_, err := pipe.WriteString(stored)
		must(t, err)
		must(t, pipe.Close())
	}
}

func TestABackupThatHangsHoldsUpNoLaterOne(t *testing.T) {
	t.Parallel()
	d, good := newDevice(t, "home").found("storage"), t.TempDir()
	_, recipient := backupKey(t)
	d.do("folder", "add", good)
	d.hangBackup("http://"+vacantAddr(t)+"/bucket", recipient)
	start(t, "backup", "schedule", good, "--recipient", recipient, "--dir", d.dir)
	awaitBackups(t, d.dir, "a backup in the good folder", func(b protocol.Backups) bool { return b.Last != nil })
}

// journal/bugs/hung-backup-blocks-later-ones.md
func TestAPausedTakerDoesNotRecordItsBackupOverALaterOne(t *testing.T) {
	t.Parallel()
	bucket, a := seaweed.Start(t), mains(t, "a").found("storage")
	b, c := mains(t, "b").join(a, "storage"), mains(t, "c").join(a, "storage")
	a.heldBy("a", "b", "c")
	for _, d := range []*device{a, b, c} {
		expect(t, 0, "", seaweed.AccessKey, "secret", "set", "backup-access-key", "--dir", d.dir)
		expect(t, 0, "", seaweed.SecretKey, "secret", "set", "backup-secret-key", "--dir", d.dir)
	}
	_, recipient := backupKey(t)
	proceed := a.hangBackup(bucket, recipient)
	a.signal(syscall.SIGSTOP)
	b.awaitAway("a")
	later := awaitBackups(t, b.dir, "another's backup", func(b protocol.Backups) bool { return b.Last != nil }).Last
	proceed()
	a.signal(syscall.SIGCONT)
	b.awaitUp("a")
	time.Sleep(3 * time.Second) // Nothing tells when its turn has ended.
	if now := fetch[protocol.Backups](t, "backup", "status", "--dir", b.dir).Last; now.File != later.File {
		t.Errorf("the last backup is %+v, not %+v", now, later)
	}
}
