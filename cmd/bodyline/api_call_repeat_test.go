package main

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline"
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

func TestARepeatedCallGetsItsFailureAfterSeveralRenames(t *testing.T) {
	t.Parallel()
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
	for n := range 4 {
		d.deploy(fmt.Sprintf(source, n, former))
		if status, _ := app.curlCall("a", 0); status != 422 {
			t.Fatalf("after %d renames the call gave %d", n, status)
		}
		former = fmt.Sprintf(`renamed_from = "priced%d"`, n)
	}
}
