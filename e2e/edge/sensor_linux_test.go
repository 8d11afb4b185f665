package edge

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// wire lets a host run commands and use some folders.
func (h *home) wire(host string, folders ...string) {
	h.t.Helper()
	for _, folder := range folders {
		h.on(host, "", "folder", "add", folder)
	}
	h.on(host, "", "offer", "--add", "files,exec,sensor")
}

func TestACommandsLastLinesAreKeptButNotItsHalfLine(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := up(t, 3, `
sensor "meter" { command = ["sh", "-c", "printf 'a\\nb\\nc\\nhal'; exit 1"] }
output "out" { from = meter }`)
	h.wire("host2")
	equal(t, h.recv("out", 9), strings.Fields(strings.Repeat(`"a" "b" "c" `, 3))...)
}

func TestAFlakySensorStaysAndADeadOneIsRefused(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	count := filepath.Join(t.TempDir(), "count")
	h := up(t, 1, `
sensor "meter" {
  every   = "50ms"
  type    = int
  command = ["sh", "-c", %q, %q]
}
output "out" { from = meter }`, `echo >>$0; n=$(wc -l <$0); [ -e $0.dead -o $((n % 4)) = 0 ] && { echo no answer >&2; exit 1; }; echo $n`, count)
	h.wire("host1")
	equal(t, h.recv("out", 1), "1")
	epoch := h.status().Epoch
	equal(t, h.recv("out", 12), strings.Fields("2 3 5 6 7 9 10 11 13 14 15 17")...)
	if failure := h.recv("errors", 4)[3]; !strings.Contains(failure, "no answer") || h.status().Epoch != epoch {
		t.Fatalf("the error stream has %s, and the epoch went from %d to %d", failure, epoch, h.status().Epoch)
	}
	must(t, os.WriteFile(count+".dead", nil, 0o600))
	h.awaitRefusal("meter", "no answer")
}

func TestASerialPortAcrossARestartAndAReplacedPipe(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	folder, port := t.TempDir(), testkit.NewPort(t)
	name := filepath.Join(folder, "meter")
	must(t, os.Symlink(port.Path, name))
	h := up(t, 1, `
sensor "meter" {
  file = "meter"
  type = float
}
output "out" { from = meter }`)
	port.Send("13.2\n1013.3\n")
	h.wire("host1", folder, port.Path)
	equal(t, h.recv("out", 1), "1013.3")
	port.Send("21.5\r21")
	equal(t, h.recv("out", 1), "21.5")
	h.signal("host1", syscall.SIGTERM)
	for host.Running(filepath.Join(h.dir, "host1")) {
		time.Sleep(10 * time.Millisecond)
	}
	port.Send("8\r\n219\r\n")
	h.restart("host1")
	equal(t, h.recv("out", 1), "219")

	for _, reading := range []string{"1", "2"} {
		must(t, unix.Mkfifo(name+".new", 0o600))
		must(t, os.Rename(name+".new", name))
		go func() { _ = os.WriteFile(name, []byte(reading+"\n"), 0) }()
		equal(t, h.recv("out", 1), reading)
	}
	must(t, os.Remove(name))
	h.awaitRefusal("meter", "no such file")
}

func TestAListOfDevicesOffersItsEntries(t *testing.T) {
	t.Parallel()
	mtu, err := os.ReadFile("/sys/class/net/lo/mtu")
	must(t, err)
	h := up(t, 1, `
sensor "meter" {
  file  = "lo/mtu"
  every = "1s"
  type  = int
}
output "out" { from = meter }`)
	h.wire("host1", "/sys/class/net")
	equal(t, h.recv("out", 1), strings.TrimSpace(string(mtu)))
}

func TestACommandAndItsChildrenDieWithTheirHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, child := range map[string]string{"in its group": "sleep 50", "in another": "timeout 50 env -i sleep 50", "in another session": "setsid sleep 50"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			killHostOf(t, child)
		})
	}
}

// killHostOf kills a host while its command waits for a child, which must then end.
func killHostOf(t *testing.T, command string) {
	note := filepath.Join(t.TempDir(), "pid")
	h := up(t, 1, `
input "in" { type = int }
exec "slow" {
  from    = in
  timeout = "1m"
  command = ["sh", "-c", "%s & sleep 0.2; echo $! >$0; wait", %q]
}`, command, note)
	h.wire("host1")
	h.send(1, 1)
	var child int
	h.eventually("the command runs", func() bool {
		text, _ := os.ReadFile(note)
		_, err := fmt.Sscanln(string(text), &child)
		return err == nil
	})
	h.signal("host1", syscall.SIGKILL)
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		if state, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", child)); err != nil || strings.Contains(string(state), ") Z") {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the command's child outlived the host")
		}
	}
}

func TestOddPayloadsReachATornSpreadsheet(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	sheet := filepath.Join(folder, "diary.csv")
	must(t, os.WriteFile(sheet, []byte("2025-12"), 0o600))
	h := up(t, 1, `
zone = "Europe/Berlin"
sensor "meter" {
  command = ["sh", "-c", "printf \"$0\"; sleep 60", %q]
  type    = { at = time, t = float, e = optional(float), n = int, note = string }
}
file "diary" {
  from = meter
  path = "diary.csv"
  line = "${value.at},${fixed(value.t, 1)},${value.e},${value.n},${value.note}"
}`, `{"at":"2026-01-01 07:15","t":-0.04,"e":inf,"n":1e3,"room":"K\374che","note":"=1+1"}\000\n`)
	h.wire("host1", folder)
	var text []byte
	h.eventually("the line is written", func() bool {
		text, _ = os.ReadFile(sheet)
		return strings.Contains(string(text), "1+1\n")
	})
	equal(t, strings.Fields(string(text)), "2025-12", "2026-01-01T06:15:00Z,0.0,null,1000,'=1+1")
}

func TestAnAnswerIsAsOldAsTheValueThatAskedForIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := up(t, 1, `
input "in" { type = int }
exec "look" {
  from    = in
  command = ["sh", "-c", "sleep 1.2; echo 1"]
  payload = int
  emit    = value
  type    = float
}
log "late" {
  from   = look
  expiry = "1s"
}
exec "timely" {
  from    = look
  command = ["echo", "done"]
  expiry  = "5m"
}
output "out" { from = timely }`)
	h.wire("host1")
	h.send(1, 1)
	equal(t, h.recv("out", 1), `"done"`)
	if failure := h.recv("errors", 1)[0]; !strings.Contains(failure, "expired") {
		t.Fatalf("errors has %s", failure)
	}
}
