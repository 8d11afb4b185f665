package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// guestScript deploys a script in a later Body that may use 64 MiB, and runs it once. Its argument is a folder of that Body's.
func guestScript(t *testing.T, script string) *device {
	shared := newDevice(t, "shared").found("storage")
	guest, body := guestOn(t, shared, "exec")
	succeed(t, "allow", "command", "--dir", shared.dir, "--body", body, "--", "sh")
	shared.do("allow", "memory", "64MiB", "--body", body)
	guest.deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"try\" {\n from = in\n command = [\"sh\", \"-c\", %q, \"script\", %q]\n}\noutput \"out\" { from = try }\n",
		script, shared.offerFolder(body)))
	guest.send("in", "1")
	return guest
}

func TestAGuestsCommandChangesThePermissionsAndTimesOfOnlyItsOwnFiles(t *testing.T) {
	if ranElsewhere(t) {
		return
	}
	diary := write(t, "diary", "private")
	before, err := os.Stat(diary)
	must(t, err)
	guest := guestScript(t, fmt.Sprintf(`chmod 777 %[1]q; touch -c -d 2001-01-01 %[1]q; cd "$1" && touch -d 2001-01-01 a "$HOME/a" && chmod 700 a "$HOME/a" && echo changed`, diary))
	values(t, guest.dir, "out", `"changed"`)
	after, err := os.Stat(diary)
	if must(t, err); after.Mode() != before.Mode() || !after.ModTime().Equal(before.ModTime()) {
		t.Errorf("the operator's file now has the mode %v and the time %v", after.Mode(), after.ModTime())
	}
}

func TestAGuestsCommandIsStoppedAtItsShareOfMemory(t *testing.T) {
	if ranElsewhere(t) {
		return
	}
	// Each process alone would fit.
	guest := guestScript(t, `for i in 1 2 3 4; do dd if=/dev/zero bs=30M count=1 | sleep 8 & done; wait; echo kept it >&2; exit 1`)
	if said := guest.do("recv", "errors", "--count", "1"); !strings.Contains(said, "64 MiB") {
		t.Errorf("a command that took 120 MiB ended with %s", said)
	}
}
