package client

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestTheClientImportsNoPartOfAServer(t *testing.T) {
	listed, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil || !strings.Contains(string(listed), "internal/client/protocol") {
		t.Fatalf("go list gave %q: %v", listed, err)
	}
	server := regexp.MustCompile(`go\.etcd\.io/raft|cockroachdb/pebble|/internal/(host|host/(api|listener|node|store)|core/(body|broker|replica|ledger|judge))$`)
	for _, path := range strings.Fields(string(listed)) {
		if server.MatchString(path) {
			t.Errorf("the client depends on %s", path)
		}
	}
}
