package program

import (
	"strings"
	"testing"
)

func TestAHistoryThatReadsAVariableHasAChart(t *testing.T) {
	const source = "input \"n\" { type = int }\nvariable \"mode\" { start = \"home\" }\nhistory \"h\" {\nfrom = n\nkey = mode\n}\n"
	for _, tile := range []string{"", `tile "h" {}`} {
		if page := pageOf(compile(t, source+tile)); !strings.Contains(page, "chart from=h") {
			t.Errorf("with %q, the page is %s", tile, page)
		}
	}
}
