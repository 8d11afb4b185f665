package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileIsReplacedWholeOrNotAtAll(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	for _, attempt := range []struct {
		text, want string
		failure    error
	}{{"first", "first", nil}, {"half", "first", errors.New("disk full")}, {"second", "second", nil}} {
		err := Replace(path, ".partial-*", func(file *os.File) error {
			_, err := file.WriteString(attempt.text)
			return errors.Join(err, attempt.failure)
		})
		text, _ := os.ReadFile(path)
		entries, _ := os.ReadDir(dir)
		if !errors.Is(err, attempt.failure) || string(text) != attempt.want || len(entries) != 1 {
			t.Fatalf("writing %q returned %v, and left %q among %v", attempt.text, err, text, entries)
		}
	}
}
