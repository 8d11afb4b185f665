package upgrade

import (
	"flag"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

var newFormat = flag.String("new-format", "", "write what this version stores to NAME.zip in testdata/formats and its folder large")

const heldBack = `
delay "later" {
  from = numbers
  for  = "876000h"
}
`

// Each archive holds a host's folder and a backup, as one released version wrote them. They are
// never rewritten: a change of format adds an archive, and must still open the others.
func TestDataFromEveryReleaseOpens(t *testing.T) {
	t.Parallel()
	archives, _ := filepath.Glob("../testdata/formats/*.zip")
	if len(archives) == 0 {
		t.Fatal("there are no archives")
	}
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) {
			root := Unpack(t, path)
			dir := filepath.Join(root, "host")
			Start(t, "run", "--dir", dir, "--listen", "127.0.0.1:0", "--json", "--tethered").Line()
			Await(t, dir, "doubt about the copy", func(s bodyline.Status) bool { return s.Vouchable })
			Succeed(t, "vouch", "--dir", dir)
			Await(t, dir, "a settled Body", Settled)
			Succeed(t, "history", "--dir", dir)
			carryOn(t, dir)
			editOldState(t, dir)

			heir := filepath.Join(root, "heir")
			Succeed(t, "recover", filepath.Join(root, "backup"), "--dir", heir, "--offer", "storage,sensor,display", "--listen", "127.0.0.1:0")
			RunHost(t, heir)
			carryOn(t, heir)
		})
	}
}

// carryOn needs the old state, the sender's cursor, the reader's place, the waiting values and the timer.
func carryOn(t *testing.T, dir string) {
	t.Helper()
	Expect(t, 0, "saved", Numbers(1, 30), "send", "numbers", "--sender", "file", "--dir", dir)
	ReceiveSums(t, dir, 6, 30)
	Expect(t, 0, `"timers":1`, "", "traffic", "--json", "--dir", dir)
}

// editOldState widens and renames what the old version saved, and adds a reader of its present value.
func editOldState(t *testing.T, dir string) {
	t.Helper()
	edited := strings.NewReplacer("type  = int", "type = float", "div(1, value)", "1", `"total" {`, "\"sum\" {\nrenamed_from = \"total\"", "= total", "= sum").
		Replace(Read(t, Sums)+heldBack) + `output "present" { from = sum }`
	Succeed(t, "deploy", Write(t, "edited.hcl", edited), "--dir", dir)
	Expect(t, 0, "saved", "0.5", "send", "numbers", "--dir", dir)
	Values(t, dir, "present", "465", "465.5")
	Values(t, dir, "screen", "465.5")
	Expect(t, 0, `"timers":1`, "", "traffic", "--json", "--dir", dir)
	Expect(t, 0, `fold "total"`, "", "program", "previous", "--dir", dir)
}

// Run it as: go test ./e2e/upgrade -run TestWriteAFormat -new-format 3
func TestWriteAFormat(t *testing.T) {
	if *newFormat == "" {
		t.Skip("only with -new-format")
	}
	writeArchive(t, "../testdata/formats", Read(t, Sums)+heldBack, func(dir string, half int) {
		Expect(t, 0, "saved", Numbers(1, 10*half), "send", "numbers", "--sender", "file", "--dir", dir)
		if half == 1 {
			ReceiveSums(t, dir, 1, 5)
		}
	})
	writeArchive(t, "../testdata/formats/large", Frames, func(dir string, half int) { SendFrames(t, dir, 2*half) })
}

// writeArchive takes a backup, and so a checkpoint, between the halves. The second is only in the log.
func writeArchive(t *testing.T, folder, program string, play func(dir string, half int)) {
	root := t.TempDir()
	dir := filepath.Join(root, "host")
	Succeed(t, "init", "--dir", dir, "--name", "one", "--offer", "storage,sensor,display", "--listen", "127.0.0.1:0")
	host := RunHost(t, dir)
	Succeed(t, "deploy", Write(t, "program.hcl", program), "--dir", dir)
	play(dir, 1)
	Succeed(t, "backup", filepath.Join(root, "backup"), "--dir", dir)
	play(dir, 2)
	Must(t, host.Cmd.Process.Signal(syscall.SIGKILL))
	host.Wait()
	zipFolder(t, root, filepath.Join(folder, *newFormat+".zip"))
}
