package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestAWorkersCallOutlastsANewPlan(t *testing.T) {
	t.Parallel()
	begun, finish := filepath.Join(t.TempDir(), "begun"), filepath.Join(t.TempDir(), "finish")
	d := newDevice(t, "pi").found("storage,exec")
	d.deploy(pythonTickets(t, fmt.Sprintf(`
def held(lines):
    for line in lines:
        with open(%q, "a") as f: f.write("x")
        while not os.path.exists(%q): time.sleep(0.01)
        yield line
sys.stdin = held(sys.stdin)`, begun, finish), `timeout = "10m"`))
	calls := func() int {
		marks, _ := os.ReadFile(begun)
		return len(marks)
	}
	d.send("order", `{"call":"slow","seats":1}`)
	eventually(t, "the call has begun", func() bool { return calls() == 1 })
	newDevice(t, "phone").join(d, "storage")
	d.awaitUp("pi", "phone")
	must(t, os.WriteFile(finish, nil, 0o600))
	issue(t, d.dir, "use").buy(1, 2)
	if calls() != 2 {
		t.Fatalf("2 values took %d calls", calls())
	}
	// Equal values that meet an equal state are still calls of their own.
	for range 3 {
		d.send("order", `{"call":"equal","seats":-5}`)
	}
	eventually(t, "each has had its call", func() bool { return calls() == 5 })
}
