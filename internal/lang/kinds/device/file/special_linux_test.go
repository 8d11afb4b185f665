package file_test

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/file"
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
	t.Parallel()
	port, long := testkit.NewPort(t), strings.Repeat("x", 200_000)
	r := rig.New(t, `file "it" { ; from = in ; path = "lock" ; line = value ; expiry = "500ms" ; }`)
	name := filepath.Join(r.Folder, "lock")
	must(t, os.Symlink(port.Path, name))
	if err := r.Act(long); err == nil {
		t.Fatal("a port that nobody reads took all")
	}
	lines := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(port).ReadString('\n')
		lines <- line
	}()
	rig.Mentions(t, r.Expect("STATUS", "not done"), "part of a line that has since expired")
	must(t, os.WriteFile(port.Path, []byte("end\n"), 0))
	if line := strings.TrimSpace(<-lines); len(line) >= len(long) || strings.Trim(line, "x") != "end" {
		t.Errorf("after the command's expiry, the device got a line of %d bytes that ends in %q", len(line), line[max(0, len(line)-10):])
	}
	plugged := testkit.NewPort(t)
	must(t, errors.Join(os.Remove(name), os.Symlink(plugged.Path, name)))
	must(t, r.CarryOut())
	requireLines(t, bufio.NewReader(plugged), "STATUS")
}

func TestNoLineIsBegunBehindOneThatAPortHasYetToSend(t *testing.T) {
	port := testkit.NewPort(t)
	r := rig.New(t, `file "it" { ; from = in ; path = %q ; line = value ; expiry = "100ms" ; }`, port.Path)
	undo := file.PlayPortsThatStickAfter(0)
	rig.Mentions(t, r.Expect("UNLOCK", "not done"), "has yet to send")
	undo()
	r = rig.New(t, `file "it" { ; from = in ; path = %q ; line = value ; }`, port.Path)
	must(t, r.Act("LOCK"))
	requireLines(t, bufio.NewReader(port), "LOCK")
}

func TestALineThatAStuckPortsBufferHoldsPastItsExpiryIsNotDone(t *testing.T) {
	const late = "it counts as done, though it is still in the buffer"
	if known.Bug(t, late) {
		return
	}
	r := rig.New(t, `file "it" { ; from = in ; path = %q ; line = value ; expiry = "100ms" ; }`, testkit.NewPort(t).Path)
	defer file.PlayPortsThatStickAfter(1)()
	if r.Act("UNLOCK") == nil {
		t.Error(late)
	}
}
