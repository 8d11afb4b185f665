package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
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

type ticket struct {
	Seats, Ticket int
	Error         struct{ Code, Reason string }
}

// curlCall gives the status 0 if no answer came.
func (c caller) curlCall(key string, seats int) (status int, got ticket) {
	return c.curlCallWithin("30s", key, seats)
}

func (c caller) curlCallWithin(timeout, key string, seats int) (status int, got ticket) {
	out, _ := exec.CommandContext(c.t.Context(), "curl", "-sk", "--noproxy", "*", "--pinnedpubkey", c.host.Pin, "-w", "%{http_code}", "-H", "Authorization: Bearer "+c.token,
		"-H", "Idempotency-Key: "+key, "https://"+c.host.Addrs[0]+"/v1/call/order?timeout="+timeout, "--data-binary", fmt.Sprintf(`{"seats":%d}`, seats)).Output()
	if text, code, whole := strings.Cut(string(out), "\n"); whole && json.Unmarshal([]byte(text), &got) == nil {
		status, _ = strconv.Atoi(code)
	}
	return status, got
}

func needCurl(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("this needs curl")
	}
}

func TestACallGivesItsAnswerOrItsError(t *testing.T) {
	t.Parallel()
	needCurl(t)
	d := newDevice(t, "pi").found("storage")
	d.deploy(tickets)
	app, other := d.confined("app", "--input", "order", "--output", "tickets"), issue(t, d.dir, "use")
	for i, c := range []struct {
		by                    caller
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
		if status, got := c.by.curlCall(c.key, c.seats); status != c.status || got.Ticket != c.ticket || !strings.Contains(got.Error.Reason, c.saying) {
			t.Errorf("call %d gave %d, %+v", i, status, got)
		}
	}
	app.expect("POST /v1/call/order", `{"seats":1}`, 200, `"ticket":4`)
	app.expect("POST /v1/call/order", "\ufeff {\r\n \"seats\": 1\r\n}\r\n", 200, `"ticket":5`)
	app.expect("POST /v1/call/order", `{"seats":-2}`, 422, "wanted: ")
	app.expect("POST /v1/call/order?timeout=100ms", `{"seats":-1}`, 504, `"unsure":true`)
	for content, saying := range map[string]string{
		`{"seats":"x"}`: "seats", `{"seats":1,"seats":9}`: "given twice", `{"seats":1,"call":"x"}`: "fills in", "null": "JSON object", "[]": "JSON", "": "seats", " { } ": "seats",
	} {
		app.expect("POST /v1/call/order", content, 400, saying)
	}
	app.expect("POST /v1/call/unkept", "{}", 403, "that it names")
	d.confined("sender", "--input", "order").expect("POST /v1/call/order", `{"seats":1}`, 403, "that it names")
	issue(t, d.dir, "watch").expect("POST /v1/call/order", `{"seats":1}`, 403, "role is watch")
	other.expect("POST /v1/call/plain", "{}", 400, "must be a record")
	other.expect("POST /v1/call/unkept", "{}", 400, "how long it keeps")
	other.expect("POST /v1/call/tickets", "{}", 400, "no input named")
}

func TestACallGivesACommandsOutputOrItsFailure(t *testing.T) {
	t.Parallel()
	d := newDevice(t, "pi").found("storage,exec")
	d.deploy(`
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
	user := issue(t, d.dir, "use")
	user.expect("POST /v1/call/read", `{"text":"12"}`, 200, `"number":12`)
	user.expect("POST /v1/call/read?timeout=20s", `{"text":"bad"}`, 422, "exit status 1")
	user.expect("POST /v1/call/read?timeout=20s", `{"text":"twelve"}`, 422, "reader: ")
}

func TestCallsCountOnceWhileTheirHostIsKilled(t *testing.T) {
	t.Parallel()
	sellThroughAKill(t, tickets, "sold")
}

// sellThroughAKill kills the host that both takes the calls and runs the component that counts them.
func sellThroughAKill(t *testing.T, program, counter string) {
	needCurl(t)
	a := newDevice(t, "a").found("storage,exec")
	b, c := newDevice(t, "b").join(a, "storage,exec"), newDevice(t, "c").join(a, "storage,exec")
	a.heldBy("a", "b", "c")
	a.deploy(program)
	switch a.await("it is placed", func(s bodyline.Status) bool { return s.Placement[counter] != "" }).Placement[counter] {
	case "b":
		a, b = b, a
	case "c":
		a, c = c, a
	}
	first := a.confined("app", "--input", "order", "--output", "tickets")
	members := []caller{first, first, first}
	members[1].host, members[2].host = b.confined("b").host, c.confined("c").host

	const callers, each = 8, 12
	var answered atomic.Int32
	var calling sync.WaitGroup
	var sold [callers * each]int
	deadline := time.Now().Add(patience)
	for n := range callers {
		calling.Go(func() {
			at := 0
			call := func(seats int) ticket {
				for ; time.Now().Before(deadline); at++ {
					if status, got := members[at%3].curlCall(fmt.Sprint("key", seats), seats); status != 0 && status < 500 {
						return got
					}
				}
				return ticket{}
			}
			for i := n * each; i < (n+1)*each; i++ {
				got := call(i + 1)
				if sold[i] = got.Ticket; got.Seats != i+1 {
					t.Errorf("the call for %d seats gave %+v", i+1, got)
				}
				answered.Add(1)
			}
			at++
			if again := call(n*each + 1); again.Ticket != sold[n*each] {
				t.Errorf("a call gave the ticket %d, and its repeat %+v", sold[n*each], again)
			}
		})
	}
	for answered.Load() < callers*each/3 {
		time.Sleep(time.Millisecond)
	}
	a.kill()
	calling.Wait()
	seen := map[int]bool{}
	for _, number := range sold {
		if number < 1 || number > len(sold) || seen[number] {
			t.Fatalf("each ticket should be sold once: %v", sold)
		}
		seen[number] = true
	}
}

func TestCallsAtOnceAndTheirRepeatsEachGetTheirOwnResult(t *testing.T) {
	t.Parallel()
	needCurl(t)
	d := newDevice(t, "pi").found("storage")
	d.deploy(tickets)
	app := issue(t, d.dir, "use")
	var first [24]ticket
	for round := range 3 {
		var calling sync.WaitGroup
		for i := range first {
			calling.Go(func() {
				seats, want := i, 200
				if i%4 == 0 {
					seats, want = 0, 422
				}
				status, got := app.curlCall(fmt.Sprint("key", i), seats)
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
	d.deploy(strings.Replace(tickets, `output "tickets" {`, "output \"stubs\" {\nrenamed_from = \"tickets\"", 1))
	d.confined("late", "--input", "order", "--output", "plains").expect("POST /v1/call/order", `{"seats":1}`, 403, "that it names")
	brief := d.confined("brief", "--input", "order", "--output", "stubs")
	brief.expect("POST /v1/call/order", `{"seats":1}`, 200, `"ticket":19`)
	succeed(t, "token", "revoke", "brief", "--dir", d.dir)
	brief.expect("POST /v1/call/order", `{"seats":1}`, 401, "denied")
	app.expect("POST /v1/call/order", `{"seats":1}`, 200, `"ticket":20`)
}

func TestACallGetsItsFailureAcrossARename(t *testing.T) {
	t.Parallel()
	const source = `input "order" { type = { call = string, seats = int } }
map "%[1]s" {
  from = order
  to   = { call = value.call, each = 1 %% value.seats }
  %[2]s
}
output "tickets" {
  from = %[1]s
  keep = "1h"
}`
	needCurl(t)
	d := newDevice(t, "pi").found("storage")
	d.deploy(fmt.Sprintf(source, "first", `needs = ["display"]`))
	app, statuses := issue(t, d.dir, "use"), make(chan int, 1)
	call := func() {
		status, _ := app.curlCall("a", 0)
		statuses <- status
	}
	go call()
	eventually(t, "the call's value", func() bool { return d.traffic().Components["first"].Waiting == 1 })
	d.deploy(fmt.Sprintf(source, "second", `renamed_from = "first"`))
	if status := <-statuses; status != 422 {
		t.Errorf("the call that waited gave %d", status)
	}
	d.deploy(fmt.Sprintf(source, "third", `renamed_from = "second"`))
	call()
	if status := <-statuses; status != 422 {
		t.Errorf("its repeat gave %d", status)
	}
}
