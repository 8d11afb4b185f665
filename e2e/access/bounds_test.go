package access

import (
	"fmt"
	"os"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// guestScript deploys a script in a later Body whose commands may use 64 MiB, and runs it once. Its argument is a folder of that Body's.
func guestScript(t *testing.T, script string) *Device {
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := GuestOn(t, shared, "exec")
	Succeed(t, "allow", "command", "--dir", shared.Dir, "--body", body, "--", "sh")
	shared.Do("allow", "memory", "128MiB", "--body", body)
	guest.Deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"try\" {\n from = in\n command = [\"sh\", \"-c\", %q, \"script\", %q]\n}\noutput \"out\" { from = try }\n",
		script, offerFolder(shared, body)))
	guest.Send("in", "1")
	return guest
}

func TestAGuestsCommandChangesThePermissionsAndTimesOfOnlyItsOwnFiles(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	diary := Write(t, "diary", "private")
	before, err := os.Stat(diary)
	Must(t, err)
	guest := guestScript(t, fmt.Sprintf(`chmod 777 %[1]q; touch -c -d 2001-01-01 %[1]q; cd "$1" && touch -d 2001-01-01 a "$HOME/a" && chmod 700 a "$HOME/a" && echo changed`, diary))
	Values(t, guest.Dir, "out", `"changed"`)
	after, err := os.Stat(diary)
	if Must(t, err); after.Mode() != before.Mode() || !after.ModTime().Equal(before.ModTime()) {
		t.Errorf("the operator's file now has the mode %v and the time %v", after.Mode(), after.ModTime())
	}
}

func TestAGuestsCommandIsStoppedAtItsShareOfMemory(t *testing.T) {
	testkit.Long(t)
	if ranElsewhere(t) {
		return
	}
	// Each process alone would fit.
	guest := guestScript(t, `for i in 1 2 3 4; do dd if=/dev/zero bs=30M count=1 | sleep 8 & done; wait; echo kept it >&2; exit 1`)
	if said := guest.Do("recv", "errors", "--count", "1"); !strings.Contains(said, "64 MiB") {
		t.Errorf("a command that took 120 MiB ended with %s", said)
	}
}
