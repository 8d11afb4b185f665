package api

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/repeated-call-changes-outcome.md.
func TestARepeatedCallHasOneOutcomeThoughADeployLeadsItsCopyToTheOutput(t *testing.T) {
	testkit.Long(t)
	NeedCurl(t)
	t.Parallel()
	const source = `input "order" { type = { call = string, seats = int } }
map "side" {; from = order; to = value; needs = [%s];}
filter "checked" {; from = order; when = 1 %% value.seats < 0;}
output "news" {; from = [%s]; keep = "1h";}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(source, `"display"`, "checked"), ";", "\n"))
	app := Issue(t, d.Dir, "use")
	first, _ := app.CurlCallWithin("10s", "key", 0)
	d.Do("deploy", Write(t, "next.hcl", strings.ReplaceAll(fmt.Sprintf(source, "", "checked, side"), ";", "\n")), "--discard", "news")
	Eventually(t, "the answer", func() bool { return d.Traffic().Components["news"].Unacknowledged == 1 })
	if again, _ := app.CurlCall("key", 0); first != 422 || again != first {
		t.Errorf("the call gave %d, and its repeat %d", first, again)
	}
}

func TestACallThatWasAnsweredDoesNotFailOnceItsAnswerHasGone(t *testing.T) {
	NeedCurl(t)
	t.Parallel()
	const source = `input "order" { type = { call = string, seats = int } }
filter "checked" {; from = order; when = 1 %% value.seats < 0;}
output "news" {; from = [%s]; keep = 1;}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(source, "checked, order"), ";", "\n"))
	app := Issue(t, d.Dir, "use")
	first, _ := app.CurlCall("key", 0)
	app.CurlCall("next", 1)
	Eventually(t, "the first answer to go", func() bool { return d.Traffic().Components["news"].Unacknowledged == 1 })
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(source, "checked"), ";", "\n"))
	if again, _ := app.CurlCallWithin("5s", "key", 0); first != 200 || again != 504 {
		t.Errorf("the call gave %d, and its repeat %d", first, again)
	}
}

func TestARepeatedCallDoesNotGetASecondAnswerOnceItsFirstHasGone(t *testing.T) {
	testkit.Long(t)
	NeedCurl(t)
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(`input "order" { type = { call = string, seats = int } }
delay "later" {; from = order; for = "1s";}
map "other" {; from = later; to = { call = value.call, seats = 0 };}
output "news" {; from = [order, other]; keep = 1;}`, ";", "\n"))
	app := Issue(t, d.Dir, "use")
	status, first := app.CurlCall("key", 2)
	Eventually(t, "the first answer to go", func() bool {
		news := d.Traffic().Components["news"]
		return news.In == 2 && news.Unacknowledged == 1
	})
	if again, second := app.CurlCallWithin("5s", "key", 2); status != 200 || again != 504 && second != first {
		t.Errorf("the call gave %d with %+v, and its repeat %d with %+v", status, first, again, second)
	}
}

func TestARepeatedCallGetsItsAnswerInAWiderType(t *testing.T) {
	NeedCurl(t)
	t.Parallel()
	const source = "input \"order\" { type = { call = string, seats = int%s } }\noutput \"news\" {\nfrom = order\nkeep = \"1h\"\n}"
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(fmt.Sprintf(source, ""))
	app := Issue(t, d.Dir, "use")
	app.CurlCall("key", 2)
	app.CurlCall("key", 2) // A repeat stores its outcome.
	d.Deploy(fmt.Sprintf(source, ", note = optional(string)"))
	if status, got := app.CurlCallWithin("5s", "key", 2); status != 200 || got.Seats != 2 {
		t.Errorf("the repeat gave %d with %+v", status, got)
	}
}

// failAfterATimeout has a call fail once its first try has gone, with these fields beside its order. A monitor then reads that failure.
func failAfterATimeout(t *testing.T, fields string) {
	testkit.Long(t)
	NeedCurl(t)
	d := NewDevice(t, "pi").Found("storage")
	const source = `input "order" { type = { call = string, seats = int } }
map "wrapped" {; from = order; to = { %s }; needs = [%s];}
map "priced" {; from = wrapped; to = { call = value.order.call, seats = 1 %% value.order.seats };}
output "news" {; from = priced; keep = "1h";}`
	d.Deploy(strings.ReplaceAll(fmt.Sprintf(source, fields, `"display"`), ";", "\n"))
	app := Issue(t, d.Dir, "use")
	first, _ := app.CurlCallWithin("100ms", "key", 0)
	d.Do("offer", "--add", "display")
	d.Do("recv", "errors", "--count", "1")
	if again, _ := app.CurlCallWithin("10s", "key", 0); first != 504 || again != 422 {
		t.Errorf("the call gave %d, and its repeat %d", first, again)
	}
}

// See journal/bugs/read-failure-leaves-call-unknown.md.
func TestARepeatedCallLearnsOfAFailureThatHasBeenRead(t *testing.T) {
	t.Parallel()
	failAfterATimeout(t, "order = value, call = value.call")
}

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureWhoseIDLiesInAnInnerRecord(t *testing.T) {
	t.Parallel()
	failAfterATimeout(t, "order = value")
}

// The quoted id comes first in the failed value's text, and neither is in the value's own field.
func TestACallLearnsOnlyOfItsOwnFailureBesideAQuotedID(t *testing.T) {
	testkit.Long(t)
	NeedCurl(t)
	t.Parallel()
	const source = `input "order" { type = { call = string, seats = int } }
input "cancel" { type = { call = string, seats = int, replaces = string } }
variable "price" { start = 1 }
map "ordered" {; from = order; to = { about = { call = "" }, order = value };}
map "cancelled" {; from = cancel; to = { about = { call = value.replaces }, order = { call = value.call, seats = value.seats } };}
map "priced" {; from = [ordered, cancelled]; to = { call = value.order.call, seats = price % value.order.seats };}
output "news" {; from = priced; keep = 1;}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(source, ";", "\n"))
	app := Issue(t, d.Dir, "use")
	first, _ := app.CurlCall("key", 2)
	id := regexp.MustCompile(`[0-9a-f]{32}`).FindString(d.Do("recv", "news", "--count", "1"))
	d.Send("cancel", fmt.Sprintf(`{"call":"other","seats":0,"replaces":%q}`, id))
	failed, _ := app.CurlCallWithin("10s", "empty", 0)
	app.CurlCall("next", 2)
	Eventually(t, "the first answer to go", func() bool { return d.Traffic().Components["news"].Unacknowledged == 1 })
	if again, _ := app.CurlCallWithin("3s", "key", 2); first != 200 || failed != 422 || again != 504 {
		t.Errorf("the call gave %d and its repeat %d, and the one that failed %d", first, again, failed)
	}
}

// An order of no seats cancels the call that it names, and fails. See journal/bugs/call-told-of-anothers-failure.md.
func TestACallIsNotToldOfTheFailureOfAValueThatQuotesIt(t *testing.T) {
	testkit.Long(t)
	NeedCurl(t)
	t.Parallel()
	const source = `input "order" { type = { call = string, seats = int } }
map "sorted" {; from = order; to = { call = value.seats == 0 ? "other" : value.call, seats = value.seats, about = { call = value.call } };}
map "priced" {; from = sorted; to = { call = value.call, seats = 1 % value.seats };}
output "news" {; from = priced; keep = 1;}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(source, ";", "\n"))
	app := Issue(t, d.Dir, "use")
	first, _ := app.CurlCall("key", 2)
	id := regexp.MustCompile(`[0-9a-f]{32}`).FindString(d.Do("recv", "news", "--count", "1"))
	d.Send("order", fmt.Sprintf(`{"call":%q,"seats":0}`, id))
	app.CurlCall("next", 2)
	Eventually(t, "the first answer to go", func() bool { return d.Traffic().Components["news"].Unacknowledged == 1 })
	if again, _ := app.CurlCallWithin("3s", "key", 2); first != 200 || again != 504 {
		t.Errorf("the call gave %d, and its repeat %d", first, again)
	}
}

// See journal/bugs/read-failure-leaves-call-unknown.md.
func TestARepeatedCallLearnsOfALargeFailureThatHasBeenRead(t *testing.T) {
	t.Parallel()
	failAfterATimeout(t, "order = value, call = value.call, rest = range(0, 90000)")
}

// Its value is too large to be saved as JSON.
func TestARepeatedCallLearnsOfAPackedFailureThatHasBeenRead(t *testing.T) {
	t.Parallel()
	failAfterATimeout(t, "order = value, rest = range(0, 500000)")
}

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureWhoseIDAFunctionHasMoved(t *testing.T) {
	t.Parallel()
	failAfterATimeout(t, "order = { call = lower(value.call), seats = value.seats }")
}

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureWhoseIDAnIndexHasMoved(t *testing.T) {
	t.Parallel()
	failAfterATimeout(t, `order = { call = value["call"], seats = value.seats }`)
}

// See journal/bugs/call-told-of-anothers-failure.md.
func TestACallLearnsOfAFailureBehindAJoinWithASourceWithoutCalls(t *testing.T) {
	t.Parallel()
	testkit.Long(t)
	NeedCurl(t)
	const source = `input "order" { type = { call = string, seats = int } }
input "walk_in" { type = int }
map "wrapped" {; from = order; to = { order = value };}
map "other" {; from = walk_in; to = { order = { call = "", seats = value } };}
map "priced" {; from = [wrapped, other]; to = { call = value.order.call, seats = 1 % value.order.seats };}
output "news" {; from = priced; keep = 1;}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(strings.ReplaceAll(source, ";", "\n"))
	if status, _ := Issue(t, d.Dir, "use").CurlCallWithin("3s", "key", 0); status != 422 {
		t.Errorf("the call gave %d", status)
	}
}
