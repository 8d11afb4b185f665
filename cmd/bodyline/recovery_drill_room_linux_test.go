package main

import (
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
