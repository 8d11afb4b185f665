package stalls

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestAFileEndsAtItsLimitAndKeepsWhatCameFirst(t *testing.T) {
	f := At(filepath.Join(t.TempDir(), Suffix))
	f.limit = 4096
	for range 1000 {
		f.AddStatuses("home", "late", []string{"a", "b"}, func(i int) (*bodyline.Status, error) {
			if i == 1 {
				return nil, errors.New("silent")
			}
			return &bodyline.Status{Reason: rand.Text()}, nil
		})
	}
	f.Close(t.Logf)
	lines, err := Read(f.path)
	if err != nil || len(lines) < 10 || lines[0].Members[0].Status.Reason == "" || lines[0].Members[1].Error != "silent" {
		t.Fatalf("%v: %+v", err, lines)
	}
	if info, _ := os.Stat(f.path); info.Size() > f.limit+512 {
		t.Errorf("the file has %d bytes", info.Size())
	}
}

func TestACleanRunLeavesNoFile(t *testing.T) {
	f := At(filepath.Join(t.TempDir(), Suffix))
	f.Close(t.Errorf)
	if _, err := os.Stat(f.path); err == nil {
		t.Error("there is a file")
	}
}
