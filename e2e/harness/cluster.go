package harness

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Cluster is a running `bodyline up`.
type Cluster struct {
	*Process
	Root  string
	Body  string
	Hosts []struct {
		Name, Dir string
		PID       int
		Offers    []string
	}
}

func Up(t testing.TB, root string, args ...string) *Cluster {
	t.Helper()
	t.Cleanup(func() {
		logs, _ := filepath.Glob(filepath.Join(root, "*.log"))
		for _, path := range logs {
			if log, _ := os.ReadFile(path); t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(path), tail(log))
			}
		}
	})
	k := &Cluster{Root: root, Process: Start(t, append([]string{"up", "--json", "--dir", root}, args...)...)}
	Must(t, json.Unmarshal([]byte(k.Line()), k))
	return k
}

func (k *Cluster) Dir(name string) string { return filepath.Join(k.Root, name) }

func (k *Cluster) Signal(signal syscall.Signal, names ...string) {
	k.T.Helper()
	for _, name := range names {
		for _, h := range k.Hosts {
			if h.Name == name {
				Must(k.T, syscall.Kill(h.PID, signal))
			}
		}
	}
}
