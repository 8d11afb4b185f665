package store

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
)

const victimSteps = 400

// victim runs a script in its own process, and prints the number of each finished step.
func victim(t *testing.T, root string) {
	s := mustOpen(t, root+"/data", Options{Loop: newLoop(t), MarkerDir: root + "/markers", HoldUnsynced: true, segmentSize: 16 << 10, memTableSize: 64 << 10})
	for i, step := range script(8, victimSteps) {
		check(t, step.run(s))
		fmt.Println(i)
	}
	_, _ = os.Stdin.Read(make([]byte, 1))
}

func TestKilledProcess(t *testing.T) {
	if root := os.Getenv("STORE_VICTIM"); root != "" {
		victim(t, root)
		return
	}
	t.Parallel()
	root := t.TempDir()
	opts := Options{MarkerDir: root + "/markers"}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestKilledProcess$")
	child.Env = append(os.Environ(), "STORE_VICTIM="+root)
	_, inErr := child.StdinPipe()
	out, outErr := child.StdoutPipe()
	check(t, errors.Join(inErr, outErr, child.Start()))

	finished := -1
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if finished++; lines.Text() != fmt.Sprint(finished) {
			t.Fatalf("the child said %q", lines.Text())
		}
		if finished == victimSteps/4 {
			if _, err := Open(root+"/data", opts); !errors.Is(err, ErrLocked) {
				t.Errorf("a second process got %v", err)
			}
			check(t, child.Process.Kill())
		}
	}
	if err := child.Wait(); err == nil || finished < victimSteps/4 {
		t.Fatalf("the child ended after step %d: %v", finished, err)
	}
	s := mustOpen(t, root+"/data", opts)
	if s.Notice() != "" {
		t.Errorf("a healthy store is in doubt: %s", s.Notice())
	}
	check(t, holdsOneOf(s, script(8, victimSteps)[finished:min(finished+2, victimSteps+1)]))
}
