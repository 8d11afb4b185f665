package examples

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/hearthnet/bodyline/component/kindtest"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestEveryExampleIsTidyAndPassesItsCases(t *testing.T) {
	paths, _ := filepath.Glob("*/program.hcl")
	if len(paths) == 0 {
		t.Fatal("no examples found")
	}
	for _, path := range paths {
		t.Run(filepath.Dir(path), func(t *testing.T) {
			kindtest.Run(t, path)
			src, _ := os.ReadFile(path)
			if tidy, err := program.Format(path, src); err != nil || !bytes.Equal(tidy, src) {
				t.Errorf("run bodyline fmt on it (%v)", err)
			}
		})
	}
}
