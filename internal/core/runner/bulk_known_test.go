package runner

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/merge-starved-by-bulk.md.
func TestAMergeGoesOnThoughOneOfItsSourcesAlsoGoesRoundIt(t *testing.T) {
	if t.Parallel(); known.Bug(t, "values came out") {
		return
	}
	source := "input \"in\" { type = bool }\nmerge \"both\" { from = [grow0, grow1] }\nmerge \"all\" { from = [both, grow1] }\noutput \"out\" { from = all }"
	for i := range 2 {
		source += fmt.Sprintf("\nfilter \"pick%d\" {\nfrom = in\nwhen = value == %t\n}", i, i == 1)
		source += fmt.Sprintf("\nmap \"grow%d\" {\nfrom = pick%[1]d\nto = value ? %q : %[2]q\n}", i, strings.Repeat("x", 200))
	}
	w := startBulk(t, source)
	s := w.sites[0]
	s.UnsavedBytes = 1 << 20
	const sent = 40
	for i := range sent {
		w.send([]byte{byte(i % 2)})
		if w.withholdBulk() > 1 || len(s.deferred) > 0 {
			pass(&s.aside, 1)
			w.withholdBulk()
		}
	}
	if got := len(w.outbox("out")); got < sent/2 {
		t.Errorf("%d of %d values came out", got, sent*3/2)
	}
}
