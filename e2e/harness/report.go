package harness

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const smokeAlarm = `
input "smoke" { type = bool }
notify "alarm" {
  from       = smoke
  url_secret = "ntfy-url"
}
display "panel" { from = smoke }
`

func stopping(s bodyline.Status) (all string) {
	for _, m := range s.Members {
		if m.Stops == nil {
			continue
		}
		if all += " " + m.Name + ":"; m.Stops.Majority {
			all += " majority"
		}
		if m.Stops.MQTT {
			all += " MQTT"
		}
		for _, some := range m.Stops.Components {
			all += " " + strings.Join(some.Names, " ")
		}
	}
	return strings.TrimSpace(all)
}

func (d *Device) AwaitStops(want string) {
	d.T.Helper()
	d.Await(want, func(s bodyline.Status) bool { return !s.StopsUnknown && stopping(s) == want })
}

// FragileHome has a smoke alarm whose secret is only on the Pi.
func FragileHome(t *testing.T, url string) (server, pi, board *Device) {
	server = Mains(t, "server").Found("storage,display", "--mqtt", VacantAddr(t))
	pi, board = Mains(t, "pi").Join(server, "storage"), Mains(t, "board").Join(server, "storage")
	board.HeldBy("server", "pi", "board")
	Expect(t, 0, "", url, "secret", "set", "ntfy-url", "--on", "pi", "--dir", board.Dir)
	server.Deploy(smokeAlarm)
	board.AwaitStops("server: MQTT panel pi: alarm")
	return server, pi, board
}

var Eventually = testkit.Poller(100*time.Millisecond, Patience)

func AwaitHealth(t *testing.T, dir string, status int, saying string) {
	t.Helper()
	var last Result
	Eventually(t, "health say "+saying, func() bool {
		r := Attempt(t, "", "health", "--dir", dir)
		if r != last {
			t.Log(r.Stdout, r.Stderr)
		}
		last = r
		return r.Status == status && strings.Contains(r.Stdout, saying)
	})
}

// Freeze returns once the host's process has stopped. It goes on when the test ends.
func (d *Device) Freeze() {
	d.Signal(syscall.SIGSTOP)
	d.T.Cleanup(func() { d.Signal(syscall.SIGCONT) })
	_, err := syscall.Wait4(d.Host.Cmd.Process.Pid, nil, syscall.WUNTRACED, nil)
	Must(d.T, err)
}
