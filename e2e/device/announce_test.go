package device

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func announcedAt(t *testing.T, url string) (file string) {
	return Write(t, "house.hcl", fmt.Sprintf("variable \"armed\" {\n start = false\n announce = { broker = %q }\n}\n", url))
}

// See journal/bugs/broker-restart-erases-announcement.md.
func TestAValueIsAnnouncedAgainToABrokerThatHasForgottenIt(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t)
	dir, _ := Alone(t)
	Succeed(t, "deploy", announcedAt(t, broker.URL), "--dir", dir)
	announced := func() bool { return strings.Contains(Attempt(t, "", "discover", broker.URL).Stdout, "home_set_armed") }
	Eventually(t, "the announcement", announced)
	broker.Stop()
	broker.Restart()
	Eventually(t, "the announcement after the restart", announced)
}

// See journal/bugs/restore-leaves-announced-value-wrong.md.
func TestARecoveredBodyAnnouncesItsOwnValue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	outside := OpenBrokerHosts(t, 1)[0]
	dir, host := Alone(t)
	Succeed(t, "deploy", announcedAt(t, "mqtt://"+outside.Addr), "--dir", dir)
	Succeed(t, "deploy", Write(t, "viewer.hcl", `mqtt_in "heard" {
			topic = "bodyline/home/armed"
			type  = bool
		}
		changed "shown" { from = heard }
		output "out" { from = shown }`), "--dir", outside.Dir)
	Values(t, outside.Dir, "out", "false")
	file, heir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "heir")
	Succeed(t, "backup", file, "--dir", dir)
	Expect(t, 0, "", "true", "send", "armed", "--dir", dir)
	Values(t, outside.Dir, "out", "true")
	host.Stop()

	Succeed(t, "recover", file, "--dir", heir, "--listen", "127.0.0.1:0")
	RunHost(t, heir)
	Await(t, heir, "a settled Body", Settled)
	Succeed(t, "release", "--yes", "--dir", heir)
	Values(t, outside.Dir, "out", "false")
}

// See journal/bugs/announced-value-outlives-its-type.md.
func TestAnAnnouncedValueFollowsAChangeOfItsType(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	variable := func(lines string) string { return `variable "v" {; announce = true; ` + lines + ";}" }
	output := func(of string) string {
		return `input "in" { type = ` + of + ` }; output "v" {; from = in; announce = true;}`
	}
	for name, c := range map[string]struct{ before, input, sent, after, want string }{
		"migrated": {variable("start = 200"), "v", "215", variable("type = float; start = 20; migrate = state / 10"), "21.5"},
		"widened":  {variable(`type = enum("a", "b"); start = "a"`), "v", `"b"`, variable(`type = enum("a", "b", "c"); start = "a"`), "b"},
		"no state": {output("int"), "in", "7", output("float"), "7"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host := OpenBrokerHosts(t, 1)[0]
			deploy := func(program string) { Redeploy(t, host.Dir, strings.ReplaceAll(program, ";", "\n")) }
			viewer := ConnectWire(t, host.Addr, Lasting("viewer"))
			viewer.Subscribe("bodyline/home/v", 1)
			if deploy(c.before); c.input == "v" {
				NextPacket[*packets.Publish](viewer) // its start
			}
			Expect(t, 0, "saved", c.sent, "send", c.input, "--dir", host.Dir)
			viewer.Expect("bodyline/home/v", strings.Trim(c.sent, `"`))
			deploy(c.after)
			viewer.Expect("bodyline/home/v", c.want)
		})
	}
}

// See journal/bugs/announced-value-absent-after-rename.md.
func TestAnEntityGoesWithItsAnnounce(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	host := OpenBrokerHosts(t, 1)[0]
	deploy := func(announce bool) {
		Succeed(t, "deploy", Write(t, "house.hcl", fmt.Sprintf("variable \"armed\" {\n start = false\n announce = %v\n}\n", announce)), "--dir", host.Dir)
	}
	announced := func() bool {
		return strings.Contains(Attempt(t, "", "discover", "mqtt://"+host.Addr).Stdout, "home_set_armed")
	}
	deploy(true)
	Eventually(t, "the announcement", announced)
	deploy(false)
	for deadline := time.Now().Add(5 * time.Second); announced(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("the entity stays")
		}
	}
}

// See journal/bugs/broker-restart-erases-announcement.md.
func TestAnnounceRefusesABrokerThatGivesALoginOneConnection(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	addr, reservation, err := lab.ReserveAddr()
	Must(t, err)
	defer reservation.Close()
	ip, port, _ := strings.Cut(addr, ":")
	broker := testbroker.Start(t, "listener "+port+" "+ip, "use_username_as_clientid true")
	pi := NewDevice(t, "pi").Found("storage")
	pi.Deploy(fmt.Sprintf(`variable "armed" {
		start    = false
		from     = in
		announce = { broker = { url = %q, username = "home" } }
	}
	input "in" { type = bool }`, "mqtt://"+addr))
	pi.AwaitRefusal("armed.broker", "turn off use_username_as_clientid")
	AwaitHealth(t, pi.Dir, 1, "use_username_as_clientid")
	Eventually(t, "the announcement", func() bool { return strings.Contains(Attempt(t, "", "discover", broker.URL).Stdout, "armed") })
}
