package api

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestARepeatedCallGetsItsAnswerThoughItAlsoFailed(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	NeedCurl(t)
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(`
input "order" { type = { call = string, seats = int } }
delay "later" {
  from = order
  for  = "1s"
}
filter "checked" {
  from = later
  when = 1 % value.seats < 0
}
output "news" {
  from = [order, checked]
  keep = "1h"
}`)
	// The answer lies behind many others, and the failure behind none.
	earlier := make([]string, 3000)
	for i := range earlier {
		earlier[i] = fmt.Sprintf(`{"call":"%0200d","seats":1}`, i)
	}
	d.Send("order", earlier...)
	app := Issue(t, d.Dir, "use")
	expect := func(want int) {
		t.Helper()
		if status, got := app.CurlCall("key", 0); status != want {
			t.Fatalf("got %d, %+v, and not %d", status, got, want)
		}
	}
	app.CurlCall("key", 0)
	Eventually(t, "the value has failed", func() bool {
		return Fetch[bodyline.Traffic](t, "traffic", "--dir", d.Dir).Components["checked"].Failed == 1
	})
	for range 10 {
		expect(200)
	}
	Succeed(t, "recv", "news", "--count", fmt.Sprint(len(earlier)+1), "--dir", d.Dir)
	if status, _ := app.CurlCallWithin("1s", "key", 0); status != 504 {
		t.Errorf("without its answer, the repeat of an answered call gave %d", status)
	}
}

// See journal/bugs/repeated-call-changes-outcome.md.
func TestACallThatFailsAndIsThenAnsweredHasOneOutcome(t *testing.T) {
	testkit.Long(t)
	NeedCurl(t)
	t.Parallel()
	const source = `input "order" { type = { call = string, seats = int } }
map "later" {
  from = order
  to   = value
  %s
}
filter "checked" {
  from = order
  when = 1 %% value.seats < 0
}
output "news" {
  from = [checked, later]
  keep = "1h"
}`
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(fmt.Sprintf(source, `needs = ["display"]`))
	app := Issue(t, d.Dir, "use")
	first, _ := app.CurlCallWithin("1s", "key", 0)
	d.Deploy(fmt.Sprintf(source, ""))
	Eventually(t, "the answer", func() bool { return d.Traffic().Components["news"].Unacknowledged == 1 })
	if again, _ := app.CurlCall("key", 0); first != 504 || again != 200 {
		t.Errorf("the call gave %d, and its repeat %d", first, again)
	}
}

// See journal/bugs/call-misses-a-twins-failure.md.
func TestACallGetsItsFailureInAJoinThatHasATwin(t *testing.T) {
	t.Parallel()
	NeedCurl(t)
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(`input "order" { type = { call = string, seats = int } }
input "walk_in" { type = { call = string, seats = int } }
map "share" {
  from = [order, walk_in]
  to   = { call = value.call, each = 1 % value.seats }
}
output "tickets" {
  from = share
  keep = "1h"
}
variable "logging" { start = true }
gate "log" {
  from = share
  by   = logging
  emit = value.each
}
output "logged" { from = log }`)
	app := Issue(t, d.Dir, "use")
	for try := range 2 {
		if status, _ := app.CurlCall("key", 0); status != 422 {
			t.Fatalf("try %d gave %d", try+1, status)
		}
	}
}

// pricing is a program whose map fails on no seats. It takes the names of its input and its map, and a further line for each.
func pricing(input, name, inputLine, mapLine string) string {
	return fmt.Sprintf(`input %[1]q {
  type = { call = string, seats = int }
  %[3]s
}
map %[2]q {
  from = %[1]s
  to   = { call = value.call, each = 1 %% value.seats }
  %[4]s
}
output "tickets" {
  from = %[2]s
  keep = "1h"
}`, input, name, inputLine, mapLine)
}

// failAcross has a call with the key "a" wait at the map "first" until the next program is deployed, in which it must fail.
func failAcross(t *testing.T, next string) (d *Device, repeat func() int) {
	NeedCurl(t)
	d = NewDevice(t, "pi").Found("storage")
	d.Deploy(pricing("order", "first", "", `needs = ["display"]`))
	app, statuses := Issue(t, d.Dir, "use"), make(chan int, 1)
	repeat = func() int {
		status, _ := app.CurlCall("a", 0)
		return status
	}
	go func() { statuses <- repeat() }()
	Eventually(t, "the call's value", func() bool { return d.Traffic().Components["first"].Waiting == 1 })
	d.Deploy(next)
	if status := <-statuses; status != 422 {
		t.Errorf("the call that waited gave %d", status)
	}
	return d, repeat
}

func TestACallGetsItsFailureAcrossARename(t *testing.T) {
	t.Parallel()
	d, repeat := failAcross(t, pricing("order", "second", "", `renamed_from = "first"`))
	d.Deploy(pricing("order", "third", "", `renamed_from = "second"`))
	if status := repeat(); status != 422 {
		t.Errorf("its repeat gave %d", status)
	}
}

func TestACallGetsItsFailureThoughItsInputWasRenamedToo(t *testing.T) {
	t.Parallel()
	failAcross(t, pricing("booking", "second", `renamed_from = "order"`, `renamed_from = "first"`))
}

func TestARepeatedCallGetsAnUnseenFailureAfterSeveralRenames(t *testing.T) {
	t.Parallel()
	callThroughRenames(t, 3, "30s", false)
}

func TestARepeatedCallGetsItsFailureUnderANameThatNoKeptProgramHas(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	callThroughRenames(t, 21, "5s", true)
}

// See journal/bugs/call-misses-renamed-failure.md.
func TestARepeatedCallGetsAnUnseenFailureUnderANameThatNoKeptProgramHas(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	callThroughRenames(t, 21, "30s", false)
}

// See journal/bugs/call-misses-renamed-failure.md.
func TestARepeatedCallGetsAnUnseenFailureOfABlockThatWasReplacedLongAgo(t *testing.T) {
	NeedCurl(t)
	if t.Parallel(); known.Bug(t, "the call gave 504") {
		return
	}
	d := NewDevice(t, "pi").Found("storage")
	app := Issue(t, d.Dir, "use")
	d.Deploy(pricing("order", "first", "", `needs = ["display"]`))
	if status, _ := app.CurlCallWithin("1ms", "a", 0); status != 504 {
		t.Fatalf("the first try had the status %d", status)
	}
	d.Deploy(pricing("order", "first", "", ""))
	Eventually(t, "the failure", func() bool { return d.Traffic().Components["first"].Failed == 1 })
	for n := range 21 {
		d.Deploy(pricing("order", fmt.Sprint("priced", n), "", ""))
	}
	if status, _ := app.CurlCallWithin("5s", "a", 0); status != 422 {
		t.Errorf("the call gave %d", status)
	}
}

// callThroughRenames has a call fail after its first try has given up. With always, it is repeated under each name, and otherwise under the last.
func callThroughRenames(t *testing.T, renames int, timeout string, always bool) {
	NeedCurl(t)
	d := NewDevice(t, "pi").Found("storage")
	app := Issue(t, d.Dir, "use")
	d.Deploy(pricing("order", "priced0", "", `needs = ["display"]`))
	if status, _ := app.CurlCallWithin("1ms", "a", 0); status != 504 {
		t.Fatalf("the first try gave %d", status)
	}
	former := ""
	for n := range renames + 1 {
		d.Deploy(pricing("order", fmt.Sprint("priced", n), "", former))
		Eventually(t, "the failure", func() bool { return d.Traffic().Components[fmt.Sprint("priced", n)].Waiting == 0 })
		if former = fmt.Sprintf(`renamed_from = "priced%d"`, n); !always && n < renames {
			continue
		}
		if status, _ := app.CurlCallWithin(timeout, "a", 0); status != 422 {
			t.Fatalf("after %d renames the call gave %d", n, status)
		}
	}
}
