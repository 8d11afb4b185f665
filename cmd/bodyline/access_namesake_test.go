package main

import (
	"errors"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestADeniedCommandStopsThoughAnotherBodyIsNamedAfterItsBody(t *testing.T) {
	t.Parallel()
	shared := newDevice(t, "shared").found("storage,sensor,exec")
	first := shared.await("a settled Body", settled).Body
	guest, second := guestOn(t, shared, "display")
	shared.do("allow", "unconfined", "--body", first)
	succeed(t, "allow", "command", "--dir", shared.dir, "--body", first, "--", "sh")
	shared.do("deploy", write(t, "program.hcl", `
		sensor "pid" { command = ["sh", "-c", "while echo $$; do sleep 0.1; done"] }
		output "out" { from = pid }`), "--body", first)
	pid, err := strconv.Atoi(strings.Trim(shared.do("recv", "out", "--count", "1", "--body", first), "\"\n"))
	must(t, err)

	guest.do("label", "name="+first)
	eventually(t, "the shared host knows the name", func() bool {
		return strings.Contains(attempt(t, "", "label", "--dir", shared.dir, "--body", second).stdout, first)
	})
	must(t, syscall.Kill(pid, 0))
	succeed(t, "deny", "command", "--dir", shared.dir, "--body", first[:12], "--", "sh")
	eventually(t, "the command has ended", func() bool { return errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) })
	eventually(t, "the sensor is refused", func() bool {
		return strings.Contains(fetch[bodyline.Status](t, "status", "--dir", shared.dir, "--body", first).Refused["pid"], "does not let the Body run")
	})
}
