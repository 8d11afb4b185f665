package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

var ExampleClients = map[string]string{"python3": "bodyline.py", "node": "bodyline.mjs"}

func ExampleClient(t *testing.T, program string) string {
	path, err := filepath.Abs(filepath.Join("../../examples/clients", ExampleClients[program]))
	Must(t, err)
	return path
}

func Script(t *testing.T, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=1", "PYTHONPATH="+filepath.Dir(ExampleClient(t, "python3")))
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
	return string(out)
}
