package main

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/members-outlive-their-inviter.md.
func TestAnUnconfirmedStandbyGetsNoNewValues(t *testing.T) {
	if t.Parallel(); known.Bug(t, "has a later value") {
		return
	}
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "", "--hold=false")
	laptop.awaitUp("pi")
	stranger := newDevice(t, "stranger").join(laptop, "storage")
	stranger.awaitUp("pi")
	pi.do("deploy", programOf(t, 0))
	keeps := func(text string) (found bool) {
		_ = filepath.WalkDir(stranger.dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				content, _ := os.ReadFile(path) // Files come and go.
				found = found || bytes.Contains(content, []byte(text))
			}
			return nil
		})
		return found
	}
	eventually(t, "the standby follows the log", func() bool {
		pi.send("in", `"before the removal"`)
		return keeps("before the removal")
	})
	laptop.kill()
	pi.do("remove", "laptop", "--shrink")
	pi.send("in", `"nobody is at home"`)
	for began := time.Now(); time.Since(began) < patience; time.Sleep(50 * time.Millisecond) {
		if keeps("nobody is at home") {
			t.Fatal("the unconfirmed standby has a later value")
		}
	}
}
