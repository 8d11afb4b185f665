package program

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// pythonTickets is tickets with a worker, which misbehaves for some numbers of seats. Its first line is given.
func pythonTickets(t *testing.T, first, attributes string) string {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("this needs python3")
	}
	return fmt.Sprintf(`
input "order" { type = { call = string, seats = int } }
worker "seller" {
  from    = order
  command = ["python3", "-c", %q]
  state   = int
  type    = { call = string, seats = int, ticket = int, pid = int }
  %s
}
output "tickets" {
  from = seller
  keep = "1h"
}`, "import json, os, sys, time\n"+first+`
print("loading", end="...")
answers = open(3, "w", buffering=1)
print('{"ready": true}', file=answers)
for line in sys.stdin:
    r = json.loads(line)
    seats, sold = r["value"]["seats"], r.get("state", 0) + 1
    answer = {"id": r["id"], "state": sold, "emit": [dict(r["value"], ticket=sold, pid=os.getpid())]}
    print(json.dumps({"id": sold, "emit": []}), file=answers)
    if seats == -1: answer["error"] = "sold out"
    if seats == -2: raise ValueError("no such row")
    if seats == -3: time.sleep(1000)
    if seats == -4: answer["emit"].append("text")
    if seats == -5: answer["state"] = None
    if seats == -6: answer["emits"] = []
    if seats == -7: print("x" * 40_000_000, file=answers)
    if seats == -8: answer["state"] = "text"
    if seats == -9: answer["emit"][0]["pid"] = float("nan")
    print(r, line, "{50%}", end="\r")
    print(json.dumps(answer), file=answers)
`, attributes)
}

// buy returns the process that has sold the wanted ticket.
func buy(c Caller, seats, ticket int) (pid int) {
	c.T.Helper()
	var sold struct{ Ticket, Pid int }
	Must(c.T, json.Unmarshal([]byte(c.Expect("POST /v1/call/order", fmt.Sprintf(`{"seats":%d}`, seats), 200, "")), &sold))
	if sold.Ticket != ticket {
		c.T.Fatalf("got ticket %d, not %d", sold.Ticket, ticket)
	}
	return sold.Pid
}

func awaitExit(t *testing.T, pid int) {
	t.Helper()
	Eventually(t, "the worker has ended", func() bool { return syscall.Kill(pid, 0) != nil })
}

func TestAWorkerStaysWarmAndItsFailuresChangeNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage,exec")
	d.Deploy(pythonTickets(t, "", `timeout = "5s"`))
	user := Issue(t, d.Dir, "use")
	first := buy(user, 1, 1)
	for seats, saying := range map[int]string{-1: "sold out", -4: "emit: ", -6: "an answer is JSON", -9: "NaN", -8: "state: "} {
		user.Expect("POST /v1/call/order", fmt.Sprintf(`{"seats":%d}`, seats), 422, saying)
	}
	NewDevice(t, "phone").Join(d, "storage")
	if d.AwaitUp("pi", "phone"); buy(user, 1, 2) != first {
		t.Error("an error or a new plan has restarted the worker")
	}
	for seats, saying := range map[int]string{-2: "ValueError: no such row", -3: "within 5s", -7: "a line of over"} {
		user.Expect("POST /v1/call/order", fmt.Sprintf(`{"seats":%d}`, seats), 422, saying)
	}
	Must(t, syscall.Kill(buy(user, 1, 3), syscall.SIGKILL))
	buy(user, -5, 4)
	last := buy(user, 1, 1)
	d.Deploy(pythonTickets(t, "edited = True", ""))
	awaitExit(t, last)
	last = buy(user, 1, 2)
	d.Kill()
	awaitExit(t, last)
}

func TestValuesWaitForAWorkerThatCannotStart(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	model := filepath.Join(t.TempDir(), "model")
	d := NewDevice(t, "pi").Found("storage,exec")
	d.Deploy(pythonTickets(t, fmt.Sprintf("open(%q)", model), ""))
	d.Send("order", `{"call":"early","seats":1}`)
	d.AwaitRefusal("seller", "FileNotFoundError")
	Must(t, os.WriteFile(model, nil, 0o600))
	buy(Issue(t, d.Dir, "use"), 1, 2)
}

func TestAGuestsWorkerNeedsTheOperatorsLeave(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	guest, _ := GuestOn(t, NewDevice(t, "shared").Found("storage,exec"), "exec")
	guest.Deploy(pythonTickets(t, "", ""))
	guest.AwaitRefusal("seller", "allow")
}

func TestAWorkerCountsEachCallOnceWhileItsHostIsKilled(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	SellThroughAKill(t, pythonTickets(t, "", ""), "seller")
}
