package holders

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	. "github.com/hearthnet/bodyline/e2e/harness"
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
