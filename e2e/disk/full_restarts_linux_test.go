package disk

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const memberRestarts = "the member stopped and will restart"

// journal/bugs/full-holder-keeps-restarting.md
func TestAFullDiskDeclinesACopyWithoutARestart(t *testing.T) {
	testkit.Long(t)
	small, _ := WithTenant(t, 200)
	large := WithBacklog(t, 1)
	body := Fetch[bodyline.Membership](t, "join", large.Invite(), "--name", "small", "--dir", small.Dir).Body
	third := NewDevice(t, "third").Join(large, "storage") // A standby with a full disk would be let go.
	large.Await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	small.Kill()
	for range 2 { // so that a copy is smaller than the log
		large.Hoard(5).Do("recv", "out", "--count", "150")
	}
	KillTogether(large, third)
	small.Run().LeaveFree(3 << 20)
	Eventually(t, "the news of a full disk", func() bool { return strings.Contains(small.Do("status", "--body", body), "full") })
	small.Signal(syscall.SIGSTOP) // A holder that the majority needs would be sent the log, and no copy.
	third.Run()
	large.Run().Await("a majority", HasMajority)
	small.Signal(syscall.SIGCONT)
	small.Do("backup", filepath.Join(t.TempDir(), "backup"), "--body", body) // The command turns to another holder once the copy is declined.
	if strings.Contains(small.Host.Stderr.String(), memberRestarts) {
		t.Error(memberRestarts)
	}
}
