package main

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

func TestARepeatedCallGetsItsAnswerThoughItAlsoFailed(t *testing.T) {
	t.Parallel()
	needCurl(t)
	d := newDevice(t, "pi").found("storage")
	d.deploy(`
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
	d.send("order", earlier...)
	app := issue(t, d.dir, "use")
	expect := func(want int) {
		t.Helper()
		if status, got := app.curlCall("key", 0); status != want {
			t.Fatalf("got %d, %+v, and not %d", status, got, want)
		}
	}
	app.curlCall("key", 0)
	eventually(t, "the value has failed", func() bool {
		return fetch[bodyline.Traffic](t, "traffic", "--dir", d.dir).Components["checked"].Failed == 1
	})
	for range 10 {
		expect(200)
	}
	succeed(t, "recv", "news", "--count", fmt.Sprint(len(earlier)+1), "--dir", d.dir)
	expect(422)
}

// See journal/bugs/repeated-call-changes-outcome.md.
func TestACallThatFailsAndIsThenAnsweredHasOneOutcome(t *testing.T) {
	needCurl(t)
	if t.Parallel(); known.Bug(t, "the call gave 422, and its repeat 200") {
		return
	}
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
	d := newDevice(t, "pi").found("storage")
	d.deploy(fmt.Sprintf(source, `needs = ["display"]`))
	app := issue(t, d.dir, "use")
	first, _ := app.curlCall("key", 0)
	d.deploy(fmt.Sprintf(source, ""))
	eventually(t, "the answer", func() bool { return d.traffic().Components["news"].Unacknowledged == 1 })
	if again, _ := app.curlCall("key", 0); first != 504 && again != first {
		t.Errorf("the call gave %d, and its repeat %d", first, again)
	}
}

// See journal/bugs/call-misses-a-twins-failure.md.
func TestACallGetsItsFailureInAJoinThatHasATwin(t *testing.T) {
	t.Parallel()
	needCurl(t)
	d := newDevice(t, "pi").found("storage")
	d.deploy(`input "order" { type = { call = string, seats = int } }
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
	app := issue(t, d.dir, "use")
	for try := range 2 {
		if status, _ := app.curlCall("key", 0); status != 422 {
			t.Fatalf("try %d gave %d", try+1, status)
		}
	}
}

func TestACallGetsItsFailureThoughItsInputWasRenamedToo(t *testing.T) {
	t.Parallel()
	const source = `input %[1]q {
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
}`
	needCurl(t)
	d := newDevice(t, "pi").found("storage")
	d.deploy(fmt.Sprintf(source, "order", "first", "", `needs = ["display"]`))
	app, statuses := issue(t, d.dir, "use"), make(chan int, 1)
	go func() {
		status, _ := app.curlCall("a", 0)
		statuses <- status
	}()
	eventually(t, "the call's value", func() bool { return d.traffic().Components["first"].Waiting == 1 })
	d.deploy(fmt.Sprintf(source, "booking", "second", `renamed_from = "order"`, `renamed_from = "first"`))
	if status := <-statuses; status != 422 {
		t.Errorf("the call that waited gave %d", status)
	}
}

func TestARepeatedCallGetsItsFailureAfterSeveralRenames(t *testing.T) {
	t.Parallel()
	callThroughRenames(t, 3, "30s")
}

// See journal/bugs/call-misses-renamed-failure.md.
func TestARepeatedCallGetsItsFailureUnderANameThatNoKeptProgramHas(t *testing.T) {
	needCurl(t)
	if t.Parallel(); !known.Bug(t, "renames the call gave 504") {
		callThroughRenames(t, 21, "5s")
	}
}

func callThroughRenames(t *testing.T, renames int, timeout string) {
	const source = `input "order" { type = { call = string, seats = int } }
map "priced%[1]d" {
  from = order
  to   = { call = value.call, each = 1 %% value.seats }
  %[2]s
}
output "tickets" {
  from = priced%[1]d
  keep = "1h"
}`
	needCurl(t)
	d := newDevice(t, "pi").found("storage")
	app, former := issue(t, d.dir, "use"), ""
	for n := range renames + 1 {
		d.deploy(fmt.Sprintf(source, n, former))
		if status, _ := app.curlCallWithin(timeout, "a", 0); status != 422 {
			t.Fatalf("after %d renames the call gave %d", n, status)
		}
		former = fmt.Sprintf(`renamed_from = "priced%d"`, n)
	}
}
