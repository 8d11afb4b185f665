package access

import (
	"errors"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestADeniedCommandStopsThoughAnotherBodyIsNamedAfterItsBody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	shared := NewDevice(t, "shared").Found("storage,sensor,exec")
	first := shared.Await("a settled Body", Settled).Body
	guest, second := GuestOn(t, shared, "display")
	shared.Do("allow", "unconfined", "--body", first)
	Succeed(t, "allow", "command", "--dir", shared.Dir, "--body", first, "--", "sh")
	shared.Do("deploy", Write(t, "program.hcl", `
		sensor "pid" { command = ["sh", "-c", "while echo $$; do sleep 0.1; done"] }
		output "out" { from = pid }`), "--body", first)
	pid, err := strconv.Atoi(strings.Trim(shared.Do("recv", "out", "--count", "1", "--body", first), "\"\n"))
	Must(t, err)

	guest.Do("label", "name="+first)
	Eventually(t, "the shared host knows the name", func() bool {
		return strings.Contains(Attempt(t, "", "label", "--dir", shared.Dir, "--body", second).Stdout, first)
	})
	Must(t, syscall.Kill(pid, 0))
	Succeed(t, "deny", "command", "--dir", shared.Dir, "--body", first[:12], "--", "sh")
	Eventually(t, "the command has ended", func() bool { return errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) })
	Eventually(t, "the sensor is refused", func() bool {
		return strings.Contains(Fetch[bodyline.Status](t, "status", "--dir", shared.Dir, "--body", first).Refused["pid"], "does not let the Body run")
	})
}
