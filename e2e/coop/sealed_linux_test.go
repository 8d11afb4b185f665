package coop

import (
	"crypto/sha256"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

func (h *house) requireRefusal(saying, file string, flags ...string) {
	t, d := h.T, h.mains("heir").Device
	t.Helper()
	Expect(t, 1, saying, "", recovering(d, file, flags...)...)
	if r := Attempt(t, "", "bodies", "--json", "--dir", d.Dir); strings.Contains(r.Stdout, "heir") {
		t.Fatalf("a refused recovery left %s", r.Stdout)
	}
}

func TestTheCoopsCopyOpensOnlyForTheHome(t *testing.T) {
	o, house := oneHouse(t)
	server := house.mains("server").Found(everything)
	pi, lodger := house.mains("pi").Join(server, everything), house.mains("lodger").WithBattery().Join(server, "display")
	server.Deploy(keeping(t, ""))
	SendNumbers(t, server.Dir, 1, 3)
	texts := Noise(600_000) + Noise(100)
	sendText(server, texts)
	key, coop := o.enrol("maple", server), o.Device
	server.HeldBy("server", "pi", "coop")
	server.Await("a margin", hasMargin)
	early, _ := sealedCopy(coop)
	Succeed(t, recovering(house.mains("heir").Device, early, "--identity", lodger.Dir)...)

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
	house.requireRefusal("give --identity", file)
	for _, identity := range []string{other, lodger.Dir, coop.Dir} {
		house.requireRefusal("sealed for other keys", file, "--identity", identity)
	}
	whole := []byte(Read(t, file))
	flipped := slices.Clone(whole)
	flipped[len(flipped)/2] ^= 1
	house.requireRefusal("damaged", Write(t, "flipped", string(flipped)), "--identity", key)
	// The file's checksum proves nothing against whoever has made it.
	end := len(flipped) - sha256.Size
	sum := sha256.Sum256(flipped[:end])
	house.requireRefusal("damaged", Write(t, "forged", string(append(flipped[:end], sum[:]...))), "--identity", key)

	for _, identity := range []string{key, pi.Dir} {
		heir := house.mains("heir").Device
		Succeed(t, recovering(heir, file, "--identity", identity)...)
		heir.Run()
		receiveText(heir, texts+last)
		SendNumbers(t, heir.Dir, 7, 7)
		ReceiveSums(t, heir.Dir, 1, 7)
	}
}

func TestWithOneHolderTheCoopIsAStandbyThatNoRebootAwaits(t *testing.T) {
	o, house := oneHouse(t)
	server := house.mains("server").Found(everything)
	server.Do("set", "holders", "one")
	server.Deploy(keeping(t, ""))
	key, coop := o.enrol("maple", server), o.Device
	standsBy := func(s bodyline.Status) bool { return s.Settled && strings.Contains(s.DiskRisk, "the copy on coop") }
	server.Await("a standby", standsBy)
	KillTogether(server, coop)
	large := Noise(600_000)
	sendText(server.Reboot(), large)
	AwaitBlobs(t, coop.Run().Dir, 1)
	server.Await("a standby", standsBy)
	server.Kill()

	file, _ := sealedCopy(coop)
	heir := house.mains("heir").Device
	Succeed(t, recovering(heir, file, "--identity", key)...)
	receiveText(heir.Run(), large)
}
