package api

import (
	"fmt"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/repeated-call-changes-outcome.md.
func TestAFailureEndsACallOnlyIfItsValueCannotHaveForked(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const fails = `filter "checked" {; from = %s; when = 1 % value.seats < 0;}; `
	for name, c := range map[string]struct {
		before, checks, answers string
		status                  int
	}{
		"a route":           {`route "r" {; from = order; ports = { few = value.seats < 5 };}`, "r.few", "[checked, r.other]", 422},
		"a count":           {`fold "f" {; from = order; start = 0; next = state + 1; emit = value;}`, "f", "checked", 422},
		"a later fork":      {`map "m" {; from = checked; to = value;}`, "order", "[checked, m]", 422},
		"a route to all":    {`route "r" {; from = order; all = true; ports = { few = value.seats < 5, many = value.seats > 9 };}`, "r.few", "[checked, r.many]", 504},
		"a fold that keeps": {`fold "f" {; from = order; start = { call = "", seats = 0 }; next = value;}`, "f", "checked", 504},
		"a sequence":        {`sequence "s" {; from = order; steps = [{ emit = value }];}`, "s", "checked", 504},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := NewDevice(t, "pi").Found("storage")
			program := `input "order" { type = { call = string, seats = int } }; ` + strings.Replace(fails, "%s", c.checks, 1) + c.before +
				`; output "news" {; from = ` + c.answers + `; keep = "1h";}`
			d.Deploy(strings.ReplaceAll(program, ";", "\n"))
			Issue(t, d.Dir, "use").Expect("POST /v1/call/order?timeout=2s", `{"seats":0}`, c.status, "checked: ")
		})
	}
}

func TestARepeatedCallHasOneOutcomeThoughADeployTakesItsForkAway(t *testing.T) {
	NeedCurl(t)
	testkit.Long(t)
	t.Parallel()
	const source = `input "order" { type = { call = string, seats = int } }; input "other" { type = { call = string, seats = int } }
delay "later" {; from = %s; for = "3s";}
filter "checked" {; from = order; when = 1 %% value.seats < 0;}
output "news" {; from = [checked, later]; keep = "1h";}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(source, "order"), ";", "\n"))
	app := Issue(t, d.Dir, "use")
	app.CurlCallWithin("100ms", "key", 0)
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(source, "other"), ";", "\n"))
	first, _ := app.CurlCall("key", 0)
	Eventually(t, "the answer", func() bool { return d.Traffic().Components["news"].Unacknowledged == 1 })
	if again, _ := app.CurlCall("key", 0); again != first {
		t.Errorf("a repeat gave %d, and the next %d", first, again)
	}
}

func TestARepeatedCallGetsItsFailureOnceAnEarlierProgramsCopyHasGone(t *testing.T) {
	testkit.Long(t)
	NeedCurl(t)
	t.Parallel()
	const source = `input "order" { type = { call = string, seats = int } }; input "other" { type = { call = string, seats = int } }
delay "later" {; from = %s; for = "1s";}
filter "some" {; from = later; when = value.seats > 0;}
filter "checked" {; from = order; when = 1 %% value.seats < 0;}
output "news" {; from = [checked, some]; keep = "1h";}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(source, "order"), ";", "\n"))
	app := Issue(t, d.Dir, "use")
	app.CurlCallWithin("100ms", "key", 0)
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(source, "other"), ";", "\n"))
	if status, _ := app.CurlCall("key", 0); status != 422 || d.Traffic().Components["later"].Out != 1 {
		t.Errorf("the repeat gave %d, with the delay at %+v", status, d.Traffic().Components["later"])
	}
}

func TestARepeatedCallGetsItsFailureWhileAnotherIsHeldOnTheWay(t *testing.T) {
	NeedCurl(t)
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(`input "order" { type = { call = string, seats = int } }
route "r" {; from = order; ports = { few = value.seats < 5 };}
delay "later" {; from = r.other; for = "1h";}
filter "checked" {; from = r.few; when = 1 % value.seats < 0;}
output "news" {; from = [checked, later]; keep = "1h";}`, ";", "\n"))
	app := Issue(t, d.Dir, "use")
	app.CurlCallWithin("100ms", "held", 9)
	for try := range 2 {
		if status, _ := app.CurlCallWithin("5s", "key", 0); status != 422 {
			t.Errorf("try %d gave %d", try+1, status)
		}
	}
}
