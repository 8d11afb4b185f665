package harness

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func Write(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	Must(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func Read(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	Must(t, err)
	return string(content)
}

func Unpack(t *testing.T, path string) (root string) {
	t.Helper()
	archive, err := zip.OpenReader(path)
	Must(t, err)
	defer archive.Close()
	root = t.TempDir()
	Must(t, os.CopyFS(root, archive))
	// Each copy gets markers of its own, as on another machine. Only the lab lets one be vouched for.
	conditions := Write(t, "conditions.json", fmt.Sprintf(`{"marker_dir": %q, "unpacked": true}`, t.TempDir()))
	folders, err := os.ReadDir(root)
	Must(t, err)
	for _, folder := range folders {
		Launchers.Store(filepath.Join(root, folder.Name()), []string{"env", "BODYLINE_CONDITIONS=" + conditions, binary})
	}
	return root
}
