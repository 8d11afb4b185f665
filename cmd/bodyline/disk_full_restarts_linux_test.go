package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
)

const memberRestarts = "the member stopped and will restart"

// journal/bugs/full-holder-keeps-restarting.md
func TestAFullDiskDeclinesACopyWithoutARestart(t *testing.T) {
	small, _ := withTenant(t, 200)
	large := withBacklog(t, 1)
	body := fetch[bodyline.Membership](t, "join", large.invite(), "--name", "small", "--dir", small.dir).Body
	third := newDevice(t, "third").join(large, "storage") // A standby with a full disk would be let go.
	large.await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	small.kill()
	for range 2 { // so that a copy is smaller than the log
		large.hoard(5).do("recv", "out", "--count", "150")
	}
	killTogether(large, third)
	small.run().leaveFree(3 << 20)
	eventually(t, "the news of a full disk", func() bool { return strings.Contains(small.do("status", "--body", body), "full") })
	small.signal(syscall.SIGSTOP) // A holder that the majority needs would be sent the log, and no copy.
	third.run()
	large.run().await("a majority", hasMajority)
	small.signal(syscall.SIGCONT)
	small.do("backup", filepath.Join(t.TempDir(), "backup"), "--body", body) // The command turns to another holder once the copy is declined.
	if strings.Contains(small.host.stderr.String(), memberRestarts) {
		t.Error(memberRestarts)
	}
}
