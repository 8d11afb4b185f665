package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestRecvSyncsTheFolderOfItsFile(t *testing.T) {
	t.Parallel()
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skip("this needs strace:", err)
	}
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(PassOn(1))
	pi.Send("in", "1")
	folder, calls := t.TempDir(), filepath.Join(t.TempDir(), "calls")
	file, err := os.Create(filepath.Join(folder, "values"))
	Must(t, err)
	defer file.Close()
	recv := Command(t, "recv", "out", "--count", "1", "--dir", pi.Dir)
	recv.Args = append([]string{"strace", "-f", "-y", "-e", "trace=fsync", "-o", calls, recv.Path}, recv.Args[1:]...)
	recv.Path, recv.Stdout = exec.Command("strace").Path, file
	Must(t, recv.Run())
	if synced := Read(t, calls); !strings.Contains(synced, "/"+filepath.Base(folder)+">") {
		t.Fatalf("recv synced only this:\n%s", synced)
	}
}
