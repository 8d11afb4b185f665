package harness

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

// Alone runs the sums program on one host that offers everything. Its wrapper is as for NewDevice.
func Alone(t *testing.T, wrapper ...string) (dir string, host *Process) {
	t.Helper()
	dir = filepath.Join(t.TempDir(), "one")
	Launchers.Store(dir, append(wrapper, binary))
	Succeed(t, "init", "--dir", dir, "--name", "one", "--offer", "storage,sensor,display", "--listen", "127.0.0.1:0")
	host = RunHost(t, dir)
	Expect(t, 0, "Deployed", "", "deploy", Sums, "--dir", dir)
	return dir, host
}

// HoldersWithSums returns a Body that has saved the numbers 1 to 3.
func HoldersWithSums(t *testing.T) (a, b, c *Device) {
	t.Parallel()
	return SumsOnThree(t)
}

func SumsOnThree(t *testing.T) (a, b, c *Device) {
	a = LabDevice(t, "a", 0).OnBoard("").Found("storage,sensor,display")
	b = LabDevice(t, "b", 0).OnBoard("").Join(a, "storage")
	c = LabDevice(t, "c", 0).OnBoard("").Join(a, "storage")
	a.Do("deploy", Sums)
	for _, d := range []*Device{a, b, c} {
		d.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })
	}
	SendNumbers(t, a.Dir, 1, 3)
	return a, b, c
}

// Nightfall returns a home that has saved the numbers 1 to 3, and whose laptop has then gone.
func Nightfall(t *testing.T) (server, pi, laptop *Device) {
	t.Parallel()
	server = Mains(t, "server").Found("storage,sensor,display")
	pi = Mains(t, "pi").Join(server, "storage,sensor,display")
	laptop = Portable(t, "laptop").Join(server, "storage,sensor,display")
	server.Do("deploy", Sums)
	pi.HeldBy("server", "pi", "laptop")
	SendNumbers(t, server.Dir, 1, 3)
	laptop.Host.Stop()
	pi.Await("the night", func(s bodyline.Status) bool { return s.Settled && !s.Members[2].Up })
	return server, pi, laptop
}

// WithRemote is Nightfall for a home whose third holder is then a host 20 ms away.
func WithRemote(t *testing.T) (server, pi, coop *Device) {
	server, pi, _ = Nightfall(t)
	_, recipient := BackupKey(t)
	server.Do("set", "backup-key", recipient)
	invited := Attempt(t, "", "invite", "--remote", "--dir", server.Dir)
	if !strings.Contains(invited.Stderr, "cannot read this Body's data") {
		t.Fatalf("the owner is not told: %+v", invited)
	}
	coop = Mains(t, "coop")
	coop.Impose("link", "20ms")
	coop.Enrol(strings.TrimSpace(invited.Stdout), "storage,sensor,display")
	coop.Run().Await("its seat, beside two whose names it lacks", func(s bodyline.Status) bool {
		return s.Settled && len(s.Holders) == 3 && s.Holders[2] == "coop" && !slices.Contains(s.Holders, "server")
	})
	server.HeldBy("server", "pi", "coop")
	server.Await("a margin", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 && s.SleepRisk == "" })
	return server, pi, coop
}

// WithLaptop returns the only holder of a Body, and a member that can come and go.
func WithLaptop(t *testing.T) (pi, laptop *Device) {
	pi = LabDevice(t, "pi", 0).Found("storage")
	laptop = LabDevice(t, "laptop", 0).Join(pi, "storage")
	pi.Deploy(PassOn(1))
	laptop.AwaitUp("pi")
	return pi, laptop
}

const smokeAlarm = `
input "smoke" { type = bool }
notify "alarm" {
  from       = smoke
  url_secret = "ntfy-url"
}
display "panel" { from = smoke }
`

// FragileHome has a smoke alarm whose secret is only on the Pi.
func FragileHome(t *testing.T, url string) (server, pi, board *Device) {
	server = Mains(t, "server").Found("storage,display", "--mqtt", VacantAddr(t))
	pi, board = Mains(t, "pi").Join(server, "storage"), Mains(t, "board").Join(server, "storage")
	board.HeldBy("server", "pi", "board")
	Expect(t, 0, "", url, "secret", "set", "ntfy-url", "--on", "pi", "--dir", board.Dir)
	server.Deploy(smokeAlarm)
	board.AwaitStops("server: panel pi: alarm") // Nothing uses the broker yet.
	server.Deploy(smokeAlarm + "mqtt_in \"door\" {\ntopic = \"door\"\ntype = bool\n}")
	board.AwaitStops("server: MQTT panel pi: alarm")
	return server, pi, board
}

// GuestOn makes a Body of one new device and the shared one.
func GuestOn(t *testing.T, shared *Device, offers string) (guest *Device, body string) {
	guest = NewDevice(t, "guest").Found("storage")
	return guest, Fetch[bodyline.Membership](t, "join", guest.Invite(), "--name", shared.Name, "--offer", offers, "--dir", shared.Dir).Body
}
