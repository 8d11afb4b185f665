package access

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/process/spawn"
)

// See journal/bugs/guest-command-is-unbounded.md.
func TestAGuestsFilesCountTowardItsAllowanceOfDisk(t *testing.T) {
	if !spawn.CanConfine() {
		t.Skip("this system cannot confine commands")
	}
	if known.Bug(t, "past its allowance") || ranElsewhere(t) {
		return
	}
	shared := NewDevice(t, "shared").Found("storage")
	guest, body := guestThatRuns(shared, "exec", "sh")
	shared.Do("allow", "disk", "8MiB", "--body", body)
	file := filepath.Join(offerFolder(shared, body), "hoard")
	guest.Deploy(fmt.Sprintf("input \"in\" { type = int }\nexec \"fill\" {\n from = in\n command = [\"sh\", \"-c\", %q, \"script\", %q]\n}\noutput \"out\" { from = fill }\n",
		`dd if=/dev/zero of="$1" bs=1M count=16; echo ended`, file))
	guest.Send("in", "1")
	Values(t, guest.Dir, "out", `"ended"`)
	written, err := os.Stat(file)
	if Must(t, err); written.Size() > 8<<20 {
		t.Errorf("the guest wrote %d MiB, past its allowance of 8", written.Size()>>20)
	}
}
