package coop

import (
	"crypto/sha256"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// recovering returns a new device, and the command that founds its Body from a file.
func recovering(t *testing.T, file string, flags ...string) (*Device, []string) {
	d := Mains(t, "heir")
	return d, append([]string{"recover", file, "--dir", d.Dir, "--name", d.Name, "--offer", everything, "--listen", d.Listen}, flags...)
}

func requireRefusal(t *testing.T, saying, file string, flags ...string) {
	t.Helper()
	d, command := recovering(t, file, flags...)
	Expect(t, 1, saying, "", command...)
	if r := Attempt(t, "", "bodies", "--json", "--dir", d.Dir); strings.Contains(r.Stdout, "heir") {
		t.Fatalf("a refused recovery left %s", r.Stdout)
	}
}

func TestTheCoopsCopyOpensOnlyForTheHome(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Mains(t, "server").Found(everything)
	pi, lodger := Mains(t, "pi").Join(server, everything), Portable(t, "lodger").Join(server, "display")
	server.Deploy(keeping(t, ""))
	SendNumbers(t, server.Dir, 1, 3)
	texts := Noise(600_000) + Noise(100)
	sendText(server, texts)
	key := scheduleBackups(server)
	coop := enrolRemote(Mains(t, "coop"), server)
	server.HeldBy("server", "pi", "coop")
	server.Await("a margin", hasMargin)
	early, _ := sealedCopy(coop)
	_, command := recovering(t, early, "--identity", lodger.Dir)
	Succeed(t, command...)

	server.Do("remove", "lodger")
	server.Await("the removal", func(s bodyline.Status) bool { return len(s.Members) == 3 && hasMargin(s) })
	pi.Kill() // so that nothing is saved without the co-op
	server.AwaitAway("pi")
	SendNumbers(t, server.Dir, 4, 6)
	last := Noise(700_000)
	sendText(server, last)
	server.Kill()
	Must(t, os.RemoveAll(server.Dir))
	coop.Host.Stop()
	Expect(t, 1, "is sealed", "", "recover", "--yes", "--dir", coop.Dir)
	file, _ := sealedCopy(coop.Reboot())

	other, _ := BackupKey(t)
	requireRefusal(t, "give --identity", file)
	for _, identity := range []string{other, lodger.Dir, coop.Dir} {
		requireRefusal(t, "sealed for other keys", file, "--identity", identity)
	}
	whole := []byte(Read(t, file))
	flipped := slices.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	requireRefusal(t, "damaged", Write(t, "flipped", string(flipped)), "--identity", key)
	// The file's checksum proves nothing against whoever has made it.
	end := len(flipped) - sha256.Size
	sum := sha256.Sum256(flipped[:end])
	requireRefusal(t, "damaged", Write(t, "forged", string(append(flipped[:end], sum[:]...))), "--identity", key)

	for _, identity := range []string{key, pi.Dir} {
		heir, command := recovering(t, file, "--identity", identity)
		Succeed(t, command...)
		heir.Run()
		receiveText(heir, texts+last)
		SendNumbers(t, heir.Dir, 7, 7)
		ReceiveSums(t, heir.Dir, 1, 7)
	}
}

func TestWithOneHolderTheCoopIsAStandbyThatNoRebootAwaits(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Mains(t, "server").Found(everything)
	server.Do("set", "holders", "one")
	server.Deploy(keeping(t, ""))
	key := scheduleBackups(server)
	coop := enrolRemote(Mains(t, "coop"), server)
	standsBy := func(s bodyline.Status) bool { return s.Settled && strings.Contains(s.DiskRisk, "the copy on coop") }
	server.Await("a standby", standsBy)
	KillTogether(server, coop)
	large := Noise(600_000)
	sendText(server.Reboot(), large)
	AwaitBlobs(t, coop.Run().Dir, 1)
	server.Await("a standby", standsBy)
	server.Kill()

	file, _ := sealedCopy(coop)
	heir, command := recovering(t, file, "--identity", key)
	Succeed(t, command...)
	receiveText(heir.Run(), large)
}
