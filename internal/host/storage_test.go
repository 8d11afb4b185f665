package host

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
)

func TestAStoreThatDropsOutIsAwaited(t *testing.T) {
	t.Parallel()
	h := run(t, testOptions(t, "host1"))
	b := form(t, []*Host{h})[0]
	data, drive := filepath.Join(h.Dir(), dataFolder), filepath.Join(t.TempDir(), "drive")
	first := h.storage.peek()
	must(t, os.Rename(data, drive))
	_ = first.store.Drop(0) // any change of a name finds it out
	eventually(t, "the host tries to open it again", func() bool {
		problem := h.storage.problem.Load()
		return h.storage.peek().store != first.store && (h.storage.peek().store != nil || !errors.As(*problem, new(*os.PathError)))
	})
	if _, err := os.Stat(data); err == nil {
		t.Fatal("a new store was founded in its place")
	}
	must(t, os.Rename(drive, data))
	await(t, b, "the Body is back", func(s body.Status) bool { return s.Majority })
	submit(t, b, barrier)
}
