package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/godbus/dbus/v5"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// systemctl and loginctl are stand-ins here, so no real service manager is touched.
func TestTheServiceIsOneCommand(t *testing.T) {
	t.Parallel()
	home := filepath.Join(t.TempDir(), "50% Küche")
	Must(t, os.Mkdir(home, 0o700))
	binary, calls := filepath.Join(home, "bodyline"), filepath.Join(home, "calls")
	if output, err := exec.Command("cp", os.Args[0], binary).CombinedOutput(); err != nil {
		t.Fatal(err, string(output))
	}
	for _, tool := range []string{"systemctl", "loginctl"} {
		Must(t, os.Symlink(Write(t, tool, "#!/bin/sh\necho "+tool+` "$@" >>"$XDG_CONFIG_HOME/calls"`+"\n"), filepath.Join(home, tool)))
		Must(t, os.Chmod(filepath.Join(home, tool), 0o700))
	}
	d := NewDevice(t, `my "$HOME"`)
	d.Name = "home"
	Launchers.Store(d.Dir, []string{"env", "PATH=" + home, "XDG_CONFIG_HOME=" + home, binary})
	Expect(t, 1, "not a host's folder", "", "service", "install", "--dir", d.Dir)
	d.Found("storage")
	Expect(t, 1, "already running", "", "service", "install", "--dir", d.Dir)
	Expect(t, 2, "flags of `bodyline run`", "", "service", "install", "--dir", d.Dir, "--", "--capcity", "9")
	d.Host.Stop()

	install := Start(t, "service", "install", "--dir", d.Dir, "--", "--capacity", "9")
	Eventually(t, "the service started", func() bool {
		said, _ := os.ReadFile(calls)
		return strings.Contains(string(said), "restart")
	})
	d.Run()
	install.LineWith("at every boot")
	path := filepath.Join(home, "systemd", "user", "bodyline.service")
	if unit := Read(t, path); !strings.Contains(unit, `/50%% Küche/bodyline" "run" "--dir" "`) || !strings.Contains(unit, `/my \"$$HOME\"" "--watch-sleep" "--capacity" "9"`) {
		t.Errorf("the unit is:\n%s", unit)
	}
	t.Run("verify", func(t *testing.T) {
		if _, err := exec.LookPath("systemd-analyze"); err != nil {
			t.Skip("systemd-analyze is not installed")
		}
		verify := exec.Command("systemd-analyze", "verify", "--user", Write(t, "bodyline.service", Read(t, path)))
		verify.Env = append(os.Environ(), "XDG_RUNTIME_DIR="+t.TempDir())
		if output, err := verify.CombinedOutput(); err != nil || strings.Contains(string(output), "bodyline.service") {
			t.Errorf("%v\n%s", err, output)
		}
	})

	d.Do("service", "remove")
	Expect(t, 1, "no service is installed", "", "service", "remove", "--dir", d.Dir)
	const want = "loginctl enable-linger\nsystemctl --user daemon-reload\nsystemctl --user enable bodyline.service\n" +
		"systemctl --user restart bodyline.service\nsystemctl --user disable --now bodyline.service\nsystemctl --user daemon-reload\n"
	if got := Read(t, calls); got != want {
		t.Errorf("it ran:\n%s", got)
	}
}

// logind stands in for systemd-logind, on a message bus of the test's own.
type logind struct {
	t       *testing.T
	address string
	bus     *dbus.Conn
	locks   chan [2]*os.File
	// busy is set while a sleep is under way, and refused counts the locks that were asked for meanwhile.
	busy    atomic.Bool
	refused atomic.Int64
}

func newLogind(t *testing.T) *logind {
	if _, err := exec.LookPath("dbus-daemon"); err != nil {
		t.Skip("dbus-daemon is not installed")
	}
	config := Write(t, "bus.conf", fmt.Sprintf(`<busconfig><listen>unix:dir=%s</listen><policy context="default">
		<allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`, os.TempDir()))
	daemon := exec.Command("dbus-daemon", "--nofork", "--print-address", "--config-file", config)
	stdout, err := daemon.StdoutPipe()
	Must(t, err)
	Must(t, daemon.Start())
	t.Cleanup(func() {
		Must(t, daemon.Process.Signal(syscall.SIGTERM))
		_ = daemon.Wait()
	})
	address, err := bufio.NewReader(stdout).ReadString('\n')
	Must(t, err)
	l := &logind{t: t, address: strings.TrimSpace(address), locks: make(chan [2]*os.File, 2)}
	l.bus, err = dbus.Connect(l.address, dbus.WithContext(t.Context()))
	Must(t, err)
	Must(t, l.bus.Export(l, "/org/freedesktop/login1", "org.freedesktop.login1.Manager"))
	_, err = l.bus.RequestName("org.freedesktop.login1", 0)
	Must(t, err)
	return l
}

// Inhibit gives out one end of a pipe, as logind does. The lock is held until that is closed.
// The real one asks for the right to handle the lid if a lock is for two things, and a service lacks that.
func (l *logind) Inhibit(what, _, _, mode string) (dbus.UnixFD, *dbus.Error) {
	if l.busy.Load() {
		l.refused.Add(1)
		return 0, dbus.NewError("org.freedesktop.login1.OperationInProgress", nil)
	}
	ours, theirs, err := os.Pipe()
	if err != nil || what != "sleep" && what != "shutdown" || mode != "delay" {
		return 0, &dbus.ErrMsgInvalidArg
	}
	descriptor := dbus.UnixFD(theirs.Fd())
	l.locks <- [2]*os.File{ours, theirs}
	return descriptor, nil
}

func (l *logind) announce(signal string, begins bool) {
	Must(l.t, l.bus.Emit("/org/freedesktop/login1", "org.freedesktop.login1.Manager."+signal, begins))
}

// delay announces a sleep or a shutdown, waits for the hand-over with left, and then for both locks to be released.
func (l *logind) delay(signal string, left func()) {
	l.t.Helper()
	Eventually(l.t, "a lock on sleep and one on shutdown", func() bool { return len(l.locks) == 2 })
	locks := [][2]*os.File{<-l.locks, <-l.locks}
	l.announce(signal, true)
	left()
	for _, lock := range locks {
		Must(l.t, lock[1].Close())
		Must(l.t, lock[0].SetReadDeadline(time.Now().Add(Patience)))
		_, err := io.ReadAll(lock[0])
		Must(l.t, err)
	}
}

func TestALaptopHandsOverBeforeItSleeps(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	logind := newLogind(t)
	laptop := NewDevice(t, "laptop", "env", "DBUS_SYSTEM_BUS_ADDRESS="+logind.address).Found("storage,sensor,display", "--watch-sleep")
	laptop.Do("deploy", Sums)
	server := NewDevice(t, "server").Join(laptop, "storage,sensor")
	NewDevice(t, "pi").Join(laptop, "storage")
	for night := 1; night <= 2; night++ {
		server.Await("the laptop at work", func(s bodyline.Status) bool {
			return s.Settled && s.Survives == 1 && s.Placement["screen"] == "laptop"
		})
		SendNumbers(t, laptop.Dir, night, night)
		logind.delay("PrepareForSleep", func() {
			server.Await("the laptop idle", func(s bodyline.Status) bool {
				return s.Settled && s.Members[0].Sleeper && s.Leader != "laptop" && s.Placement["numbers"] == "server" && s.Placement["total"] != "laptop"
			})
		})
		logind.announce("PrepareForSleep", false)
		ReceiveSums(t, server.Dir, night, night)
	}
}

func TestALaptopThatSleepsAgainAtOnceGoesOnWatching(t *testing.T) {
	t.Parallel()
	logind := newLogind(t)
	NewDevice(t, "laptop", "env", "DBUS_SYSTEM_BUS_ADDRESS="+logind.address).Found("storage", "--watch-sleep")
	logind.delay("PrepareForSleep", func() {})
	logind.busy.Store(true)
	logind.announce("PrepareForSleep", false)
	logind.announce("PrepareForSleep", true)
	Eventually(t, "a refusal", func() bool { return logind.refused.Load() > 0 })
	logind.busy.Store(false)
	logind.announce("PrepareForSleep", false)
	logind.delay("PrepareForSleep", func() {})
}

func TestAHostRunsWithoutLogind(t *testing.T) {
	t.Parallel()
	d := NewDevice(t, "home", "env", "DBUS_SYSTEM_BUS_ADDRESS=unix:path="+filepath.Join(t.TempDir(), "absent"))
	d.Found("storage", "--watch-sleep").Do("status", "--wait")
}

func TestAHolderLearnsFromLogindThatItsMachineReboots(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := Nightfall(t)
	logind := newLogind(t)
	launcher, _ := Launchers.Load(pi.Dir)
	Launchers.Store(pi.Dir, slices.Insert(launcher.([]string), 1, "DBUS_SYSTEM_BUS_ADDRESS="+logind.address))
	pi.Host.Stop()
	pi.Run("--watch-sleep").Await("a majority", LedBy("server", "pi"))
	logind.delay("PrepareForShutdown", func() {})
	pi.Host.Stop()
	pi.Reboot().Await("a majority", HasMajority)
	ReceiveSums(t, server.Dir, 1, 3)
}
