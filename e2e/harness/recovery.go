package harness

import (
	"path/filepath"
	"strings"
	"testing"
)

func BackupKey(t *testing.T) (file, recipient string) {
	t.Helper()
	file = filepath.Join(t.TempDir(), "key")
	return file, strings.TrimSpace(Succeed(t, "backup", "key", file))
}

// MeterProgram has no source and no effect.
const MeterProgram = "input \"meter\" { type = int }\noutput \"readings\" { from = meter }\n"
