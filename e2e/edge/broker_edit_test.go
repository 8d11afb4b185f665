package edge

import (
	"fmt"
	"os"
	"path/filepath"
)

// replace deploys a program, whatever that discards.
func (h *home) replace(source string, args ...any) {
	h.t.Helper()
	path := filepath.Join(h.dir, "program.hcl")
	must(h.t, os.WriteFile(path, fmt.Appendf(nil, source, args...), 0o600))
	h.on("", "", "deploy", path, "--yes")
}
