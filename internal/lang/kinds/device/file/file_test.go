package file_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

var must = testkit.Must

func TestFile(t *testing.T) {
	r := rig.New(t, `file "it" { ; from = in ; path = "logs/out" ; }`)
	rig.Mentions(t, r.Probe(), "cannot write")
	_ = r.Expect("early", "not done")
	must(t, os.Mkdir(filepath.Join(r.Folder, "logs"), 0o700))
	must(t, r.Probe())
	must(t, r.Act("Küche"))
	rig.Equal(t, r.Lines("logs/out"), `{"seq":2,"epoch":3,"token":"t0k","value":"Küche"}`)

	for mode, want := range map[string][]string{"append": {`a\nb!`, "c!"}, "replace": {"c!"}} {
		r = rig.New(t, `file "it" { ; from = in ; path = "out" ; mode = %q ; line = "${value}!" ; }`, mode)
		must(t, r.Act("a\nb"))
		must(t, r.Act("c"))
		rig.Equal(t, r.Lines("out"), want...)
	}
}

func TestFileStartsALineAfterATornOne(t *testing.T) {
	for before, want := range map[string][]string{"": {"a", "b"}, "x\n": {"x", "a", "b"}, "x\n{\"ep": {"x", `{"ep`, "a", "b"}} {
		r := rig.New(t, `file "it" { ; from = in ; path = "out" ; line = value ; }`)
		must(t, os.WriteFile(filepath.Join(r.Folder, "out"), []byte(before), 0o600))
		must(t, r.Act("a"))
		must(t, r.Act("b"))
		rig.Equal(t, r.Lines("out"), want...)
	}
}

func TestComponentsThatShareAFileLeaveNoBlankLine(t *testing.T) {
	folder, line := t.TempDir(), strings.Repeat("x", 20_000)
	var writers sync.WaitGroup
	var r *rig.Rig
	for range 4 {
		writer := rig.New(t, `file "it" { ; from = in ; path = "out" ; line = value ; }`)
		writer.Folder, r = folder, writer
		writers.Go(func() {
			for range 50 {
				_ = writer.Act(line)
			}
		})
	}
	writers.Wait()
	if got := len(r.Lines("out")); got != 200 {
		t.Fatalf("%d lines, want 200", got)
	}
}

func TestNoFormulaReachesASpreadsheet(t *testing.T) {
	for name, want := range map[string]string{"out.CSV": "-1,'=1+1", "out.txt": "-1,=1+1"} {
		r := rig.New(t, `file "it" { ; from = in ; path = %q ; line = "-1,${value}" ; }`, name)
		must(t, r.Act("=1+1"))
		rig.Equal(t, r.Lines(name), want)
	}
}

func TestAReplacedFileIsNeverEmptyAndKeepsItsMode(t *testing.T) {
	r := rig.New(t, `file "it" { ; from = in ; path = "out" ; mode = "replace" ; line = value ; }`)
	path := filepath.Join(r.Folder, "out")
	must(t, r.Act("old"))
	must(t, os.Chmod(path, 0o644))
	reader, err := os.Open(path)
	must(t, err)
	defer reader.Close()
	must(t, r.Act("new"))
	text, _ := io.ReadAll(reader)
	info, _ := os.Stat(path)
	files, _ := os.ReadDir(r.Folder)
	rig.Equal(t, append(r.Lines("out"), string(text), info.Mode().String(), fmt.Sprint(len(files))), "new", "old\n", "-rw-r--r--", "1")
}
