package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestRestartedProcessesWaitForNobody(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	KillTogether(a, b, c)
	a.Run()
	b.Run().Await("a majority", HasMajority)
	ReceiveSums(t, a.Dir, 1, 3)
}

func TestAWaitForAHolderWhoseStoreIsBrokenNamesItsEnd(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	KillTogether(a, b, c)
	lock := filepath.Join(c.Dir, "data", "lock")
	Must(t, os.Remove(lock))
	Must(t, os.Mkdir(lock, 0o700))
	for _, d := range []*Device{a, b, c} {
		d.Reboot()
	}
	s := a.Await("a wait", func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "a and b rebooted, so the Body waits for c") && s.Members[2].Disk != ""
	})
	if !strings.Contains(s.Advice, "bodyline vouch") {
		t.Errorf("the advice is: %s", s.Advice)
	}
	a.Do("vouch")
	a.Await("a majority", HasMajority)
	ReceiveSums(t, a.Dir, 1, 3)
}

func TestALoneHolderThatRebootsWaitsForItsStandby(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := LabDevice(t, "a", 0).OnBoard("").Found("storage")
	b := LabDevice(t, "b", 0).OnBoard("").Join(a, "storage")
	a.Await("a standby", func(s bodyline.Status) bool { return s.Settled && len(s.Standbys) == 1 })
	b.Kill()
	for _, end := range []func(){func() { a.Do("vouch") }, func() { b.Reboot() }} {
		a.Kill()
		s := a.Reboot().Await("a wait", func(s bodyline.Status) bool {
			return !s.Majority && strings.HasPrefix(s.Reason, "a rebooted, so the Body waits for b")
		})
		if !strings.Contains(s.Advice, "bodyline vouch") {
			t.Errorf("the advice is: %s", s.Advice)
		}
		end()
		a.Await("a majority", HasMajority)
	}
}

func TestARebootWaitsForAHolderThatMayKnowBetter(t *testing.T) {
	testkit.Long(t)
	const bothWait = "a and b rebooted, so the Body waits for c"
	a, b, c := HoldersWithSums(t)
	KillTogether(a, b, c)
	a.Reboot()
	b.Reboot()
	for range 2 { // restarting the process does not end the wait
		for _, d := range []*Device{a, b} {
			d.Await("a wait", func(s bodyline.Status) bool { return !s.Majority && strings.HasPrefix(s.Reason, bothWait) })
		}
		a.Kill()
		a.Run()
	}
	b.Await("a's return", func(s bodyline.Status) bool { return strings.HasPrefix(s.Reason, bothWait) })
	if said := Attempt(t, "", "status", "--dir", b.Dir).Stdout; !strings.Contains(said, "bodyline vouch") || strings.Contains(said, "moved") {
		t.Errorf("status gives no advice, or the wrong one:\n%s", said)
	}
	b.Do("vouch")
	a.Await("a majority", HasMajority)
	SendNumbers(t, a.Dir, 4, 6)

	// Under the lax rule a power cut needs nobody's word, now that the plan has c away.
	a.Do("set", "strict-roll-call", "false")
	b.Await("the setting", func(bodyline.Status) bool { return strings.Contains(b.Do("set", "--json"), `"strict_roll_call":false`) })
	b.Await("that plan", Settled)
	KillTogether(a, b)
	a.Reboot()
	b.Reboot().Await("a majority", HasMajority)
	SendNumbers(t, b.Dir, 7, 9)
	ReceiveSums(t, a.Dir, 1, 9)
}

func TestATokenVouchesWithoutWaitingForALeaderThatCannotCome(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	owner := Issue(t, b.Dir, "owner")
	KillTogether(a, c)
	a.Reboot()
	b.Await("a wait", func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "a rebooted, so the Body waits for c")
	})
	Succeed(t, "vouch", "--token", owner.Token, "--addr", owner.Host.Addrs[0], "--timeout", "4900ms")
	a.Await("a majority", HasMajority)
	SendNumbers(t, a.Dir, 4, 6)
	ReceiveSums(t, a.Dir, 1, 6)
}

func TestTheOwnerChoosesWhomARebootWaitsFor(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	a.Do("set", "trust-reboots", "true")
	Expect(t, 1, "cannot both be true", "", "set", "strict-roll-call", "true", "--dir", a.Dir)
	SendNumbers(t, b.Dir, 4, 6)
	KillTogether(a, b, c)
	a.Reboot()
	b.Reboot().Await("a majority without c", HasMajority)

	b.Do("set", "trust-reboots", "false")
	a.Kill()
	a.Reboot().Await("a wait for c, though it was away", func(s bodyline.Status) bool { return strings.Contains(s.Reason, "waits for c") })
	c.Reboot().Await("a majority", HasMajority)
	ReceiveSums(t, a.Dir, 1, 6)
}

// A container's start script does this, and each start of a container has an empty /dev/shm.
func TestABodyResumesAfterChown(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	for _, d := range []*Device{a, b, c} {
		d.Host.Stop()
	}
	for _, d := range []*Device{a, b, c} {
		Must(t, filepath.WalkDir(d.Dir, func(path string, _ fs.DirEntry, _ error) error { return os.Lchown(path, os.Getuid(), os.Getgid()) }))
		d.Reboot()
	}
	a.Await("a majority", HasMajority)
	ReceiveSums(t, a.Dir, 1, 3)
}
