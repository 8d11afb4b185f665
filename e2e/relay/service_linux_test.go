package relay

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
)

// systemctl and loginctl are stand-ins here, so no real service manager is touched.
func TestTheRelayIsAServiceOfItsOwn(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	binary, calls := filepath.Join(home, "bodyline"), filepath.Join(home, "calls")
	copyProgram := func(from, to string) { Must(t, exec.Command("install", from, to).Run()) }
	copyProgram(os.Args[0], binary)
	for _, tool := range []string{"systemctl", "loginctl"} {
		copyProgram(Write(t, tool, "#!/bin/sh\necho "+tool+` "$@" >>"$XDG_CONFIG_HOME/calls"`+"\n"), filepath.Join(home, tool))
	}
	d := NewDevice(t, "relay")
	Launchers.Store(d.Dir, []string{"env", "PATH=" + home, "XDG_CONFIG_HOME=" + home, binary})
	Expect(t, 2, "flags of `bodyline relay`", "", "relay", "service", "install", "--dir", d.Dir, "--", "--opne")

	install := Start(t, "relay", "service", "install", "--dir", d.Dir, "--", "--listen", d.Listen)
	Eventually(t, "the service started", func() bool {
		said, _ := os.ReadFile(calls)
		return strings.Contains(string(said), "restart bodyline-relay.service")
	})
	RelayOn(d)
	install.LineWith("The relay runs now")
	if unit := Read(t, filepath.Join(home, "systemd", "user", "bodyline-relay.service")); !strings.Contains(unit, `"relay" "--dir" "`+d.Dir+`" "--listen"`) {
		t.Errorf("the unit is:\n%s", unit)
	}
	Expect(t, 0, "Stopped the relay", "", "relay", "service", "remove", "--dir", d.Dir)
}
