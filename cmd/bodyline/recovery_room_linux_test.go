package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestADrillLeavesTheRoomThatTheHomeNeeds(t *testing.T) {
	d, unharmed := withTenant(t, 400)
	file := filepath.Join(t.TempDir(), "backup")
	d.hoard(30).do("backup", file)
	d.leaveFree(150 << 20)
	expect(t, 1, "too little room", "", "recover", file, "--dir", d.dir)
	d.hoard(1).host.stop()
	expect(t, 1, "too little room", "", "recover", file, "--dir", d.dir)
	d.run()
	unharmed()
}

func TestWhatAnInterruptedBackupLeftMakesRoomForTheNext(t *testing.T) {
	d, _ := withTenant(t, 400)
	_, recipient := backupKey(t)
	drive := filepath.Join(d.smallDisk, "backups")
	must(t, os.Mkdir(drive, 0o700))
	d.do("folder", "add", filepath.Join(filepath.Dir(d.dir), "backups"))
	d.do("backup", "schedule", ".", "--recipient", recipient)
	good, _ := filepath.Glob(filepath.Join(drive, "*.age"))
	must(t, os.WriteFile(good[0]+".partial-1", make([]byte, 60<<20), 0o600))
	d.leaveFree(110 << 20)
	d.do("backup", "now")
}
