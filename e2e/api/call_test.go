package api

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const tickets = `
input "order" { type = { call = string, seats = int } }
variable "budget" { start = 1000 }
filter "wanted" {
  from = order
  when = 1 % (value.seats + 2) >= 0 && value.seats >= 0
}
map "priced" {
  from = wanted
  to   = { call = value.call, seats = value.seats, each = budget % value.seats }
}
fold "sold" {
  from  = priced
  start = 0
  next  = state + 1
  emit  = { call = value.call, seats = value.seats, ticket = state }
}
output "tickets" {
  from = sold
  keep = "1h"
}
map "aside" {
  from = order
  to   = 1 % (value.seats - 7)
}
output "asides" { from = aside }
input "plain" { type = int }
output "plains" { from = plain }
input "unkept" { type = { call = string } }
output "unkepts" { from = unkept }
`

func TestACallGivesItsAnswerOrItsError(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	NeedCurl(t)
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(tickets)
	app, other := d.Confined("app", "--input", "order", "--output", "tickets"), Issue(t, d.Dir, "use")
	for i, c := range []struct {
		by                    Caller
		key                   string
		seats, status, ticket int
		saying                string
	}{
		{app, "a", 2, 200, 1, ""},
		{app, "a", 2, 200, 1, ""},
		{app, "a", 3, 400, 0, "another value"},
		{other, "a", 2, 200, 2, ""},
		{app, "b", 0, 422, 0, "priced: "},
		{app, "b", 0, 422, 0, "priced: "},
		{app, "c", 7, 200, 3, ""}, // It fails only off the way to the answer.
		{app, "c", 7, 200, 3, ""},
	} {
		if status, got := c.by.CurlCall(c.key, c.seats); status != c.status || got.Ticket != c.ticket || !strings.Contains(got.Error.Reason, c.saying) {
			t.Errorf("call %d gave %d, %+v", i, status, got)
		}
	}
	app.Expect("POST /v1/call/order", `{"seats":1}`, 200, `"ticket":4`)
	app.Expect("POST /v1/call/order", "\ufeff {\r\n \"seats\": 1\r\n}\r\n", 200, `"ticket":5`)
	app.Expect("POST /v1/call/order", `{"seats":-2}`, 422, "wanted: ")
	app.Expect("POST /v1/call/order?timeout=100ms", `{"seats":-1}`, 504, `"unsure":true`)
	for content, saying := range map[string]string{
		`{"seats":"x"}`: "seats", `{"seats":1,"seats":9}`: "given twice", `{"seats":1,"call":"x"}`: "fills in", "null": "JSON object", "[]": "JSON", "": "seats", " { } ": "seats",
	} {
		app.Expect("POST /v1/call/order", content, 400, saying)
	}
	app.Expect("POST /v1/call/unkept", "{}", 403, "that it names")
	d.Confined("sender", "--input", "order").Expect("POST /v1/call/order", `{"seats":1}`, 403, "that it names")
	Issue(t, d.Dir, "watch").Expect("POST /v1/call/order", `{"seats":1}`, 403, "role is watch")
	other.Expect("POST /v1/call/plain", "{}", 400, "must be a record")
	other.Expect("POST /v1/call/unkept", "{}", 400, "how long it keeps")
	other.Expect("POST /v1/call/tickets", "{}", 400, "no input named")
}

func TestACallGivesACommandsOutputOrItsFailure(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage,exec")
	d.Deploy(`
input "read" { type = { call = string, text = string } }
exec "reader" {
  from    = read
  command = ["sh", "-c", "test $1 != bad && echo $1", "script"]
  args    = [value.text]
  payload = int
  emit    = { call = request.call, number = value }
}
output "numbers" {
  from = reader
  keep = 100
}`)
	user := Issue(t, d.Dir, "use")
	user.Expect("POST /v1/call/read", `{"text":"12"}`, 200, `"number":12`)
	user.Expect("POST /v1/call/read?timeout=20s", `{"text":"bad"}`, 422, "exit status 1")
	user.Expect("POST /v1/call/read?timeout=20s", `{"text":"twelve"}`, 422, "reader: ")
}

func TestCallsCountOnceWhileTheirHostIsKilled(t *testing.T) {
	t.Parallel()
	SellThroughAKill(t, tickets, "sold")
}

func TestCallsAtOnceAndTheirRepeatsEachGetTheirOwnResult(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	NeedCurl(t)
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(tickets)
	app := Issue(t, d.Dir, "use")
	var first [24]Ticket
	for round := range 3 {
		var calling sync.WaitGroup
		for i := range first {
			calling.Go(func() {
				seats, want := i, 200
				if i%4 == 0 {
					seats, want = 0, 422
				}
				status, got := app.CurlCall(fmt.Sprint("key", i), seats)
				if round == 0 {
					first[i] = got
				}
				if status != want || got.Seats != seats || got != first[i] {
					t.Errorf("call %d gave %d, %+v in round %d, and first %+v", i, status, got, round, first[i])
				}
			})
		}
		calling.Wait()
	}
	// What the calls shared serves neither the next program nor a revoked token.
	d.Deploy(strings.Replace(tickets, `output "tickets" {`, "output \"stubs\" {\nrenamed_from = \"tickets\"", 1))
	d.Confined("late", "--input", "order", "--output", "plains").Expect("POST /v1/call/order", `{"seats":1}`, 403, "that it names")
	brief := d.Confined("brief", "--input", "order", "--output", "stubs")
	brief.Expect("POST /v1/call/order", `{"seats":1}`, 200, `"ticket":19`)
	Succeed(t, "token", "revoke", "brief", "--dir", d.Dir)
	brief.Expect("POST /v1/call/order", `{"seats":1}`, 401, "denied")
	app.Expect("POST /v1/call/order", `{"seats":1}`, 200, `"ticket":20`)
}
