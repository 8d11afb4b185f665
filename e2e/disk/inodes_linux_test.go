package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/inodes-run-out-unseen.md.
func TestAHostThatRunsShortOfInodesSaysSoAndKeepsItsValues(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := Cramped(t, "pi", 600, "nr_inodes=2000").Found("storage")
	d.Deploy(RelayProgram)
	d.Send("in", `"precious"`)
	var room syscall.Statfs_t
	Must(t, syscall.Statfs(d.SmallDisk, &room))
	clutter := filepath.Join(d.SmallDisk, "clutter")
	Must(t, os.Mkdir(clutter, 0o700))
	for n := range room.Ffree - 100 {
		Must(t, os.WriteFile(filepath.Join(clutter, fmt.Sprint(n)), nil, 0o600))
	}
	d.Await("word of the inodes", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && strings.Contains(s.Advice, "inodes") })
	Values(t, d.Dir, "out", `"precious"`)
	Must(t, os.RemoveAll(clutter))
	AwaitHealth(t, d.Dir, 0, "")
}
