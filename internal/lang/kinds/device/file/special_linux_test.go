package file_test

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/port-gets-wrong-commands.md, also for the next.
func TestACommandWaitsForAPortThatIsUnplugged(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"append", "replace"} {
		r := rig.New(t, `file "it" { ; from = in ; path = "relay" ; line = value ; mode = %q ; }`, mode)
		name, port := filepath.Join(r.Folder, "relay"), testkit.NewPort(t)
		must(t, os.Symlink(port.Path, name))
		_ = r.Expect("ON", "done")
		must(t, os.Remove(name))
		_ = r.Expect("OFF", "not done")
		rig.Mentions(t, r.Probe(), "is gone")
		must(t, os.Symlink(port.Path, name))
		must(t, r.CarryOut())
		requireLines(t, bufio.NewReader(port), "ON", "OFF")
	}
}

func TestALineThatAPortTookInPartIsFinishedBeforeTheNext(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	port, long := testkit.NewPort(t), strings.Repeat("x", 200_000)
	r := rig.New(t, `file "it" { ; from = in ; path = %q ; line = value ; }`, port.Path)
	if err := r.Act(long); err == nil {
		t.Fatal("a port that nobody reads took all")
	}
	acted := make(chan error)
	go func() { acted <- r.Act("OFF") }()
	requireLines(t, bufio.NewReader(port), long, "OFF")
	must(t, <-acted)
}

func requireLines(t *testing.T, from *bufio.Reader, lines ...string) {
	t.Helper()
	for _, want := range lines {
		if got, err := from.ReadString('\n'); strings.TrimSpace(got) != want {
			t.Fatalf("the device got %d bytes that end in %q, and not a line of %d: %v", len(got), got[max(0, len(got)-10):], len(want), err)
		}
	}
}

func TestALineThatAPortTookInPartIsNotFinishedAfterItsExpiry(t *testing.T) {
	if t.Parallel(); known.Bug(t, "became a whole line after its expiry") {
		return
	}
	port, long := testkit.NewPort(t), strings.Repeat("x", 200_000)
	r := rig.New(t, `file "it" { ; from = in ; path = %q ; line = value ; expiry = "5s" ; }`, port.Path)
	if err := r.Act(long); err == nil { // That takes 10 s.
		t.Fatal("a port that nobody reads took all")
	}
	go func() { _ = r.Act("STATUS") }()
	if line, _ := bufio.NewReader(port).ReadString('\n'); strings.TrimSpace(line) == long {
		t.Error("the command became a whole line after its expiry")
	}
}
