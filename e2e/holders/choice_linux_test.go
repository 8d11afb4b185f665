package holders

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// terminalWith returns a terminal at which a line has been typed.
func terminalWith(t *testing.T, line string) *os.File {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip("this machine has no terminals:", err)
	}
	t.Cleanup(func() { keyboard.Close() })
	Must(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	Must(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	Must(t, err)
	t.Cleanup(func() { terminal.Close() })
	_, err = fmt.Fprintln(keyboard, line)
	Must(t, err)
	return terminal
}

func TestAJoinAtATerminalAsksForTheHolders(t *testing.T) {
	t.Parallel()
	server := Mains(t, "server").Found("storage")
	laptop, code := Portable(t, "laptop"), server.Invite()
	for _, c := range []struct{ typed, choice string }{{"", ""}, {"yes", ""}, {" One", "one"}} {
		join := Command(t, joining(laptop, code, "storage")...)
		join.Stdin = terminalWith(t, c.typed)
		said, err := join.CombinedOutput()
		if !strings.Contains(string(said), "one or three?") || !strings.Contains(string(said), "disk dies") || (err == nil) != (c.choice != "") {
			t.Fatalf("the answer %q gave %v:\n%s", c.typed, err, said)
		}
		if got := chosen(server); got != c.choice {
			t.Fatalf("the answer %q chose %q", c.typed, got)
		}
	}
}

const sleepQuestion = "Does this machine sleep"

// typing runs a command at a terminal, and returns what it said.
func typing(t *testing.T, lines string, args ...string) string {
	t.Helper()
	command := Command(t, args...)
	command.Stdin = terminalWith(t, lines)
	said, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, said)
	}
	return string(said)
}

// journal/bugs/laptops-take-the-majority.md
func TestLaptopsWithoutAVisibleBatteryLeaveTheMajorityAtHome(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	server := Mains(t, "server").Found("storage,sensor,display")
	laptop1, laptop2 := Mains(t, "laptop1"), Mains(t, "laptop2")
	for _, laptop := range []*Device{laptop1, laptop2} {
		typing(t, "y\nthree", joining(laptop, server.Invite(), "storage")...)
		laptop.Run()
	}
	server.Do("deploy", Sums)
	server.HeldBy("server", "laptop1", "laptop2")
	Mains(t, "board1").Join(server, "sensor")
	Mains(t, "board2").Join(server, "sensor")
	server.HeldBy("server", "board1", "board2")
	SendNumbers(t, server.Dir, 1, 3)
	laptop1.Host.Stop()
	laptop2.Host.Stop()
	SendNumbers(t, server.Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

func TestAHostIsAskedOnceWhetherItSleeps(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		typed             string
		flags             []string
		asked, asksAgain  bool
		battery, isMarked bool
	}{
		"yes":                {typed: "Yes", asked: true, isMarked: true},
		"no":                 {typed: "n", asked: true},
		"no answer":          {asked: true, asksAgain: true},
		"a script":           {flags: []string{"--json"}, asksAgain: true},
		"the flag":           {flags: []string{"--sleeps"}, isMarked: true},
		"a battery":          {battery: true, isMarked: true},
		"a laptop as server": {battery: true, flags: []string{"--sleeps=false"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, host := Mains(t, "server").Found("storage"), Mains(t, "host")
			if c.battery {
				host.WithBattery()
			}
			said := typing(t, c.typed, append(joining(host, server.Invite(), "storage", "--holders", "three"), c.flags...)...)
			if strings.Contains(said, sleepQuestion) != c.asked {
				t.Errorf("the join said:\n%s", said)
			}
			if s := server.Await("two members", func(s bodyline.Status) bool { return len(s.Members) == 2 }); s.Members[1].Sleeper != c.isMarked {
				t.Errorf("the host is listed as %+v", s.Members[1])
			}
			if said := typing(t, "", "init", "--another", "--dir", host.Dir); strings.Contains(said, sleepQuestion) != c.asksAgain {
				t.Errorf("a later init said:\n%s", said)
			}
		})
	}
}
