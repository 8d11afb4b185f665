package harness

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/signed"
)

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
		Launchers.Store(filepath.Join(root, folder.Name()), []string{"env", "BODYLINE_CONDITIONS=" + conditions, os.Args[0]})
	}
	return root
}

// Signer makes releases. Each is a script, which is quick to make and to send; a good one runs this binary.
type Signer struct {
	t         *testing.T
	File, Key string
}

func NewSigner(t *testing.T) Signer {
	file := filepath.Join(t.TempDir(), "signing.pem")
	return Signer{t, file, Fetch[struct{ Key string }](t, "upgrade", "key", file).Key}
}

func (s Signer) Release(name, script string) string {
	self, err := os.Executable()
	Must(s.t, err)
	path := Write(s.t, "bodyline", "#!/bin/sh\n"+strings.ReplaceAll(script, "BODYLINE", "'"+self+`' "$@"`)+"\n# "+name+"\n")
	Succeed(s.t, "upgrade", "sign", s.File, path, "--release", name, "--platform", signed.Platform)
	return path
}
