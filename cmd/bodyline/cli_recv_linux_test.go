package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestRecvSyncsTheFolderOfItsFile(t *testing.T) {
	t.Parallel()
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skip("this needs strace:", err)
	}
	pi := newDevice(t, "pi").found("storage")
	pi.deploy(passOn(1))
	pi.send("in", "1")
	folder, calls := t.TempDir(), filepath.Join(t.TempDir(), "calls")
	file, err := os.Create(filepath.Join(folder, "values"))
	must(t, err)
	defer file.Close()
	recv := command(t, "recv", "out", "--count", "1", "--dir", pi.dir)
	recv.Args = append([]string{"strace", "-f", "-y", "-e", "trace=fsync", "-o", calls, recv.Path}, recv.Args[1:]...)
	recv.Path, recv.Stdout = exec.Command("strace").Path, file
	must(t, recv.Run())
	if synced := read(t, calls); !strings.Contains(synced, "/"+filepath.Base(folder)+">") {
		t.Fatalf("recv synced only this:\n%s", synced)
	}
}
