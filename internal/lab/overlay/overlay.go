// Package overlay builds variants of the source without changing it, through the go command's -overlay flag.
package overlay

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Edit replaces the one occurrence of Old in a file.
type Edit struct{ File, Old, New string }

// Write puts edited copies of files under root into dir, and returns the file that tells the go command to use them.
func Write(dir, root string, edits []Edit) (string, error) {
	replace := map[string]string{}
	for _, e := range edits {
		source, err := filepath.Abs(filepath.Join(root, e.File))
		if err != nil {
			return "", err
		}
		text, err := os.ReadFile(cmp.Or(replace[source], source))
		if err != nil {
			return "", err
		}
		if n := bytes.Count(text, []byte(e.Old)); n != 1 {
			return "", fmt.Errorf("%s has %q %d times; bring the edit up to date", e.File, e.Old, n)
		}
		replace[source] = cmp.Or(replace[source], filepath.Join(dir, fmt.Sprint(len(replace), ".go")))
		if err := os.WriteFile(replace[source], bytes.Replace(text, []byte(e.Old), []byte(e.New), 1), 0o600); err != nil {
			return "", err
		}
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, wire.MustJSON(map[string]any{"Replace": replace}), 0o600)
}
