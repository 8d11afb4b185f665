package program

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestABurstBeforeAFailingMapLosesNoLine(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const lines = 100_000
	program := "input \"in\" { type = int }\nmap \"odd\" {\nfrom = in\nto = value % 10000 == 0 ? value : div(1, value - value)\n}\noutput \"out\" { from = odd }"
	dir := Up(t, t.TempDir(), Write(t, "p.hcl", program)).Hosts[1].Dir
	if saved := strings.Count(Expect(t, 0, "saved", Numbers(1, lines), "send", "in", "--dir", dir), "saved"); saved != lines {
		t.Errorf("%d of %d lines were saved", saved, lines)
	}
	Values(t, dir, "out", "10000", "20000", "30000", "40000", "50000", "60000", "70000", "80000", "90000", "100000")
	AwaitHealth(t, dir, 1, "99,990 values")
}
