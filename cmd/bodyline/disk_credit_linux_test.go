package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// cramped returns a device whose folder is alone on a small disk, which only its own commands see.
func cramped(t *testing.T, name string, mib int) *device {
	t.Helper()
	disk := t.TempDir()
	keeper := exec.Command("sh", "-c", `mount -t tmpfs -o size="$1"m small "$2" && echo mounted && exec cat`, "sh", fmt.Sprint(mib), disk)
	keeper.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	stdin, err := keeper.StdinPipe()
	must(t, err)
	stdout, err := keeper.StdoutPipe()
	must(t, err)
	if err := keeper.Start(); err != nil {
		t.Skipf("no right to make a mount namespace; run as root, or under `unshare -r`: %v", err)
	}
	t.Cleanup(func() {
		stdin.Close()
		must(t, keeper.Wait())
	})
	_, err = stdout.Read(make([]byte, 16))
	must(t, err)
	d := newDevice(t, name, "nsenter", "--mount", "--target", fmt.Sprint(keeper.Process.Pid))
	launcher, _ := launchers.Load(d.dir)
	d.dir, d.smallDisk = filepath.Join(disk, name), fmt.Sprintf("/proc/%d/root%s", keeper.Process.Pid, disk)
	launchers.Store(d.dir, launcher)
	return d
}

// peakMiB is the most memory that the device's host has had resident, without its own code.
func (d *device) peakMiB() int {
	text := read(d.t, fmt.Sprintf("/proc/%d/status", d.host.cmd.Process.Pid))
	field := func(name string) (kib int) {
		_, rest, _ := strings.Cut(text, name)
		_, err := fmt.Sscan(rest, &kib)
		must(d.t, err)
		return kib
	}
	return (field("VmHWM:") - field("RssFile:")) >> 10
}

func TestABodyThatFillsItsDisksHarmsNoOtherAndCanBeEmptied(t *testing.T) {
	t.Parallel()
	hosts := []*device{cramped(t, "a", 160).found("storage")}
	a := hosts[0]
	hosts = append(hosts, cramped(t, "b", 160).join(a, "storage"), cramped(t, "c", 160).join(a, "storage"))
	hog := a.await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 }).Body
	a.deploy(relayProgram)
	other := newDevice(t, "guest").found("storage")
	for _, d := range hosts {
		d.do("join", other.invite(), "--name", d.name, "--offer", "storage")
	}
	other.deploy(relayProgram)
	other.await("the other Body to settle", func(s bodyline.Status) bool { return s.Settled && len(s.Members) == 4 })

	var lines strings.Builder
	for range 400 {
		lines.WriteString(noise(10_000))
	}
	fill := func() (saved int) {
		for range 100 {
			r := attempt(t, lines.String(), "send", "in", "--json", "--dir", a.dir, "--body", hog)
			for _, o := range decode[bodyline.Outcome](t, r.stdout) {
				switch {
				case o.Outcome == bodyline.Saved:
					saved++
				case o.Outcome != bodyline.Refused || !strings.Contains(o.Reason, "has no room") || !strings.Contains(o.Reason, "at out"):
					t.Fatalf("after %d values: %+v", saved, o)
				}
			}
			if r.status != 0 {
				t.Logf("refused after %d values", saved)
				return saved
			}
		}
		t.Fatalf("%d values were saved, and none refused", saved)
		return 0
	}
	otherWorks := func() {
		epoch := other.await("the other Body", settled).Epoch
		expect(t, 0, "saved", lines.String(), "send", "in", "--dir", other.dir)
		other.do("recv", "out", "--count", "400")
		if now := other.await("the other Body", settled).Epoch; now != epoch {
			t.Errorf("the other Body went from epoch %d to %d", epoch, now)
		}
	}
	takesValues := func() {
		eventually(t, "room again", func() bool { return attempt(t, noise(10), "send", "in", "--dir", a.dir, "--body", hog).status == 0 })
	}

	saved := fill()
	otherWorks()
	if got := strings.Count(a.do("recv", "out", "--count", fmt.Sprint(saved), "--body", hog), "\n"); saved < 1000 || got != saved {
		t.Fatalf("%d values were saved, and %d read", saved, got)
	}
	takesValues()
	fill()
	otherWorks()
	a.do("deploy", write(t, "program.hcl", `input "in" { type = string }`), "--yes", "--body", hog)
	takesValues()
}

func TestTheLimitHoldsAProgramThatMakesMoreThanItIsSent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ maker, values string }{
		"window": {"window \"more\" {\nfrom = in\nneeds = [\"maker\"]\ncount = 1000\nsliding = true\n}\n", numbers(1_000_000, 1_030_000)},
		"script": {"script \"more\" {\nfrom = in\nneeds = [\"maker\"]\nstart = 0\nnext = 0\nsend = range(value)\n}\n", strings.Repeat("100000\n", 1000)},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && name == "window" {
				t.Skip("under the race detector, making ten million items takes a minute")
			}
			t.Parallel()
			const limit = 16 << 20
			d := newDevice(t, "one").found("storage")
			d.do("set", "limit", "16MiB")
			d.deploy("input \"in\" { type = int }\n" + c.maker + "output \"out\" { from = more }\n")
			// All wait before the maker starts. One that kept up with its sender would have nothing to pause over.
			d.send("in", c.values)
			d.do("offer", "--add", "maker")
			eventually(t, "a pause", func() bool { return strings.Contains(attempt(t, "", "status", "--dir", d.dir).stdout, "is paused") })
			time.Sleep(2 * time.Second)
			if stored := d.traffic().StoredBytes; stored < limit || stored > limit*5/4 {
				t.Errorf("it stores %d bytes", stored)
			}
			count := map[string]string{"window": "10000", "script": "6000000"}[name] // more than fits at once
			d.do("recv", "out", "--count", count)
		})
	}
}

func TestAHostStaysSmallWhateverWaitsForIt(t *testing.T) {
	t.Parallel()
	inputs, each := 16, 150_000
	if testkit.Raced {
		each /= 10 // its memory is not judged
	}
	server := newDevice(t, "server").found("storage")
	board := newDevice(t, "board").join(server, "sensor")
	var program, values strings.Builder
	for n := range inputs {
		fmt.Fprintf(&program, "input \"i%d\" { type = { n = int, on = bool } }\nmap \"m%[1]d\" {\nfrom = i%[1]d\nto = value.n\nneeds = [\"sensor\"]\n}\noutput \"o%[1]d\" { from = m%[1]d }\n", n)
	}
	for n := range each {
		fmt.Fprintf(&values, "{\"n\":%d,\"on\":true}\n", n)
	}
	server.deploy(program.String())
	board.kill()
	var senders sync.WaitGroup
	for n := range inputs {
		senders.Go(func() { expect(t, 0, "saved", values.String(), "send", fmt.Sprint("i", n), "--dir", server.dir) })
	}
	senders.Wait()
	board.run()
	for n := range inputs {
		server.do("recv", fmt.Sprint("o", n), "--count", fmt.Sprint(each))
	}
	for _, d := range []*device{server, board} {
		if peak := d.peakMiB(); peak > 128 && !testkit.Raced {
			t.Errorf("%s took %d MiB", d.name, peak)
		} else {
			t.Logf("%s took %d MiB", d.name, peak)
		}
	}
}

func TestClientsThatDoNotReadCostAHostLittle(t *testing.T) {
	t.Parallel()
	d := newDevice(t, "one").found("storage")
	d.deploy(relayProgram)
	c := issue(t, d.dir, "owner")
	watch := func() *http.Response {
		response := c.open("GET /v1/watch/out", "")
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	for range 40 {
		watch()
	}
	d.send("in", strings.Repeat(noise(16<<20-100), 3))
	d.do("recv", "out", "--count", "3")
	time.Sleep(3 * time.Second)
	if peak := d.peakMiB(); peak > 600 && !testkit.Raced {
		t.Errorf("the host took %d MiB", peak)
	} else {
		t.Logf("the host took %d MiB", peak)
	}
	for range 300 {
		if response := watch(); response.StatusCode != http.StatusOK {
			if c.finish(response, http.StatusTooManyRequests, "at most 256 streams"); response.Header.Get("Retry-After") == "" {
				t.Error("the refusal gives no time to retry")
			}
			return
		}
	}
	t.Error("no stream was refused")
}

func TestIdleConnectionsKeepNobodyOut(t *testing.T) {
	t.Parallel()
	d := newDevice(t, "one").found("storage")
	for range 3000 {
		conn, err := net.Dial("tcp", d.listen)
		must(t, err)
		defer conn.Close()
	}
	d.do("status")
}

func TestModulesCountAgainstABodysMemory(t *testing.T) {
	t.Parallel()
	d := newDevice(t, "one").found("storage")
	folder := t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "m.wasm"), idleModule, 0o600))
	program := "input \"in\" { type = int }\n"
	for _, name := range []string{"first", "second"} {
		program += fmt.Sprintf("wasm %q {\nfrom = in\ntype = int\nmodule = \"m.wasm\"\nmemory_mib = 40\n}\n", name)
	}
	must(t, os.WriteFile(filepath.Join(folder, "program.hcl"), []byte(program), 0o600))
	d.do("allow", "memory", "64MiB")
	attempt(t, "", "deploy", filepath.Join(folder, "program.hcl"), "--dir", d.dir)
	d.awaitRefusal("second", "does not fit in the 64 MiB")
	d.do("allow", "memory", "100MiB")
	d.await("both modules to run", func(s bodyline.Status) bool { return s.Settled && len(s.Refused) == 0 })
}

func TestAValueThatNeedsMoreThanABodysMemoryWaitsForMore(t *testing.T) {
	t.Parallel()
	d := newDevice(t, "one").found("storage")
	d.do("allow", "memory", "8MiB")
	d.deploy("input \"in\" { type = int }\nmap \"big\" {\nfrom = in\nto = length(range(value))\n}\noutput \"out\" { from = big }")
	d.send("in", "1000000")
	d.awaitRefusal("big", "needs more than the 8 MiB")
	d.do("allow", "memory", "100MiB")
	expect(t, 0, "1000000", "", "recv", "out", "--count", "1", "--dir", d.dir)
}

// idleModule exports a memory, and a process that does nothing.
var idleModule = []byte("\x00asm\x01\x00\x00\x00\x01\x04\x01\x60\x00\x00\x03\x02\x01\x00\x05\x03\x01\x00\x01" +
	"\x07\x14\x02\x06memory\x02\x00\x07process\x00\x00\x0a\x04\x01\x02\x00\x0b")
