package main

import (
	"fmt"
	"os"
	"testing"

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
	shared := newDevice(t, "shared").found("storage")
	guest, body := guestOn(t, shared, "exec")
	succeed(t, "allow", "command", "--dir", shared.dir, "--body", body, "--", "sh")
	shared.do("allow", "memory", "96MiB", "--body", body)
	held := shared.offerFolder(body) + "/held"
	const script = `dd if=/dev/zero bs=75M count=1 | { head -c 1 >"$0"; while [ -e "$0" ]; do sleep 0.05; done; }; echo kept`
	guest.deploy(fmt.Sprintf(`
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
	guest.send("hold", "1")
	eventually(t, "the command has its memory", func() bool {
		file, err := os.Stat(held)
		return err == nil && file.Size() > 0
	})
	guest.send("build", "1000000")
	start(t, "recv", "built", "--dir", guest.dir).line()
	must(t, os.Remove(held))
	if start(t, "recv", "kept", "--dir", guest.dir).line() != "" {
		t.Error("a command of 75 MiB and a list of 22 ran at once in a share of 96")
	}
}
