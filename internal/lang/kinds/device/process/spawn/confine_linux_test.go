package spawn

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// TestMain lets the test's own program serve as a command that dials the network and address in its arguments,
// or as one that renames a file without falling back on a copy.
func TestMain(m *testing.M) {
	if os.Args[0] == "./rename" {
		if err := os.Rename(os.Args[1], os.Args[2]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	if os.Args[0] != "dial" {
		os.Exit(m.Run())
	}
	if _, err := net.Dial(os.Args[1], os.Args[2]); err != nil {
		os.Exit(1)
	}
}

func cannotConfineHere(t *testing.T) bool {
	if t.Parallel(); !CanConfine() {
		t.Skip("this system cannot confine commands")
	}
	return testkit.AsOrdinaryUser(t)
}

func succeeds(t *testing.T, c Command, confinement *Confinement) bool {
	c.Confinement, c.Env = confinement, append(slices.Clip(c.Env), "GORACE=atexit_sleep_ms=0")
	p, err := Start(c)
	must(t, err)
	finish(p)
	return p.Status.Success()
}

func TestAConfinedCommandUsesOnlyWhatIsListed(t *testing.T) {
	if cannotConfineHere(t) {
		return
	}
	own, shown, other := t.TempDir(), t.TempDir(), t.TempDir()
	for _, folder := range []string{shown, other} {
		must(t, os.WriteFile(filepath.Join(folder, "a"), []byte("text"), 0o600))
	}
	confinement := &Confinement{Read: append(slices.Clone(SystemFolders), shown), Write: []string{own}}
	for text, allowed := range map[string]bool{
		`mkdir $1/d && echo a >$1/d/a && mv $1/d/a $1/a && rm -r $1/d $1/a`: true,
		`cat $2/a >/dev/null`:                true,
		`echo a >/dev/stderr`:                true,
		`file=$(mktemp) && rm $file`:         true,
		`sleep 50 & kill $!`:                 true,
		`echo more >>$2/a`:                   false,
		`cat $3/a`:                           false,
		`ls $3`:                              false,
		`ln -sf $3/a $1/link && cat $1/link`: false,
		`ln -f $3/a $1/hard`:                 false,
		`kill -0 $4`:                         false,
		`kill -0 $PPID`:                      false,
		`true </proc/$4/environ`:             false,
		`[ -n "$DBUS_SESSION_BUS_ADDRESS" ]`: false,
	} {
		c, out := script(text, "script", own, shown, other, fmt.Sprint(os.Getpid()))
		c.Env = append(c.Env, "DBUS_SESSION_BUS_ADDRESS=none")
		if succeeds(t, c, confinement) != allowed || !succeeds(t, c, nil) {
			t.Errorf("%s: want it to work unconfined, and confined: %t. It printed %s", text, allowed, out)
		}
	}
}

func TestAConfinedCommandReadsTheMachinesGaugesAndNoOtherDevice(t *testing.T) {
	if _, err := os.Stat("/sys/class/net/lo"); err != nil {
		t.Skip("this system has no /sys")
	}
	if cannotConfineHere(t) {
		return
	}
	for text, allowed := range map[string]bool{
		`ls /sys/class/net && cat /sys/class/net/lo/statistics/rx_bytes`:                                                     true,
		`for d in /sys/class/thermal/* /sys/class/hwmon/* /sys/class/power_supply/*; do [ ! -e $d ] || ls $d/ || exit; done`: true,
		`cat /sys/class/mem/null/dev`: false,
		`ls /sys/fs`:                  false,
	} {
		c, out := script(text)
		if succeeds(t, c, &Confinement{Read: SystemFolders}) != allowed || !succeeds(t, c, nil) {
			t.Errorf("%s: want it to work unconfined, and confined: %t. It printed %s", text, allowed, out)
		}
	}
}

func TestAConfinedCommandGetsTheNetworkOnlyIfAllowedAndNoUnixSocket(t *testing.T) {
	if cannotConfineHere(t) {
		return
	}
	program, err := os.Executable()
	must(t, err)
	// A copy can be reached by its name, wherever the original lies.
	copied := filepath.Join(t.TempDir(), filepath.Base(program))
	must(t, exec.Command("cp", fmt.Sprintf("/proc/%d/exe", os.Getpid()), copied).Run())
	sockets, err := os.MkdirTemp("", "") // The name of a test's own folder is too long for a socket.
	must(t, err)
	defer os.RemoveAll(sockets)
	stream, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer stream.Close()
	datagrams, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	defer datagrams.Close()
	local, err := net.Listen("unix", filepath.Join(sockets, "a"))
	must(t, err)
	defer local.Close()
	for _, addr := range []net.Addr{stream.Addr(), datagrams.LocalAddr(), local.Addr()} {
		c := Command{Path: copied, Args: []string{"dial", addr.Network(), addr.String()}, Stdout: io.Discard, Stderr: io.Discard}
		read := append(slices.Clone(SystemFolders), copied)
		got := [3]bool{succeeds(t, c, nil), succeeds(t, c, &Confinement{Read: read, Network: true}), succeeds(t, c, &Confinement{Read: read})}
		if got != [3]bool{true, addr.Network() != "unix", false} {
			t.Errorf("%s was reached unconfined, with the network, and without: %v", addr.Network(), got)
		}
	}
}

func TestACommandThatCannotBeConfinedDoesNotRun(t *testing.T) {
	t.Parallel()
	c, _ := script("true")
	c.Confinement = &Confinement{Read: SystemFolders}
	if os.Geteuid() != 0 {
		c.Path = filepath.Join(t.TempDir(), "privileged")
		must(t, os.WriteFile(c.Path, []byte("#!/bin/sh\n"), 0o700))
		must(t, os.Chmod(c.Path, 0o700|os.ModeSetuid))
	}
	if _, err := Start(c); err == nil || CanConfine() && !strings.Contains(err.Error(), "as root") && !strings.Contains(err.Error(), "gains rights") {
		t.Fatalf("got %v", err)
	}
}
