package recovery

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/seaweed"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestBackupsStopShortOfTheRoomThatBodiesNeed(t *testing.T) {
	testkit.Long(t)
	d, unharmed := WithTenant(t, 400)
	d.Hoard(8)
	_, recipient := BackupKey(t)
	Must(t, os.Mkdir(filepath.Join(d.SmallDisk, "backups"), 0o700))
	d.Do("folder", "add", filepath.Join(filepath.Dir(d.Dir), "backups"))
	d.LeaveFree(180 << 20)
	d.Do("backup", "schedule", ".", "--recipient", recipient, "--keep-recent", "100")
	r := Attempt(t, "", "backup", "now", "--dir", d.Dir)
	for r.Status == 0 {
		r = Attempt(t, "", "backup", "now", "--dir", d.Dir)
	}
	var room syscall.Statfs_t
	Must(t, syscall.Statfs(d.SmallDisk, &room))
	if free := int(room.Bavail) * int(room.Bsize) >> 20; free < 104 || !strings.Contains(r.Stdout, "delete old backups") {
		t.Fatalf("the backups left %d MiB, and the last said:\n%s", free, r.Stdout)
	}
	d.Await("the trouble of a backup", hasBackupTrouble)
	d.Hoard(4)
	unharmed()
}

// hangBackup schedules a backup to a bucket. A pipe in place of a secret blocks it in a call that no context ends, as a lost network drive does.
func hangBackup(d *Device, bucket, recipient string) (proceed func()) {
	t := d.T
	Expect(t, 0, "", seaweed.AccessKey, "secret", "set", "backup-access-key", "--dir", d.Dir)
	var secret string
	Must(t, filepath.WalkDir(d.Dir, func(path string, _ os.DirEntry, _ error) error {
		if filepath.Base(path) == "backup-access-key" {
			secret = path
		}
		return nil
	}))
	stored := Read(t, secret)
	Must(t, os.Remove(secret))
	Must(t, syscall.Mkfifo(secret, 0o600))
	Start(t, "backup", "schedule", bucket, "--recipient", recipient, "--dir", d.Dir)
	var pipe *os.File
	Eventually(t, "the backup at the pipe", func() bool {
		pipe, _ = os.OpenFile(secret, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return pipe != nil
	})
	t.Cleanup(func() { pipe.Close() })
	return func() {
		Must(t, os.Remove(secret))
		Must(t, os.WriteFile(secret, []byte(stored), 0o600))
		_, err := pipe.WriteString(stored)
		Must(t, err)
		Must(t, pipe.Close())
	}
}

func TestABackupThatHangsHoldsUpNoLaterOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, good := NewDevice(t, "home").Found("storage"), t.TempDir()
	_, recipient := BackupKey(t)
	d.Do("folder", "add", good)
	hangBackup(d, "http://"+VacantAddr(t)+"/bucket", recipient)
	Start(t, "backup", "schedule", good, "--recipient", recipient, "--dir", d.Dir)
	awaitBackups(t, d.Dir, "a backup in the good folder", func(b api.Backups) bool { return b.Last != nil })
}

// journal/bugs/hung-backup-blocks-later-ones.md
func TestAPausedTakerDoesNotRecordItsBackupOverALaterOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bucket, a := seaweed.Start(t), Mains(t, "a").Found("storage")
	b, c := Mains(t, "b").Join(a, "storage"), Mains(t, "c").Join(a, "storage")
	a.HeldBy("a", "b", "c")
	for _, d := range []*Device{a, b, c} {
		Expect(t, 0, "", seaweed.AccessKey, "secret", "set", "backup-access-key", "--dir", d.Dir)
		Expect(t, 0, "", seaweed.SecretKey, "secret", "set", "backup-secret-key", "--dir", d.Dir)
	}
	_, recipient := BackupKey(t)
	proceed := hangBackup(a, bucket, recipient)
	a.Signal(syscall.SIGSTOP)
	b.AwaitAway("a")
	later := awaitBackups(t, b.Dir, "another's backup", func(b api.Backups) bool { return b.Last != nil }).Last
	proceed()
	a.Signal(syscall.SIGCONT)
	b.AwaitUp("a")
	time.Sleep(3 * time.Second) // Nothing tells when its turn has ended.
	if now := Fetch[api.Backups](t, "backup", "status", "--dir", b.Dir).Last; now.File != later.File {
		t.Errorf("the last backup is %+v, not %+v", now, later)
	}
}
