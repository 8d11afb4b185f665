package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// systemctl and loginctl are stand-ins here, so no real service manager is touched.
func TestTheRelayIsAServiceOfItsOwn(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	binary, calls := filepath.Join(home, "bodyline"), filepath.Join(home, "calls")
	copyProgram := func(from, to string) { must(t, exec.Command("install", from, to).Run()) }
	copyProgram(os.Args[0], binary)
	for _, tool := range []string{"systemctl", "loginctl"} {
		copyProgram(write(t, tool, "#!/bin/sh\necho "+tool+` "$@" >>"$XDG_CONFIG_HOME/calls"`+"\n"), filepath.Join(home, tool))
	}
	d := newDevice(t, "relay")
	launchers.Store(d.dir, []string{"env", "PATH=" + home, "XDG_CONFIG_HOME=" + home, binary})
	expect(t, 2, "flags of `bodyline relay`", "", "relay", "service", "install", "--dir", d.dir, "--", "--opne")

	install := start(t, "relay", "service", "install", "--dir", d.dir, "--", "--listen", d.listen)
	eventually(t, "the service started", func() bool {
		said, _ := os.ReadFile(calls)
		return strings.Contains(string(said), "restart bodyline-relay.service")
	})
	relayOn(d)
	install.lineWith("The relay runs now")
	if unit := read(t, filepath.Join(home, "systemd", "user", "bodyline-relay.service")); !strings.Contains(unit, `"relay" "--dir" "`+d.dir+`" "--listen"`) {
		t.Errorf("the unit is:\n%s", unit)
	}
	expect(t, 0, "Stopped the relay", "", "relay", "service", "remove", "--dir", d.dir)
}
