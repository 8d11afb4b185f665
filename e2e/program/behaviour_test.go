package program

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const waits = "../testdata/waits.hcl"

// threeHolders runs the waits program from noon, with the value 1 waiting for ten minutes.
// The pi, which runs the timers, has a clock of its own.
func threeHolders(t *testing.T, offset, piOffset time.Duration) (server, laptop, pi *Device) {
	server = LabDevice(t, "server", offset).Found("storage")
	laptop = LabDevice(t, "laptop", offset).Join(server, "storage")
	server.Await("advice for two", func(s bodyline.Status) bool {
		return s.Settled && s.Survives == 0 && s.Advice == "add 1 more member"
	})
	pi = LabDevice(t, "pi", piOffset).Join(server, "storage,timers")
	server.Await("three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	pi.Do("deploy", waits)
	pi.Send("in", "1")
	Eventually(t, "the timer set", func() bool { return pi.Traffic().Components["later"].Timers == 1 })
	return server, laptop, pi
}

// checkEmitted checks how many values each component has given in all.
func checkEmitted(d *Device, want map[string]uint64) {
	d.T.Helper()
	traffic := d.Traffic()
	for name, count := range want {
		if got := traffic.Components[name].Out; got != count {
			d.T.Errorf("%s emitted %d values, want %d", name, got, count)
		}
	}
}

func TestWaitsOutlastAnEditAndAPowerCut(t *testing.T) {
	t.Parallel()
	offset := time.Until(noon)
	server, laptop, pi := threeHolders(t, offset, offset)
	if said := server.Deploy(strings.Replace(Read(t, waits), "value * 2", "value * 3", 1)); strings.Contains(said, "DISCARD") {
		t.Errorf("the edit %s", said)
	}
	checkEmitted(server, map[string]uint64{"later": 0, "alarm": 0})

	DownUntil(offset+time.Hour, server, laptop, pi)
	Expect(t, 0, "1\n", "", "recv", "delayed", "--count", "1", "--dir", laptop.Dir)
	Expect(t, 0, "2\n", "", "recv", "scaled", "--count", "1", "--dir", laptop.Dir)
	Expect(t, 0, "12:30:00Z", "", "recv", "alarms", "--count", "1", "--dir", laptop.Dir)
	Expect(t, 0, "skipped 1 run", "", "recv", "errors", "--count", "1", "--dir", laptop.Dir)

	pi.Kill()
	pi.Run().AwaitUp("server", "laptop")
	checkEmitted(pi, map[string]uint64{"later": 1, "alarm": 1, "chime": 0})
}

func TestABoardThatBootsIn1970MisfiresNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	offset := time.Until(noon)
	server, laptop, pi := threeHolders(t, offset, time.Until(time.Unix(0, 0)))
	pi.Impose("clock_offset", (offset + 365*24*time.Hour).String())
	server.Kill() // The pi is now half of the Body.
	pi.Await("a new leader", func(s bodyline.Status) bool { return s.Settled && s.Leader != "server" })
	pi.Send("in", "2")
	Eventually(t, "the second value taken", func() bool { return pi.Traffic().Components["later"].In == 2 })
	checkEmitted(pi, map[string]uint64{"later": 0, "alarm": 0})

	// The others are put forward an hour. That brings the date of the alarm, but shortens no wait.
	pi.Impose("clock_offset", time.Until(time.Unix(0, 0)).String())
	laptop.Impose("clock_offset", (offset + time.Hour).String())
	server.Impose("clock_offset", (offset + time.Hour).String())
	server.Run()
	Expect(t, 0, "2031-03-03T12:30:00Z", "", "recv", "alarms", "--count", "1", "--dir", laptop.Dir)
	checkEmitted(pi, map[string]uint64{"later": 0, "alarm": 1})

	// An hour truly passes. The pi, which boots in 1970 again, holds nothing up.
	pi.Kill()
	DownUntil(offset+2*time.Hour, server, laptop)
	pi.Run()
	Expect(t, 0, "1\n2\n", "", "recv", "delayed", "--count", "2", "--dir", laptop.Dir)
	checkEmitted(pi, map[string]uint64{"later": 2, "alarm": 1})
}

func TestStatusIsNotHealthyWhileWritesAreWedged(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server, laptop, pi := threeHolders(t, 0, 0)
	for _, d := range []*Device{server, laptop, pi} {
		d.Impose("disk_stalled", true)
	}
	send := Start(t, "send", "in", "--dir", pi.Dir)
	pi.Await("the stall named", func(s bodyline.Status) bool {
		_, _ = fmt.Fprintln(send.Stdin, 2) // Only a write can show that writes are wedged.
		return !s.Majority && !s.Settled && strings.Contains(s.Reason, "stalled")
	})
	Expect(t, 1, "\nbodyline: no progress for 3s", "", "status", "--wait", "--timeout", "3s", "--dir", pi.Dir)
	for _, d := range []*Device{server, laptop, pi} {
		d.Impose("disk_stalled", false)
	}
	Expect(t, 0, "yes, led by", "", "status", "--wait", "--dir", pi.Dir)
	pi.Send("in", "3")
}

func TestAFrozenWatcherHoldsNothingBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home := NewDevice(t, "home").Found("storage")
	home.Deploy("input \"in\" { type = string }\noutput \"out\" {\n  from = in\n  keep = 1\n}\n")
	watchers := []*Process{Start(t, "tap", "in", "out", "--dir", home.Dir), Start(t, "recv", "out", "--watch", "--dir", home.Dir)}
	for _, watcher := range watchers {
		for len(watcher.Lines) == 0 && !watcher.HasEnded() {
			home.Send("in", `"hello"`)
		}
		Must(t, watcher.Cmd.Process.Signal(syscall.SIGSTOP))
		defer func() { Must(t, watcher.Cmd.Process.Signal(syscall.SIGCONT)) }()
	}
	// This is far more than the sockets between them can hold.
	home.Send("in", strings.Repeat(`"`+strings.Repeat("x", 16<<10)+"\"\n", 3000))
	Eventually(t, "nothing kept for the watchers", func() bool { return home.Traffic().StoredBytes < 1<<20 })
}

func TestCheckAndDeployAgreeOnWordsWithoutQuotes(t *testing.T) {
	t.Parallel()
	dir, _ := Alone(t)
	for _, word := range []string{"off", "22:30", "2m"} {
		path := Write(t, "program.hcl", "input \"in\" { type = int }\nmap \"it\" {\n  from = in\n  to   = "+word+"\n}\n")
		checked, deployed := Attempt(t, "", "check", path), Attempt(t, "", "deploy", path, "--dir", dir)
		if checked != deployed || checked.Status != 2 || !strings.Contains(checked.Stderr, `"`+word+`"`) {
			t.Errorf("%s: check gave %+v, and deploy %+v", word, checked, deployed)
		}
	}
}

func TestAnIdleBodyWritesNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server, laptop, pi := threeHolders(t, time.Until(noon), time.Until(noon))
	files := func() string {
		var listing strings.Builder
		for _, d := range []*Device{server, laptop, pi} {
			Must(t, filepath.WalkDir(d.Dir, func(path string, entry fs.DirEntry, _ error) error {
				if info, err := entry.Info(); err == nil {
					fmt.Fprintln(&listing, path, info.Size(), info.ModTime())
				}
				return nil
			}))
		}
		return listing.String()
	}
	Eventually(t, "three seconds without a write", func() bool {
		before := files()
		time.Sleep(3 * time.Second)
		return files() == before
	})
}

func TestASlowBackupShowsItsProgress(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home := NewDevice(t, "home").Found("storage")
	home.Deploy("input \"in\" { type = string }\noutput \"out\" { from = in }\n")
	home.Send("in", `"`+strings.Repeat("x", 2<<20)+`"`)

	backup := Command(t, "backup", "-", "--dir", home.Dir)
	stdout, err := backup.StdoutPipe()
	Must(t, err)
	stderr, err := backup.StderrPipe()
	Must(t, err)
	Must(t, backup.Start())
	defer time.AfterFunc(Patience, func() { _ = backup.Process.Kill() }).Stop()
	said, _ := bufio.NewReader(stderr).ReadString('\n') // Until then, the backup waits for its reader.
	written, _ := io.Copy(io.Discard, stdout)
	if err := backup.Wait(); err != nil || !strings.Contains(said, "so far") || written < 2<<20 {
		t.Errorf("the backup said %q and wrote %d bytes: %v", said, written, err)
	}
}
