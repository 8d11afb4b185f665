package main

import (
	"archive/zip"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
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
	archives, _ := filepath.Glob("testdata/formats/*.zip")
	if len(archives) == 0 {
		t.Fatal("there are no archives")
	}
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) {
			root := unpack(t, path)
			dir := filepath.Join(root, "host")
			start(t, "run", "--dir", dir, "--listen", "127.0.0.1:0", "--json", "--tethered").line()
			await(t, dir, "doubt about the copy", func(s bodyline.Status) bool { return s.Vouchable })
			succeed(t, "vouch", "--dir", dir)
			await(t, dir, "a settled Body", settled)
			succeed(t, "history", "--dir", dir)
			carryOn(t, dir)
			editOldState(t, dir)

			heir := filepath.Join(root, "heir")
			succeed(t, "recover", filepath.Join(root, "backup"), "--dir", heir, "--offer", "storage,sensor,display", "--listen", "127.0.0.1:0")
			runHost(t, heir)
			carryOn(t, heir)
		})
	}
}

func unpack(t *testing.T, path string) (root string) {
	t.Helper()
	archive, err := zip.OpenReader(path)
	must(t, err)
	defer archive.Close()
	root = t.TempDir()
	must(t, os.CopyFS(root, archive))
	// Each copy gets markers of its own, as on another machine, or a vouch in one test would put the others' copies in doubt.
	conditions := write(t, "conditions.json", fmt.Sprintf(`{"marker_dir": %q}`, t.TempDir()))
	folders, err := os.ReadDir(root)
	must(t, err)
	for _, folder := range folders {
		launchers.Store(filepath.Join(root, folder.Name()), []string{"env", "BODYLINE_CONDITIONS=" + conditions, os.Args[0]})
	}
	return root
}

// carryOn needs the old state, the sender's cursor, the reader's place, the waiting values and the timer.
func carryOn(t *testing.T, dir string) {
	t.Helper()
	expect(t, 0, "saved", numbers(1, 30), "send", "numbers", "--sender", "file", "--dir", dir)
	receiveSums(t, dir, 6, 30)
	expect(t, 0, `"timers":1`, "", "traffic", "--json", "--dir", dir)
}

// editOldState widens and renames what the old version saved, and adds a reader of its present value.
func editOldState(t *testing.T, dir string) {
	t.Helper()
	edited := strings.NewReplacer("type  = int", "type = float", "div(1, value)", "1", `"total" {`, "\"sum\" {\nrenamed_from = \"total\"", "= total", "= sum").
		Replace(read(t, sums)+heldBack) + `output "present" { from = sum }`
	succeed(t, "deploy", write(t, "edited.hcl", edited), "--dir", dir)
	expect(t, 0, "saved", "0.5", "send", "numbers", "--dir", dir)
	values(t, dir, "present", "465", "465.5")
	values(t, dir, "screen", "465.5")
	expect(t, 0, `"timers":1`, "", "traffic", "--json", "--dir", dir)
	expect(t, 0, `fold "total"`, "", "program", "previous", "--dir", dir)
}

// Run it as: go test ./cmd/bodyline -run TestWriteAFormat -new-format 3
func TestWriteAFormat(t *testing.T) {
	if *newFormat == "" {
		t.Skip("only with -new-format")
	}
	writeArchive(t, "testdata/formats", read(t, sums)+heldBack, func(dir string, half int) {
		expect(t, 0, "saved", numbers(1, 10*half), "send", "numbers", "--sender", "file", "--dir", dir)
		if half == 1 {
			receiveSums(t, dir, 1, 5)
		}
	})
	writeArchive(t, "testdata/formats/large", frames, func(dir string, half int) { sendFrames(t, dir, 2*half) })
}

// writeArchive takes a backup, and so a checkpoint, between the halves. The second is only in the log.
func writeArchive(t *testing.T, folder, program string, play func(dir string, half int)) {
	root := t.TempDir()
	dir := filepath.Join(root, "host")
	succeed(t, "init", "--dir", dir, "--name", "one", "--offer", "storage,sensor,display", "--listen", "127.0.0.1:0")
	host := runHost(t, dir)
	succeed(t, "deploy", write(t, "program.hcl", program), "--dir", dir)
	play(dir, 1)
	succeed(t, "backup", filepath.Join(root, "backup"), "--dir", dir)
	play(dir, 2)
	must(t, host.cmd.Process.Signal(syscall.SIGKILL))
	host.wait()
	zipFolder(t, root, filepath.Join(folder, *newFormat+".zip"))
}
