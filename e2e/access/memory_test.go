package access

import (
	"fmt"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/guest-command-is-unbounded.md.
func TestAGuestsCommandsAndCallsFitOneShareOfMemory(t *testing.T) {
	testkit.Long(t)
	if testkit.Raced {
		t.Skip("the race detector adds to the memory of the command's warden")
	}
	if ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := GuestOn(t, shared, "exec")
	Succeed(t, "allow", "command", "--dir", shared.Dir, "--body", body, "--", "sh")
	shared.Do("allow", "memory", "80MiB", "--body", body)
	const script = `dd if=/dev/zero bs=$(cat)M count=1 | { head -c 1 >/dev/null; sleep 2; }; echo kept`
	guest.Deploy(fmt.Sprintf(`
input "hold" { type = int }
input "build" { type = int }
exec "holder" {
  from    = hold
  timeout = "1m"
  command = ["sh", "-c", %q]
}
map "builder" {
  from  = build
  needs = ["exec"]
  to    = length(range(value)) + length(range(value + 1))
}
output "kept" { from = holder }
output "built" { from = builder }`, script))
	// Either would fit the whole share, but not both at once.
	guest.Send("build", "900000")
	guest.AwaitRefusal("builder", "more than the 40 MiB")
	guest.Send("hold", "60")
	guest.Send("hold", "20")
	Values(t, guest.Dir, "kept", `"kept"`)
	if traffic := guest.Traffic().Components["kept"]; traffic.In != 1 {
		t.Errorf("%d commands have kept their memory, and only the small one should", traffic.In)
	}
}
