package harness

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/signed"
)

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
