package api

import (
	"fmt"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/repeated-call-changes-outcome.md.
func TestARepeatedCallHasOneOutcomeThoughOneDeployCutsItsCopyOffAndAnotherLeadsItToTheOutput(t *testing.T) {
	NeedCurl(t)
	if t.Parallel(); known.Bug(t, "a repeat gave 422, and the next 200") {
		return
	}
	const source = `input "order" { type = { call = string, seats = int } }; input "other" { type = { call = string, seats = int } }
variable "linger" {; type = duration; start = "1h";}
delay "side" {; from = %s; for = linger;}
filter "checked" {; from = order; when = 1 %% value.seats < 0;}
output "news" {; from = [%s]; keep = "1h";}`
	d := NewDevice(t, "pi").Found("storage")
	deploy := func(side, news string) {
		d.Do("deploy", Write(t, "next.hcl", strings.ReplaceAll(fmt.Sprintf(source, side, news), ";", "\n")))
	}
	deploy("order", "checked")
	app := Issue(t, d.Dir, "use")
	app.CurlCallWithin("100ms", "key", 0)
	deploy("other", "checked")
	first, _ := app.CurlCallWithin("10s", "key", 0)
	deploy("other", "checked, side")
	d.Send("linger", `"0s"`)
	Eventually(t, "the answer", func() bool { return d.Traffic().Components["news"].Unacknowledged == 1 })
	if again, _ := app.CurlCall("key", 0); first == 422 && again != first {
		t.Errorf("a repeat gave %d, and the next %d", first, again)
	}
}
