package disk

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// peakMiB is the most memory that the device's host has had resident, without its own code.
func peakMiB(d *Device) int {
	text := Read(d.T, fmt.Sprintf("/proc/%d/status", d.Host.Cmd.Process.Pid))
	field := func(name string) (kib int) {
		_, rest, _ := strings.Cut(text, name)
		_, err := fmt.Sscan(rest, &kib)
		Must(d.T, err)
		return kib
	}
	return (field("VmHWM:") - field("RssFile:")) >> 10
}

func TestABodyThatFillsItsDisksHarmsNoOtherAndCanBeEmptied(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := []*Device{Cramped(t, "a", 160).Found("storage")}
	a := hosts[0]
	hosts = append(hosts, Cramped(t, "b", 160).Join(a, "storage"), Cramped(t, "c", 160).Join(a, "storage"))
	hog := a.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 }).Body
	a.Deploy(RelayProgram)
	other := NewDevice(t, "guest").Found("storage")
	for _, d := range hosts {
		d.Do("join", other.Invite(), "--name", d.Name, "--offer", "storage")
	}
	other.Deploy(RelayProgram)
	other.Await("the other Body to settle", func(s bodyline.Status) bool { return s.Settled && len(s.Members) == 4 })

	var lines strings.Builder
	for range 400 {
		lines.WriteString(Noise(10_000))
	}
	fill := func() (saved int) {
		for range 100 {
			r := Attempt(t, lines.String(), "send", "in", "--json", "--dir", a.Dir, "--body", hog)
			for _, o := range Decode[bodyline.Outcome](t, r.Stdout) {
				switch {
				case o.Outcome == bodyline.Saved:
					saved++
				case o.Outcome != bodyline.Refused || !strings.Contains(o.Reason, "has no room") || !strings.Contains(o.Reason, "at out"):
					t.Fatalf("after %d values: %+v", saved, o)
				}
			}
			if r.Status != 0 {
				t.Logf("refused after %d values", saved)
				return saved
			}
		}
		t.Fatalf("%d values were saved, and none refused", saved)
		return 0
	}
	otherWorks := func() {
		epoch := other.Await("the other Body", Settled).Epoch
		Expect(t, 0, "saved", lines.String(), "send", "in", "--dir", other.Dir)
		other.Do("recv", "out", "--count", "400")
		if now := other.Await("the other Body", Settled).Epoch; now != epoch {
			t.Errorf("the other Body went from epoch %d to %d", epoch, now)
		}
	}
	takesValues := func() {
		Eventually(t, "room again", func() bool { return Attempt(t, Noise(10), "send", "in", "--dir", a.Dir, "--body", hog).Status == 0 })
	}

	saved := fill()
	otherWorks()
	if got := strings.Count(a.Do("recv", "out", "--count", fmt.Sprint(saved), "--body", hog), "\n"); saved < 1000 || got != saved {
		t.Fatalf("%d values were saved, and %d read", saved, got)
	}
	takesValues()
	fill()
	otherWorks()
	a.Do("deploy", Write(t, "program.hcl", `input "in" { type = string }`), "--yes", "--body", hog)
	takesValues()
}

func TestTheLimitHoldsAProgramThatMakesMoreThanItIsSent(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, c := range map[string]struct{ maker, values string }{
		"window": {"window \"more\" {\nfrom = in\nneeds = [\"maker\"]\ncount = 1000\nsliding = true\n}\n", Numbers(1_000_000, 1_030_000)},
		"script": {"script \"more\" {\nfrom = in\nneeds = [\"maker\"]\nstart = 0\nnext = 0\nsend = range(value)\n}\n", strings.Repeat("100000\n", 1000)},
	} {
		t.Run(name, func(t *testing.T) {
			if testkit.Short() && name == "window" {
				t.Skip("under the race detector, making ten million items takes a minute")
			}
			t.Parallel()
			const limit = 16 << 20
			d := NewDevice(t, "one").Found("storage")
			d.Do("set", "limit", "16MiB")
			d.Deploy("input \"in\" { type = int }\n" + c.maker + "output \"out\" { from = more }\n")
			// All wait before the maker starts. One that kept up with its sender would have nothing to pause over.
			d.Send("in", c.values)
			d.Do("offer", "--add", "maker")
			Eventually(t, "a pause", func() bool { return strings.Contains(Attempt(t, "", "status", "--dir", d.Dir).Stdout, "is paused") })
			time.Sleep(2 * time.Second)
			if stored := d.Traffic().StoredBytes; stored < limit || stored > limit*5/4 {
				t.Errorf("it stores %d bytes", stored)
			}
			count := map[string]string{"window": "10000", "script": "6000000"}[name] // more than fits at once
			d.Do("recv", "out", "--count", count)
		})
	}
}

func TestAHostStaysSmallWhateverWaitsForIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	inputs, each := 16, 150_000
	if testkit.Raced {
		each /= 10 // its memory is not judged
	}
	server := NewDevice(t, "server").Found("storage")
	board := NewDevice(t, "board").Join(server, "sensor")
	var program, values strings.Builder
	for n := range inputs {
		fmt.Fprintf(&program, "input \"i%d\" { type = { n = int, on = bool } }\nmap \"m%[1]d\" {\nfrom = i%[1]d\nto = value.n\nneeds = [\"sensor\"]\n}\noutput \"o%[1]d\" { from = m%[1]d }\n", n)
	}
	for n := range each {
		fmt.Fprintf(&values, "{\"n\":%d,\"on\":true}\n", n)
	}
	server.Deploy(program.String())
	board.Kill()
	var senders sync.WaitGroup
	for n := range inputs {
		senders.Go(func() { Expect(t, 0, "saved", values.String(), "send", fmt.Sprint("i", n), "--dir", server.Dir) })
	}
	senders.Wait()
	board.Run()
	for n := range inputs {
		server.Do("recv", fmt.Sprint("o", n), "--count", fmt.Sprint(each))
	}
	for _, d := range []*Device{server, board} {
		if peak := peakMiB(d); peak > 128 && !testkit.Raced {
			t.Errorf("%s took %d MiB", d.Name, peak)
		} else {
			t.Logf("%s took %d MiB", d.Name, peak)
		}
	}
}

func TestClientsThatDoNotReadCostAHostLittle(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := NewDevice(t, "one").Found("storage")
	d.Deploy(RelayProgram)
	c := Issue(t, d.Dir, "owner")
	watch := func() *http.Response {
		response := c.Open("GET /v1/watch/out", "")
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	for range 40 {
		watch()
	}
	d.Send("in", strings.Repeat(Noise(16<<20-100), 3))
	d.Do("recv", "out", "--count", "3")
	time.Sleep(3 * time.Second)
	if peak := peakMiB(d); peak > 600 && !testkit.Raced {
		t.Errorf("the host took %d MiB", peak)
	} else {
		t.Logf("the host took %d MiB", peak)
	}
	for range 300 {
		if response := watch(); response.StatusCode != http.StatusOK {
			if c.Finish(response, http.StatusTooManyRequests, "at most 256 streams"); response.Header.Get("Retry-After") == "" {
				t.Error("the refusal gives no time to retry")
			}
			return
		}
	}
	t.Error("no stream was refused")
}

func TestIdleConnectionsKeepNobodyOut(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "one").Found("storage")
	for range 3000 {
		conn, err := net.Dial("tcp", d.Listen)
		Must(t, err)
		defer conn.Close()
	}
	d.Do("status")
}

func TestModulesCountAgainstABodysMemory(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := NewDevice(t, "one").Found("storage")
	folder := t.TempDir()
	Must(t, os.WriteFile(filepath.Join(folder, "m.wasm"), idleModule, 0o600))
	program := "input \"in\" { type = int }\n"
	for _, name := range []string{"first", "second"} {
		program += fmt.Sprintf("wasm %q {\nfrom = in\ntype = int\nmodule = \"m.wasm\"\nmemory_mib = 40\n}\n", name)
	}
	Must(t, os.WriteFile(filepath.Join(folder, "program.hcl"), []byte(program), 0o600))
	d.Do("allow", "memory", "64MiB")
	Attempt(t, "", "deploy", filepath.Join(folder, "program.hcl"), "--dir", d.Dir)
	d.AwaitRefusal("second", "does not fit in the 64 MiB")
	d.Do("allow", "memory", "100MiB")
	d.Await("both modules to run", func(s bodyline.Status) bool { return s.Settled && len(s.Refused) == 0 })
}

func TestAValueThatNeedsMoreThanABodysMemoryWaitsForMore(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "one").Found("storage")
	d.Do("allow", "memory", "8MiB")
	d.Deploy("input \"in\" { type = int }\nmap \"big\" {\nfrom = in\nto = length(range(value))\n}\noutput \"out\" { from = big }")
	d.Send("in", "1000000")
	d.AwaitRefusal("big", "needs more than the 8 MiB")
	d.Do("allow", "memory", "100MiB")
	Expect(t, 0, "1000000", "", "recv", "out", "--count", "1", "--dir", d.Dir)
}

// idleModule exports a memory, and a process that does nothing.
var idleModule = []byte("\x00asm\x01\x00\x00\x00\x01\x04\x01\x60\x00\x00\x03\x02\x01\x00\x05\x03\x01\x00\x01" +
	"\x07\x14\x02\x06memory\x02\x00\x07process\x00\x00\x0a\x04\x01\x02\x00\x0b")
