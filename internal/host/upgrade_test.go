package host

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// A version that reads format 1 starts on any folder whose settings say 1.
func TestAnUpgradedFolderShutsOlderVersionsOut(t *testing.T) {
	for name, upgrade := range map[string]func(Options) error{
		"a start":   func(o Options) error { return open(t, o).Close() },
		"a command": func(o Options) error { _, err := ResourcesOf(o.Dir, ident.Body{}); return err },
	} {
		options := testOptions(t, "host")
		must(t, open(t, options).Close())
		path := filepath.Join(options.Dir, identityFolder, settingsFile)
		must(t, writeFile(path, []byte(`{"format": 1}`)))
		format := func() int {
			var s settings
			must(t, hostdir.ReadJSON(path, &s))
			return s.Format
		}

		older, err := lockFolder(options.Dir)
		must(t, err)
		if _, err := ResourcesOf(options.Dir, ident.Body{}); err == nil || !strings.Contains(err.Error(), "stop it first") || format() != 1 {
			t.Errorf("beside a running older host, a command gave %v and left format %d", err, format())
		}
		must(t, older.Close())
		if must(t, upgrade(options)); format() != 4 {
			text, _ := os.ReadFile(path)
			t.Errorf("%s left %s", name, text)
		}
	}
}
