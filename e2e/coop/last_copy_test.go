package coop

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func hasCopy(state api.CopyState) func(bodyline.Status) bool {
	return func(s bodyline.Status) bool { return s.Settled && s.SealedCopy != nil && s.SealedCopy.State == state }
}

// awaitCopy waits until the key opens the co-op's copy, and that has the sums up to a number. It returns the copy's file.
func (o *office) awaitCopy(key string, last int) (file string) {
	t := o.T
	t.Helper()
	Eventually(t, "a copy with the last value", func() bool {
		file = t.TempDir() + "/sealed"
		heir := Mains(t, "heir")
		if Attempt(t, "", "backup", file, "--dir", o.Dir).Status != 0 || Attempt(t, "", recovering(heir, file, "--identity", key)...).Status != 0 {
			return false
		}
		defer heir.Run().Host.Stop()
		heir.Await("a plan", Settled)
		if Fetch[bodyline.Traffic](t, "traffic", "--dir", heir.Dir).Components["numbers"].Out < uint64(last) {
			return false
		}
		ReceiveSums(t, heir.Dir, 1, last)
		return true
	})
	return file
}

// See journal/bugs/change-deletes-the-sealed-copy.md.
func TestNoChangeAtHomeDeletesTheSealedCopy(t *testing.T) {
	for name, change := range map[string]func(t *testing.T, server, pi *Device){
		"a third member stays on": func(t *testing.T, server, _ *Device) {
			Mains(t, "board").Join(server, "storage")
			server.HeldBy("server", "pi", "board")
		},
		"a dead host is removed": func(_ *testing.T, server, pi *Device) {
			pi.Kill()
			server.Do("remove", "pi", "--shrink")
			if s := server.HeldBy("server"); !strings.Contains(s.DiskRisk, "holds alone") {
				server.T.Errorf("the risk of its disk is %q", s.DiskRisk)
			}
		},
		"three are chosen while the second is away": func(_ *testing.T, server, pi *Device) {
			pi.Host.Stop()
			pi.Run("--hold=false")
			server.Do("set", "holders", "one")
			server.HeldBy("server")
			server.Do("set", "holders", "three")
		},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Long(t)
			o := newOffice(t)
			server, pi := pair(t)
			key := o.enrol("maple", server)
			server.HeldBy("server", "pi", "coop")
			change(t, server, pi)
			SendNumbers(t, server.Dir, 4, 4)
			server.Await("a copy without a seat", func(s bodyline.Status) bool { return s.Settled && slices.Contains(s.Standbys, "coop") })
			o.awaitCopy(key, 4)
			Expect(t, 0, "on coop, current", "", "status", "--dir", server.Dir)
		})
	}
}

func TestALoneHostRebootsWithoutItsRemoteStandby(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server := Mains(t, "server").Found(everything)
	server.Do("deploy", Sums)
	o.enrol("maple", server)
	server.Await("a copy", hasCopy(api.CopyCurrent))
	KillTogether(server, o.Device)
	SendNumbers(t, server.Reboot().Dir, 1, 1)
}

// See journal/bugs/no-key-opens-the-copy.md.
func TestTheLastKeyToTheSealedCopyCanOnlyBeReplaced(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, _ := pair(t)
	o.enrol("maple", server)
	Expect(t, 1, "no key to the copy on coop", "", "set", "backup-key", "none", "--dir", server.Dir)
	key := scheduleBackups(server)
	server.Do("set", "backup-key", "none")
	Expect(t, 1, "no key to the copy on coop", "", "backup", "off", "--dir", server.Dir)
	o.awaitCopy(key, 3)
}

// See journal/bugs/revoked-operator-still-reads.md.
func TestARevokedOperatorsKeyOpensNothingThatIsSavedAfterwards(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	key := o.enrol("maple", server)
	server.Do("coop", "admit", o.operator)
	operators, recipient := BackupKey(t)
	folder := t.TempDir()
	server.Do("folder", "add", folder)
	pi.Do("folder", "add", folder)
	server.HeldBy("server", "pi", "coop")
	Succeed(t, o.with("coop", "backup", folder, "--recipient", recipient, "--all")...)
	server.Do("backup", "now") // which gives the same schedule again
	o.awaitCopy(operators, 3)

	Expect(t, 0, "open nothing that is saved from now on: "+recipient, "", "token", "revoke", "operator", "--dir", server.Dir)
	SendNumbers(t, server.Dir, 4, 4)
	file := o.awaitCopy(key, 4)
	Expect(t, 1, "sealed for other keys", "", recovering(Mains(t, "thief"), file, "--identity", operators)...)
	if backups := Fetch[api.Backups](t, "backup", "status", "--dir", server.Dir); backups.Schedule != nil {
		t.Errorf("the schedule is still %+v", backups.Schedule)
	}
}

func TestARevocationThatTakesTheLastKeyRaisesATrouble(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, _ := pair(t)
	o.enrol("maple", server)
	server.HeldBy("server", "pi", "coop")
	_, recipient := BackupKey(t)
	token := Fetch[api.Token](t, "token", "issue", "friend", "--role", "owner", "--dir", server.Dir)
	Succeed(t, "set", "backup-key", recipient, "--addr", token.Hosts[0].Addrs[0], "--token", token.Token)
	server.Do("token", "revoke", "friend")
	AwaitHealth(t, server.Dir, 1, "no backup key opens the remote holder's copy")
}

func TestTheHouseholdsKeyOutlastsTheHostThatAddedIt(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, pi := pair(t)
	key := o.enrol("maple", pi)
	server.HeldBy("server", "pi", "coop")
	Expect(t, 0, "These backup keys stay", "", "remove", "pi", "--shrink", "--keep", "coop", "--dir", server.Dir)
	SendNumbers(t, server.Dir, 4, 4)
	o.awaitCopy(key, 4)
}

// See journal/bugs/standby-copy-stops-the-home.md.
func TestACopyWithoutASeatFallsBehindWhileItHasNoRoom(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server := Mains(t, "server").Found(everything)
	sums, err := os.ReadFile(Sums)
	if err != nil {
		t.Fatal(err)
	}
	server.Do("deploy", Write(t, "bulky.hcl", string(sums)+"input \"bulk\" { type = string }\noutput \"pile\" { from = bulk }\n"))
	key := o.enrol("maple", server)
	o.Do("allow", "disk", "8MiB", "--body", server.Await("a plan", Settled).Body)
	SendNumbers(t, server.Dir, 1, 1)
	server.Await("a copy", hasCopy(api.CopyCurrent))

	const values = 400
	Expect(t, 0, "", strings.Repeat(`"`+strings.Repeat("x", 20_000)+"\"\n", values), "send", "bulk", "--timeout", "10s", "--dir", server.Dir)
	server.Await("a copy without room", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m api.MemberStatus) bool { return m.Remote && m.Disk == "too small" })
	})
	SendNumbers(t, server.Dir, 2, 2)
	server.Await("a copy that is behind", hasCopy(api.CopyBehind))
	o.awaitCopy(key, 1)

	server.Do("recv", "pile", "--count", strconv.Itoa(values))
	o.awaitCopy(key, 2)
}

// See journal/bugs/change-deletes-the-sealed-copy.md.
func TestAnUnconfirmedRemoteHolderKeepsItsCopyAndGetsNothingNew(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server := Mains(t, "server").Found(everything)
	server.Do("deploy", Sums)
	key := o.enrol("maple", server)
	SendNumbers(t, server.Dir, 1, 1)
	o.awaitCopy(key, 1)
	next := Mains(t, "next").Join(server, everything)
	next.Do("remove", "server", "--shrink")
	SendNumbers(t, next.Dir, 2, 2)
	next.Await("a copy that is behind", hasCopy(api.CopyBehind))

	heir := Mains(t, "heir")
	Succeed(t, recovering(heir, o.awaitCopy(key, 1), "--identity", key)...)
	heir.Run().Await("a plan", Settled)
	if sent := Fetch[bodyline.Traffic](t, "traffic", "--dir", heir.Dir).Components["numbers"].Out; sent != 1 {
		t.Errorf("the copy has %d values, of which 1 was saved before the removal", sent)
	}
	next.Do("keep", "coop")
	o.awaitCopy(key, 2)
}

// See journal/bugs/standby-copy-stops-the-home.md.
func TestABurstDoesNotTakeACopyWithoutASeatPastItsAllowance(t *testing.T) {
	testkit.Long(t)
	const allowed, burst = 32 << 20, 90 << 20
	for name, size := range map[string]int{"small values": 30_000, "large values": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t)
			server := Mains(t, "server").Found(everything)
			server.Deploy(keeping(t, ""))
			key := o.enrol("maple", server)
			o.Do("allow", "disk", "32MiB", "--body", server.Await("a plan", Settled).Body)
			SendNumbers(t, server.Dir, 1, 1)
			server.Await("a copy", hasCopy(api.CopyCurrent))
			var texts strings.Builder
			for range burst / size {
				texts.WriteString(Noise(size))
			}
			sendText(server, texts.String())
			server.Await("a copy without room", func(s bodyline.Status) bool {
				return slices.ContainsFunc(s.Members, func(m api.MemberStatus) bool { return m.Remote && m.Disk == "too small" })
			})
			info, err := os.Stat(o.awaitCopy(key, 1))
			if Must(t, err); info.Size() > allowed {
				t.Errorf("the copy has %d MiB", info.Size()>>20)
			}
		})
	}
}
