package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/resumed-upgrade-forgets-failure.md.

// interruptAt runs an upgrade until a host is on trial, and then stops both.
func interruptAt(d *Device, command ...string) {
	job := Start(d.T, append(command, "--soak", "1h")...)
	awaitBinary(d, "v1.1.0", api.OnTrial)
	job.Stop()
	d.Host.Stop()
}

func expectNoneToKeep(t *testing.T, command ...string) {
	t.Helper()
	out := Expect(t, 1, "it has fallen silent", "", append(command, "--soak", "0s", "--wait", "0s", "--patience", "5s")...)
	if strings.Contains(out, ": done") {
		t.Errorf("a host kept the binary: %s", out)
	}
}

func TestAnUpgradeCountsASilentHostThatBeganItsTrialWithoutAMajority(t *testing.T) {
	testkit.Long(t)
	server, display, maker := homeThatTrusts(t)
	upgrade := []string{"upgrade", maker.Release("v1.1.0", "exec BODYLINE"), "--dir", display.Dir}
	server.Host.Stop()
	display.Await("no majority", func(s api.Status) bool { return !s.Majority })
	interruptAt(display, append(upgrade, "--minority")...)
	server.Run().Await("a majority", HasMajority)
	expectNoneToKeep(t, upgrade...)
}

// loneHomes returns two Bodies of one host each, and the command that upgrades them.
func loneHomes(t *testing.T) (first, second *Device, binary string, upgrade []string) {
	e, maker := NewCoop(t), NewSigner(t)
	first, second = NewDevice(t, "first").Found("storage"), NewDevice(t, "second").Found("storage")
	for _, d := range []*Device{first, second} {
		d.Do("label", "name="+d.Name)
		admitted := Fetch[struct{ Addr, Key string }](t, "coop", "admit", e.Key, "--dir", d.Dir)
		e.Coop(0, "", "add", admitted.Addr, admitted.Key)
		d.Do("upgrade", "trust", maker.Key)
	}
	binary = maker.Release("v1.1.0", "exec BODYLINE")
	return first, second, binary, []string{"coop", "upgrade", binary, "--all", "--operator", e.Dir("operator")}
}

func TestACoopsUpgradeCountsASilentHostThatIsAloneInItsBody(t *testing.T) {
	testkit.Long(t)
	first, _, _, upgrade := loneHomes(t)
	interruptAt(first, upgrade...)
	expectNoneToKeep(t, upgrade...)
}

func TestAnUpgradeThatWasBegunElsewhereCountsEachSilentHost(t *testing.T) {
	testkit.Long(t)
	first, second, binary, upgrade := loneHomes(t)
	for _, d := range []*Device{first, second} {
		try := deliver(d, binary)
		Eventually(t, "a trial", func() bool { return try() == nil })
		awaitBinary(d, "v1.1.0", api.OnTrial)
	}
	first.Host.Stop()
	expectNoneToKeep(t, upgrade...)
}

func TestAHostThatHasKeptTheBinaryMayBeOffLater(t *testing.T) {
	testkit.Long(t)
	first, second, _, upgrade := loneHomes(t)
	upgrade = append(upgrade, "--soak", "0s", "--wait", "0s", "--patience", "5s", "--minority")
	second.Host.Stop()
	Expect(t, 1, "first of first: done", "", upgrade...)
	first.Host.Stop()
	second.Run()
	Expect(t, 1, "second of second: done", "", upgrade...)
}

func TestAnUpgradeSaysWhyItCannotReachAMemberThatOnlyDialsOut(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server, phone, maker := NewDevice(t, "server").Found("storage"), NewDevice(t, "phone"), NewSigner(t)
	phone.Do("join", server.Invite(), "--name", "phone", "--offer", "display", "--listen", "none")
	phone.Run()
	server.AwaitUp("phone")
	binary := maker.Release("v1.1.0", "exec BODYLINE")
	for _, d := range []*Device{server, phone} {
		d.Do("upgrade", "trust", maker.Key)
	}
	Expect(t, 1, "phone: skipped it only dials out", "", "upgrade", binary, "--dir", server.Dir, "--soak", "0s", "--wait", "0s")
	Expect(t, 0, "phone: done", "", "upgrade", binary, "--dir", phone.Dir, "--soak", "0s")
}

// elsewhere has the next run know no more than an earlier copy of the operator's folder would.
func elsewhere(t *testing.T, upgrade []string) {
	Must(t, os.RemoveAll(filepath.Join(upgrade[len(upgrade)-1], "trials.json")))
}

func TestAnUpgradeThatIsResumedElsewhereCountsItsOnlyTrial(t *testing.T) {
	testkit.Long(t)
	first, second, _, upgrade := loneHomes(t)
	interruptAt(first, upgrade...)
	elsewhere(t, upgrade)
	second.Host.Stop()
	second.Run()
	expectNoneToKeep(t, upgrade...)
}

func TestAHostThatWasTakenBackMayBeOffLater(t *testing.T) {
	testkit.Long(t)
	first, _, _, upgrade := loneHomes(t)
	job := Start(t, append(upgrade, "--soak", "1h")...)
	awaitBinary(first, "v1.1.0", api.OnTrial)
	job.Stop()
	Succeed(t, append([]string{"coop", "upgrade", "--back"}, upgrade[3:]...)...)
	first.Host.Stop()
	Expect(t, 1, "second of second: done", "", append(upgrade, "--soak", "0s", "--wait", "0s", "--patience", "5s", "--minority")...)
}

// The second home is off during the first run, and so can be left no word.
func TestAnUpgradeThatIsResumedElsewhereKeepsNothingBesideATrialOfWhichNobodyHeard(t *testing.T) {
	testkit.Long(t)
	first, second, _, upgrade := loneHomes(t)
	second.Host.Stop()
	interruptAt(first, append(upgrade, "--minority")...)
	elsewhere(t, upgrade)
	second.Run()
	Expect(t, 1, "second of second: unreached "+fewHolders, "", append(upgrade, "--soak", "0s", "--wait", "0s", "--patience", "1s")...)
	awaitBinary(second, api.BuildVersion(), api.Steady)
}

const fewHolders = "only 1 of 2 holders"

func TestNoTrialBeginsUntilAMajorityOfHoldersCanBeTold(t *testing.T) {
	testkit.Long(t)
	first, second, _, upgrade := loneHomes(t)
	second.Host.Stop()
	Expect(t, 1, fewHolders, "", append(upgrade, "--soak", "0s", "--wait", "0s", "--patience", "1s")...)
	awaitBinary(first, api.BuildVersion(), api.Steady)
	Start(t, append(upgrade, "--soak", "0s")...)
	second.Run()
	awaitBinary(first, "v1.1.0", api.Steady)
}
