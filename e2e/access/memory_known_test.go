package access

import (
	"fmt"
	"os"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/guest-command-is-unbounded.md.
func TestAGuestsCommandsAndCallsFitOneShareOfMemory(t *testing.T) {
	if testkit.Raced {
		t.Skip("the race detector adds to the memory of the command's warden")
	}
	if ranElsewhere(t) || known.Bug(t, "at once in a share of 96") {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := GuestOn(t, shared, "exec")
	Succeed(t, "allow", "command", "--dir", shared.Dir, "--body", body, "--", "sh")
	shared.Do("allow", "memory", "96MiB", "--body", body)
	held := offerFolder(shared, body) + "/held"
	const script = `dd if=/dev/zero bs=75M count=1 | { head -c 1 >"$0"; while [ -e "$0" ]; do sleep 0.05; done; }; echo kept`
	guest.Deploy(fmt.Sprintf(`
input "hold" { type = int }
input "build" { type = int }
exec "holder" {
  from    = hold
  timeout = "1m"
  command = ["sh", "-c", %q, %q]
}
map "builder" {
  from  = build
  needs = ["exec"]
  to    = length(range(value))
}
output "kept" { from = holder }
output "built" { from = builder }`, script, held))
	guest.Send("hold", "1")
	Eventually(t, "the command has its memory", func() bool {
		file, err := os.Stat(held)
		return err == nil && file.Size() > 0
	})
	guest.Send("build", "1000000")
	Start(t, "recv", "built", "--dir", guest.Dir).Line()
	Must(t, os.Remove(held))
	if Start(t, "recv", "kept", "--dir", guest.Dir).Line() != "" {
		t.Error("a command of 75 MiB and a list of 22 ran at once in a share of 96")
	}
}
