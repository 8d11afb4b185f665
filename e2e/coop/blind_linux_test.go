package coop

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// keeping is the sums program, with an output at which texts wait.
func keeping(t *testing.T, remark string) string {
	return Read(t, Sums) + fmt.Sprintf("# %s\ninput \"texts\" { type = string }\noutput \"kept\" { from = texts }\n", remark)
}

func sendText(d *Device, line string) {
	d.T.Helper()
	Expect(d.T, 0, "saved", line, "send", "texts", "--dir", d.Dir)
}

func receiveText(d *Device, lines string) {
	d.T.Helper()
	if got := d.Do("recv", "kept", "--count", fmt.Sprint(strings.Count(lines, "\n"))); got != lines {
		d.T.Fatalf("got %.40s, of %d bytes; want %.40s, of %d", got, len(got), lines, len(lines))
	}
}

// secrets are drawn while a test runs, since the hosts' binary has all its constants.
type secrets map[string][]byte

func word() string { return "x" + strings.ToLower(rand.Text()[:26]) }

// plant puts one secret of each kind in a Body, and returns them with the texts that then wait.
func plant(d *Device) (s secrets, texts string) {
	remark, small, large := word(), word(), Noise(600_000)
	d.Deploy(keeping(d.T, remark))
	texts = Quote(small) + "\n" + large
	sendText(d, texts)
	bearer, err := api.ParseBearer(Fetch[api.Token](d.T, "token", "issue", word(), "--dir", d.Dir).Token)
	Must(d.T, err)
	hash := sha256.Sum256(bearer.Secret)
	return secrets{
		"the program's text": []byte(remark), "a value": []byte(small), "a large value": []byte(large[300_000:300_040]),
		"a token's hash": []byte(hex.EncodeToString(hash[:])),
	}, texts
}

// in takes any third of a secret for the secret, since compression can replace its ends by a repeat of what is beside them.
func (s secrets) in(data []byte, found map[string]bool) {
	for kind, secret := range s {
		for i, third := 0, len(secret)/3; i < 3 && !found[kind]; i++ {
			if bytes.Contains(data, secret[i*third:][:third]) {
				found[kind] = true
			}
		}
	}
}

// inFolder lists the kinds that any file has.
func (s secrets) inFolder(d *Device) []string {
	found := map[string]bool{}
	Must(d.T, filepath.WalkDir(d.Dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // It may be a folder, or have gone.
		s.in(data, found)
		return nil
	}))
	return slices.Sorted(maps.Keys(found))
}

// inMemory lists the kinds that a host has in memory that it can write. It reports whether this machine shows that.
func (s secrets) inMemory(d *Device) (kinds []string, shown bool) {
	process := fmt.Sprint("/proc/", d.Host.Cmd.Process.Pid)
	layout, _ := os.ReadFile(process + "/maps")
	memory, err := os.Open(process + "/mem")
	if err != nil || testkit.Raced { // whose shadow memory is vast
		return nil, false
	}
	defer memory.Close()
	found := map[string]bool{}
	for line := range strings.Lines(string(layout)) {
		var from, to int64
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &access); err == nil && strings.HasPrefix(access, "rw") {
			data := make([]byte, to-from)
			read, _ := memory.ReadAt(data, from)
			s.in(data[:read], found)
		}
	}
	return slices.Sorted(maps.Keys(found)), true
}

func (s secrets) requireHidden(coop *Device) {
	coop.T.Helper()
	if kinds := s.inFolder(coop); len(kinds) > 0 {
		coop.T.Errorf("the co-op's folder has %q", kinds)
	}
	if kinds, _ := s.inMemory(coop); len(kinds) > 0 {
		coop.T.Errorf("the co-op's memory has %q", kinds)
	}
	found := map[string]bool{}
	if s.in([]byte(coop.Host.Stderr.String()), found); len(found) > 0 {
		coop.T.Errorf("the co-op's log has %v", found)
	}
}

func TestTheCoopHasNothingThatItCouldRead(t *testing.T) {
	o, house := oneHouse(t)
	server := house.mains(word()).Found(everything)
	pi := house.mains(word()).Join(server, everything)
	before, early := plant(server)
	o.enrol("maple", server)
	coop := o.Device
	server.Await("a margin", hasMargin)
	pi.Kill() // so that nothing is saved without the co-op
	server.AwaitAway(pi.Name)
	after, late := plant(server)
	after["a member's name"], after["another's"] = []byte(server.Name), []byte(pi.Name)

	for _, s := range []secrets{before, after} {
		s.requireHidden(coop)
		if kinds := s.inFolder(server); len(kinds) < len(s) {
			t.Errorf("the search finds only %q at home", kinds)
		}
	}
	if kinds, shown := after.inMemory(server); shown && len(kinds) < 3 {
		t.Errorf("the search finds only %q in the server's memory", kinds)
	}
	server.Kill()
	receiveText(pi.Run(), early+late)
	after.requireHidden(coop)
}

func TestALaptopWakesToAllThatADeadServerSavedWithTheCoop(t *testing.T) {
	o, house := oneHouse(t)
	server := house.mains("server").Found(everything)
	laptop := house.mains("laptop").WithBattery().Join(server, everything)
	server.Deploy(keeping(t, ""))
	o.enrol("maple", server)
	coop := o.Device
	server.Await("a margin", hasMargin)
	laptop.AwaitUp("server", "coop")
	laptop.Freeze()

	// Only a new base makes the co-op's copy smaller.
	numbers, bases := 0, 0
	for size := int64(0); bases < 2; {
		if numbers++; numbers > 40 {
			t.Fatalf("the co-op's copy has grown to %d bytes, with %d bases", size, bases)
		}
		SendNumbers(t, server.Dir, numbers, numbers)
		var texts string
		for range 10 {
			texts += Noise(100_000)
		}
		sendText(server, texts)
		receiveText(server, texts)
		before := size
		if _, size = sealedCopy(coop); size < before {
			bases++
		}
	}
	largest := Noise(16 << 20)
	sendText(server, largest)
	server.Kill()

	began := time.Now()
	laptop.Signal(syscall.SIGCONT)
	laptop.Await("the lead", func(s bodyline.Status) bool { return s.Majority && s.Leader == "laptop" })
	took := time.Since(began)
	if t.Log("the laptop led after", took); took > 5*time.Second {
		t.Errorf("the laptop led only after %v", took)
	}
	receiveText(laptop, largest)
	t.Log("it had given out 16 MiB after", time.Since(began))
	sendText(laptop, "\"the end\"\n")
	receiveText(laptop, "\"the end\"\n")
	SendNumbers(t, laptop.Dir, numbers+1, numbers+1)
	ReceiveSums(t, laptop.Dir, 1, numbers+1)
}

func TestAReadableRemoteHolderGoesBlindUnderLoad(t *testing.T) {
	o, house := oneHouse(t)
	server, pi, coop := house.mains("server").Device, house.mains("pi").Device, o.Device
	coop.Host.Stop()
	for _, d := range []*Device{server, pi, coop} {
		d.Impose("ceiling", 6)
		d.Impose("readable_remote", true)
	}
	pi.Join(server.Found(everything), everything)
	// This is how a co-op came to hold before it could enrol a home.
	coop.Run()
	o.Do("relay", "admit", Fetch[api.Relays](t, "set", "relay", o.relayName, "--dir", server.Dir).Relays[0].Home)
	server.AwaitRelays()
	coop.Do("join", strings.TrimSpace(server.Do("invite", "--remote")), "--name", "coop")
	before, early := plant(server)
	server.Await("a margin", hasMargin)
	AwaitBlobs(t, coop.Dir, 1)
	readable := BlobFiles(coop.Dir)[0]
	Eventually(t, "all secrets at the readable holder", func() bool { return len(before.inFolder(coop)) == len(before) })

	values := StartFlow(t, 5*time.Millisecond, []string{"--dir", server.Dir}, []string{"--dir", pi.Dir})
	for _, d := range []*Device{coop, pi, server} {
		values.CatchUp()
		d.Host.Stop()
		d.Impose("ceiling", 0)
		d.Impose("readable_remote", false)
		d.Run().Await("a margin", hasMargin)
	}
	server.Await("the newest version", func(s bodyline.Status) bool { return s.Version == version.Newest && hasMargin(s) })
	if values.CatchUp(); !slices.Contains(BlobFiles(coop.Dir), readable) {
		t.Fatal("the readable copy went before the household had a backup key")
	}
	o.enrol("maple", server)
	Eventually(t, "a sealed large value in place of the readable one", func() bool {
		files := BlobFiles(coop.Dir)
		return len(files) == 1 && files[0] != readable
	})
	server.Await("a margin", hasMargin)
	values.CatchUp()
	values.Finish()

	after, late := plant(server)
	server.Await("a margin", hasMargin)
	after.requireHidden(coop)

	// What was deleted stays in the store's files until they are written over, unless the operator deletes them.
	coop.Host.Stop()
	Must(t, os.RemoveAll(filepath.Join(coop.Dir, "data")))
	coop.Run()
	AwaitBlobs(t, coop.Dir, 2)
	server.Await("a margin", hasMargin)
	before.requireHidden(coop)
	server.Kill()
	receiveText(pi, early+late)
}
