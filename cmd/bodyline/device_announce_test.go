package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func announcedAt(t *testing.T, url string) (file string) {
	return write(t, "house.hcl", fmt.Sprintf("variable \"armed\" {\n start = false\n announce = { broker = %q }\n}\n", url))
}

// See journal/bugs/broker-restart-erases-announcement.md.
func TestAValueIsAnnouncedAgainToABrokerThatHasForgottenIt(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	dir, _ := alone(t)
	succeed(t, "deploy", announcedAt(t, broker.URL), "--dir", dir)
	announced := func() bool { return strings.Contains(attempt(t, "", "discover", broker.URL).stdout, "home_set_armed") }
	eventually(t, "the announcement", announced)
	broker.Stop()
	broker.Restart()
	eventually(t, "the announcement after the restart", announced)
}

// See journal/bugs/restore-leaves-announced-value-wrong.md.
func TestARecoveredBodyAnnouncesItsOwnValue(t *testing.T) {
	t.Parallel()
	outside := openBrokerHosts(t, 1)[0]
	dir, host := alone(t)
	succeed(t, "deploy", announcedAt(t, "mqtt://"+outside.addr), "--dir", dir)
	succeed(t, "deploy", write(t, "viewer.hcl", `mqtt_in "heard" {
			topic = "bodyline/home/armed"
			type  = bool
		}
		changed "shown" { from = heard }
		output "out" { from = shown }`), "--dir", outside.dir)
	values(t, outside.dir, "out", "false")
	file, heir := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "heir")
	succeed(t, "backup", file, "--dir", dir)
	expect(t, 0, "", "true", "send", "armed", "--dir", dir)
	values(t, outside.dir, "out", "true")
	host.stop()

	succeed(t, "recover", file, "--dir", heir, "--listen", "127.0.0.1:0")
	runHost(t, heir)
	await(t, heir, "a settled Body", settled)
	succeed(t, "release", "--yes", "--dir", heir)
	values(t, outside.dir, "out", "false")
}

// See journal/bugs/announced-value-outlives-its-type.md.
func TestAnAnnouncedValueFollowsAChangeOfItsType(t *testing.T) {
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
			host := openBrokerHosts(t, 1)[0]
			deploy := func(program string) { redeploy(t, host.dir, strings.ReplaceAll(program, ";", "\n")) }
			viewer := connectWire(t, host.addr, lasting("viewer"))
			viewer.subscribe("bodyline/home/v", 1)
			if deploy(c.before); c.input == "v" {
				nextPacket[*packets.Publish](viewer) // its start
			}
			expect(t, 0, "saved", c.sent, "send", c.input, "--dir", host.dir)
			viewer.expect("bodyline/home/v", strings.Trim(c.sent, `"`))
			deploy(c.after)
			viewer.expect("bodyline/home/v", c.want)
		})
	}
}

// See journal/bugs/announced-value-absent-after-rename.md.
func TestAnEntityGoesWithItsAnnounce(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "the entity stays") {
		return
	}
	host := openBrokerHosts(t, 1)[0]
	deploy := func(announce bool) {
		succeed(t, "deploy", write(t, "house.hcl", fmt.Sprintf("variable \"armed\" {\n start = false\n announce = %v\n}\n", announce)), "--dir", host.dir)
	}
	announced := func() bool {
		return strings.Contains(attempt(t, "", "discover", "mqtt://"+host.addr).stdout, "home_set_armed")
	}
	deploy(true)
	eventually(t, "the announcement", announced)
	deploy(false)
	for deadline := time.Now().Add(5 * time.Second); announced(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("the entity stays")
		}
	}
}

// See journal/bugs/broker-restart-erases-announcement.md.
func TestAValueIsAnnouncedAgainOverALoginsOnlyConnection(t *testing.T) {
	t.Parallel()
	addr, reservation, err := lab.ReserveAddr()
	must(t, err)
	defer reservation.Close()
	ip, port, _ := strings.Cut(addr, ":")
	broker := testbroker.Start(t, "listener "+port+" "+ip, "use_username_as_clientid true")
	if known.Bug(t, "the entity is gone") {
		return
	}
	dir, _ := alone(t)
	redeploy(t, dir, fmt.Sprintf("variable \"armed\" {\nstart = false\nannounce = { broker = { url = %q, username = \"home\" } }\nfrom = in\n}\ninput \"in\" { type = bool }", "mqtt://"+addr))
	announced := func() bool { return strings.Contains(attempt(t, "", "discover", broker.URL).stdout, "armed") }
	eventually(t, "the announcement", announced)
	broker.Stop()
	broker.Restart()
	if time.Sleep(2 * time.Second); !announced() {
		t.Error("the entity is gone")
	}
}
