package host

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
)

func runAtVersion4(t *testing.T) *Host {
	options := testOptions(t, "earlier")
	options.Ceiling = 4
	return run(t, options)
}

// journal/bugs/end-marks-before-version-5.md
func TestTheLogHasEndMarksOnlyFromVersion5(t *testing.T) {
	t.Parallel()
	h := runAtVersion4(t)
	b, ones := form(t, []*Host{h})[0], bytes.Repeat([]byte{0xff}, 8)
	marked := func() bool {
		submit(t, b, record.Command{Barrier: &struct{}{}})
		segments, _ := filepath.Glob(filepath.Join(h.storage.dir, "current", "log", "*.seg"))
		return slices.ContainsFunc(segments, func(path string) bool {
			contents, err := os.ReadFile(path)
			must(t, err)
			return bytes.Contains(contents, slices.Concat(ones, make([]byte, 16), ones)) // the notice of a mark
		})
	}
	if marked() {
		t.Error("a frame has a mark at version 4")
	}
	h.LiftCeiling()
	eventually(t, "version 5", func() bool { return b.View().Version >= 5 })
	if !marked() {
		t.Error("no frame has a mark at version 5")
	}
}

func TestARemovedHolderWritesNoNewFileAtVersion4(t *testing.T) {
	t.Parallel()
	options, b, _ := removedBeside(t, []*Host{runAtVersion4(t), run(t, testOptions(t, "later"))})
	h := run(t, options)
	eventually(t, "the copy is gone", func() bool { return !holds(t, h, b.share) })
	if paths, _ := filepath.Glob(filepath.Join(h.storage.dir, "kept-*")); len(paths) > 0 {
		t.Errorf("the host has written %v", paths)
	}
}
