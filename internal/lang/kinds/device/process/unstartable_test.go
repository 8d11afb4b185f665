package process

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAReplacementIsNotBlamedForAFailedStart(t *testing.T) {
	t.Parallel()
	script := filepath.Join(t.TempDir(), "script")
	testkit.Must(t, os.WriteFile(script, []byte("#!/bin/sh\n"), 0o700))
	failed := watchStart(script)
	testkit.Must(t, os.Remove(script))
	testkit.Must(t, os.WriteFile(script, []byte("#!/bin/sh\necho new\n"), 0o700))
	failed(syscall.ENOENT)
	testkit.Must(t, checkStartable(script))
}
