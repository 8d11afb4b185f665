package access

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/members-outlive-their-inviter.md.
func TestAnUnconfirmedStandbyGetsNoNewValues(t *testing.T) {
	if t.Parallel(); known.Bug(t, "has a later value") {
		return
	}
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
}
