package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// drill restores a backup of a Body on the device's own host, and returns the new one.
func (d *device) drill(body string) string {
	backup := filepath.Join(d.t.TempDir(), "backup")
	d.do("backup", backup, "--body", body)
	return fetch[protocol.Membership](d.t, "recover", backup, "--keep-devices", "--name", d.name, "--dir", d.dir).Body
}

func TestAnOldDrillDoesNotGetTheSurvivorsMQTTPort(t *testing.T) {
	t.Parallel()
	home, port := newDevice(t, "home").found("storage"), vacantAddr(t)
	home.host.stop()
	old := home.run("--mqtt", port).await("the home", settled).Body
	for range 6 { // so that the heir's identity is unlikely to be the first or the last
		home.drill(old)
	}
	home.do("set", "mqtt-anonymous", "true", "--body", old)
	home.host.stop()
	home.do("recover", "--yes", "--keep-devices", "--body", old)
	home.run()
	connectWire(t, port, &packets.Connect{}) // which the drills would refuse
}

func TestADrillGetsNothingThatTheHomeTurnsAway(t *testing.T) {
	t.Parallel()
	home, webhooks := newDevice(t, "home").found("storage"), vacantAddr(t)
	board := newDevice(t, "board").join(home, "storage")
	board.host.stop()
	old := board.run("--webhooks", webhooks).await("the board", settled).Body
	home.deploy("input \"kept\" { type = int }\ninput \"revoked\" { type = int }\ninput \"new\" { type = int }\noutput \"all\" { from = [kept, revoked, new] }\n")
	issue := func(at *device, name, body string) string {
		return name + "?value=1&token=" + fetch[protocol.Token](t, "token", "issue", name, "--role", "hook", "--dir", at.dir, "--body", body).Token
	}
	awaitAnswer := func(what, hook string, want int) {
		t.Helper()
		eventually(t, what, func() bool {
			response, err := http.Get("http://" + webhooks + "/v1/hook/" + hook)
			must(t, err)
			response.Body.Close()
			return response.StatusCode == want
		})
	}
	kept, revoked := issue(home, "kept", old), issue(home, "revoked", old)
	drill := board.drill(old)

	home.do("token", "revoke", "revoked")
	awaitAnswer("a revoked token denied", revoked, http.StatusUnauthorized)
	home.do("remove", "board", "--shrink")
	awaitAnswer("a removed host send the device elsewhere", kept, http.StatusServiceUnavailable)
	awaitAnswer("the drill take what is meant for it", kept+"&body="+drill, http.StatusOK)
	awaitAnswer("the drill know its own token", issue(board, "new", drill), http.StatusOK)
}

func TestAnOldDrillGetsNothingThatTheRecoveredHomeTurnsAway(t *testing.T) {
	t.Parallel()
	home := newDevice(t, "home").found("storage")
	old := home.await("the home", settled).Body
	token := fetch[protocol.Token](t, "token", "issue", "app", "--role", "watch", "--dir", home.dir)
	home.drill(old)
	home.host.stop()
	heir := fetch[protocol.Membership](t, "recover", "--yes", "--keep-devices", "--body", old, "--dir", home.dir).Body
	home.run().do("release", "--yes", "--body", heir)
	expect(t, 0, heir[:12], "", home.as(token, "status")...)
	home.do("token", "revoke", "app", "--body", heir)
	expect(t, 1, "revoked", "", home.as(token, "status")...)

	server := newDevice(t, "server")
	server.enrol(strings.TrimSpace(home.do("invite", "--body", heir)), "storage")
	server.run().await("the server", settled)
	server.do("remove", "home", "--shrink", "--keep-tokens")
	eventually(t, "the host know of its removal", func() bool { return !strings.Contains(attempt(t, "", home.as(token, "status")...).stderr, "revoked") })
	expect(t, 1, "has been removed", "", home.as(token, "status", "--timeout", "1s")...)
}

func TestADamagedListOfPortsHoldsUpNoRecovery(t *testing.T) {
	t.Parallel()
	home := newDevice(t, "home").found("storage")
	home.host.stop()
	must(t, os.WriteFile(filepath.Join(home.dir, "identity", "mqtt.json"), []byte("[{"), 0o600))
	home.do("recover", "--yes")
	home.run("--mqtt", vacantAddr(t)).await("the heir", settled)
}

func TestARemovalFromAnotherBodyKeepsNoTokenFromAHeldOne(t *testing.T) {
	t.Parallel()
	home, club := newDevice(t, "home").found("storage"), newDevice(t, "club").found("storage")
	spare := newDevice(t, "spare").join(club, "storage")
	club.do("remove", "spare", "--shrink")
	eventually(t, "the host know of its removal", func() bool { return strings.Contains(spare.do("status"), "removed") })
	token, backup := fetch[protocol.Token](t, "token", "issue", "app", "--role", "watch", "--dir", home.dir), filepath.Join(t.TempDir(), "backup")
	home.do("backup", backup)
	heir := fetch[protocol.Membership](t, "recover", backup, "--keep-devices", "--dir", spare.dir).Body
	identity, err := client.Inspect(spare.dir)
	must(t, err)
	expect(t, 0, heir[:12], "", "status", "--timeout", "5s", "--token", token.Token, "--addr", spare.listen, "--key", identity.Key.String())
}

// handOver has another host take a held Body over from the device.
func (d *device) handOver(body string) (server *device) {
	server = newDevice(d.t, "server")
	server.enrol(strings.TrimSpace(d.do("invite", "--body", body)), "storage")
	server.run().await("the server", settled)
	server.do("remove", d.name, "--shrink", "--keep-tokens")
	eventually(d.t, "the host know of its removal", func() bool { return strings.Contains(d.do("status", "--body", body), "removed") })
	return server
}

// askSecondRestore has a spare restore a backup, hand that Body over, and restore it again. It then shows the spare an inherited token.
func askSecondRestore(t *testing.T, releaseFirst bool) result {
	home, spare := newDevice(t, "home").found("storage"), newDevice(t, "spare").found("storage")
	token, backup := fetch[protocol.Token](t, "token", "issue", "app", "--role", "watch", "--dir", home.dir), filepath.Join(t.TempDir(), "backup")
	home.do("backup", backup)
	restore := func() string {
		return fetch[protocol.Membership](t, "recover", backup, "--keep-devices", "--name", "spare", "--dir", spare.dir).Body
	}
	if server := spare.handOver(restore()); releaseFirst {
		server.do("release", "--yes")
	}
	restore()
	identity, err := client.Inspect(spare.dir)
	must(t, err)
	return attempt(t, "", "status", "--timeout", "3s", "--token", token.Token, "--addr", spare.listen, "--key", identity.Key.String())
}

func TestARemovalFromAnEarlierDrillKeepsNoTokenFromALaterOne(t *testing.T) {
	const refused = "the token was sent elsewhere"
	if t.Parallel(); known.Bug(t, refused) {
		return
	}
	if r := askSecondRestore(t, false); r.status != 0 {
		t.Errorf("%s: %+v", refused, r)
	}
}

func TestALaterDrillGetsNothingOfAHomeThatLeftBeforeItsRelease(t *testing.T) {
	t.Parallel()
	if r := askSecondRestore(t, true); r.status != 1 || !strings.Contains(r.stderr, "has been removed") {
		t.Errorf("the home's token got %+v", r)
	}
}

func TestAnOldDrillGetsNothingOfAHomeThatLeftBeforeItsRelease(t *testing.T) {
	t.Parallel()
	home := newDevice(t, "home").found("storage")
	old := home.await("the home", settled).Body
	token := fetch[protocol.Token](t, "token", "issue", "app", "--role", "watch", "--dir", home.dir)
	home.drill(old)
	home.host.stop()
	heir := fetch[protocol.Membership](t, "recover", "--yes", "--keep-devices", "--body", old, "--dir", home.dir).Body
	home.run().handOver(heir).do("release", "--yes")
	expect(t, 1, "has been removed", "", home.as(token, "status", "--timeout", "1s")...)
}
