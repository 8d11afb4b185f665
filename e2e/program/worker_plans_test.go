package program

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAWorkersCallOutlastsANewPlan(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	begun, finish := filepath.Join(t.TempDir(), "begun"), filepath.Join(t.TempDir(), "finish")
	d := NewDevice(t, "pi").Found("storage,exec")
	d.Deploy(pythonTickets(t, fmt.Sprintf(`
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
	d.Send("order", `{"call":"slow","seats":1}`)
	Eventually(t, "the call has begun", func() bool { return calls() == 1 })
	NewDevice(t, "phone").Join(d, "storage")
	d.AwaitUp("pi", "phone")
	Must(t, os.WriteFile(finish, nil, 0o600))
	buy(Issue(t, d.Dir, "use"), 1, 2)
	if calls() != 2 {
		t.Fatalf("2 values took %d calls", calls())
	}
	// Equal values that meet an equal state are still calls of their own.
	for range 3 {
		d.Send("order", `{"call":"equal","seats":-5}`)
	}
	Eventually(t, "each has had its call", func() bool { return calls() == 5 })
}
