package access

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/members-outlive-their-inviter.md.
func TestAnUnconfirmedStandbyGetsNoNewValues(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "", "--hold=false")
	laptop.AwaitUp("pi")
	stranger := NewDevice(t, "stranger").Join(laptop, "storage")
	stranger.AwaitUp("pi")
	pi.Do("deploy", programOf(t, 0))
	keeps := func(text string) (found bool) {
		_ = filepath.WalkDir(stranger.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				content, _ := os.ReadFile(path) // Files come and go.
				found = found || bytes.Contains(content, []byte(text))
			}
			return nil
		})
		return found
	}
	Eventually(t, "the standby follows the log", func() bool {
		pi.Send("in", `"before the removal"`)
		return keeps("before the removal")
	})
	laptop.Kill()
	pi.Do("remove", "laptop", "--shrink")
	pi.Send("in", `"nobody is at home"`)
	for began := time.Now(); time.Since(began) < Patience; time.Sleep(50 * time.Millisecond) {
		if keeps("nobody is at home") {
			t.Fatal("the unconfirmed standby has a later value")
		}
	}
	pi.Do("keep", "stranger")
	Eventually(t, "the kept standby follows the log again", func() bool {
		pi.Send("in", `"after the keep"`)
		return keeps("after the keep")
	})
}

func TestAnUnconfirmedHolderGivesWayToAConfirmedMember(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	board := NewDevice(t, "board").Join(pi, "storage")
	laptop := NewDevice(t, "laptop").Join(pi, "", "--hold=false")
	laptop.AwaitUp("pi")
	stranger := NewDevice(t, "stranger").Join(laptop, "storage")
	pi.HeldBy("pi", "board", "stranger")
	laptop.Kill()
	pi.Do("remove", "laptop")
	pi.HeldBy("pi", "board", "stranger") // Nobody can take its place.

	NewDevice(t, "spare").Join(board, "storage")
	pi.Await("the stranger without a copy", func(s bodyline.Status) bool {
		return Whole(s) && !slices.Contains(s.Holders, "stranger") && len(s.Standbys) == 0
	})
	pi.Do("keep", "stranger")
	stranger.Await("its copy", func(s bodyline.Status) bool { return s.Settled && slices.Contains(s.Standbys, "stranger") })
}
