package recovery

import (
	"os"
	"path/filepath"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestADrillLeavesTheRoomThatTheHomeNeeds(t *testing.T) {
	testkit.Long(t)
	d, unharmed := WithTenant(t, 400)
	file := filepath.Join(t.TempDir(), "backup")
	d.Hoard(30).Do("backup", file)
	d.LeaveFree(150 << 20)
	Expect(t, 1, "too little room", "", "recover", file, "--dir", d.Dir)
	d.Hoard(1).Host.Stop()
	Expect(t, 1, "too little room", "", "recover", file, "--dir", d.Dir)
	d.Run()
	unharmed()
}

func TestWhatAnInterruptedBackupLeftMakesRoomForTheNext(t *testing.T) {
	testkit.Long(t)
	d, _ := WithTenant(t, 400)
	_, recipient := BackupKey(t)
	drive := filepath.Join(d.SmallDisk, "backups")
	Must(t, os.Mkdir(drive, 0o700))
	d.Do("folder", "add", filepath.Join(filepath.Dir(d.Dir), "backups"))
	d.Do("backup", "schedule", ".", "--recipient", recipient)
	good, _ := filepath.Glob(filepath.Join(drive, "*.age"))
	Must(t, os.WriteFile(good[0]+".partial-1", make([]byte, 60<<20), 0o600))
	d.LeaveFree(110 << 20)
	d.Do("backup", "now")
}
