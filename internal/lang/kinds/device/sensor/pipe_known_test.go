package sensor_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestHalfALineIsNoReadingThoughItsFirstReaderDiedAtOnce(t *testing.T) {
	t.Parallel()
	if known.Bug(t, `got ["13" "1014"]`) {
		return
	}
	// This is what a host leaves that has read the 10 of 1013, and died before it could note that.
	r := rig.New(t, `sensor "it" { ; file = "pipe" ; type = int ; }`)
	must(t, r.SetBookmark(t.Context(), "listened"))
	path := filepath.Join(r.Folder, "pipe")
	must(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer pipe.Close()
	_, err = pipe.WriteString("13\n1014\n")
	must(t, err)
	r.Start().Save(2)
	rig.Equal(t, r.Emitted, "error", "1014")
}
