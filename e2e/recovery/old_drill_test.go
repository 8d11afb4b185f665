package recovery

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// drill restores a backup of a Body on the device's own host, and returns the new one.
func drill(d *Device, body string) string {
	backup := filepath.Join(d.T.TempDir(), "backup")
	d.Do("backup", backup, "--body", body)
	return Fetch[api.Membership](d.T, "recover", backup, "--keep-devices", "--name", d.Name, "--dir", d.Dir).Body
}

func TestAnOldDrillDoesNotGetTheSurvivorsMQTTPort(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home, port := NewDevice(t, "home").Found("storage"), VacantAddr(t)
	home.Host.Stop()
	old := home.Run("--mqtt", port).Await("the home", Settled).Body
	for range 6 { // so that the heir's identity is unlikely to be the first or the last
		drill(home, old)
	}
	home.Do("set", "mqtt-anonymous", "true", "--body", old)
	home.Host.Stop()
	home.Do("recover", "--yes", "--keep-devices", "--body", old)
	home.Run()
	ConnectWire(t, port, &packets.Connect{}) // which the drills would refuse
}

func TestADrillGetsNothingThatTheHomeTurnsAway(t *testing.T) {
	t.Parallel()
	home, webhooks := NewDevice(t, "home").Found("storage"), VacantAddr(t)
	board := NewDevice(t, "board").Join(home, "storage")
	board.Host.Stop()
	old := board.Run("--webhooks", webhooks).Await("the board", Settled).Body
	home.Deploy("input \"kept\" { type = int }\ninput \"revoked\" { type = int }\ninput \"new\" { type = int }\noutput \"all\" { from = [kept, revoked, new] }\n")
	issue := func(at *Device, name, body string) string {
		return name + "?value=1&token=" + Fetch[api.Token](t, "token", "issue", name, "--role", "hook", "--dir", at.Dir, "--body", body).Token
	}
	awaitAnswer := func(what, hook string, want int) {
		t.Helper()
		Eventually(t, what, func() bool {
			response, err := http.Get("http://" + webhooks + "/v1/hook/" + hook)
			Must(t, err)
			response.Body.Close()
			return response.StatusCode == want
		})
	}
	kept, revoked := issue(home, "kept", old), issue(home, "revoked", old)
	drill := drill(board, old)

	home.Do("token", "revoke", "revoked")
	awaitAnswer("a revoked token denied", revoked, http.StatusUnauthorized)
	home.Do("remove", "board", "--shrink")
	awaitAnswer("a removed host send the device elsewhere", kept, http.StatusServiceUnavailable)
	awaitAnswer("the drill take what is meant for it", kept+"&body="+drill, http.StatusOK)
	awaitAnswer("the drill know its own token", issue(board, "new", drill), http.StatusOK)
}

func TestAnOldDrillGetsNothingThatTheRecoveredHomeTurnsAway(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home := NewDevice(t, "home").Found("storage")
	old := home.Await("the home", Settled).Body
	token := Fetch[api.Token](t, "token", "issue", "app", "--role", "watch", "--dir", home.Dir)
	drill(home, old)
	home.Host.Stop()
	heir := Fetch[api.Membership](t, "recover", "--yes", "--keep-devices", "--body", old, "--dir", home.Dir).Body
	home.Run().Do("release", "--yes", "--body", heir)
	Expect(t, 0, heir[:12], "", home.As(token, "status")...)
	home.Do("token", "revoke", "app", "--body", heir)
	Expect(t, 1, "revoked", "", home.As(token, "status")...)

	server := NewDevice(t, "server")
	server.Enrol(strings.TrimSpace(home.Do("invite", "--body", heir)), "storage")
	server.Run().Await("the server", Settled)
	server.Do("remove", "home", "--shrink", "--keep-tokens")
	Eventually(t, "the host know of its removal", func() bool { return !strings.Contains(Attempt(t, "", home.As(token, "status")...).Stderr, "revoked") })
	Expect(t, 1, "has been removed", "", home.As(token, "status", "--timeout", "1s")...)
}

func TestADamagedListOfPortsHoldsUpNoRecovery(t *testing.T) {
	t.Parallel()
	home := NewDevice(t, "home").Found("storage")
	home.Host.Stop()
	Must(t, os.WriteFile(filepath.Join(home.Dir, "identity", "mqtt.json"), []byte("[{"), 0o600))
	home.Do("recover", "--yes")
	home.Run("--mqtt", VacantAddr(t)).Await("the heir", Settled)
}

func TestARemovalFromAnotherBodyKeepsNoTokenFromAHeldOne(t *testing.T) {
	t.Parallel()
	home, club := NewDevice(t, "home").Found("storage"), NewDevice(t, "club").Found("storage")
	spare := NewDevice(t, "spare").Join(club, "storage")
	club.Do("remove", "spare", "--shrink")
	Eventually(t, "the host know of its removal", func() bool { return strings.Contains(spare.Do("status"), "removed") })
	token, backup := Fetch[api.Token](t, "token", "issue", "app", "--role", "watch", "--dir", home.Dir), filepath.Join(t.TempDir(), "backup")
	home.Do("backup", backup)
	heir := Fetch[api.Membership](t, "recover", backup, "--keep-devices", "--dir", spare.Dir).Body
	identity, err := hostdir.Require(spare.Dir)
	Must(t, err)
	Expect(t, 0, heir[:12], "", "status", "--timeout", "5s", "--token", token.Token, "--addr", spare.Listen, "--key", identity.Key.String())
}

// handOver has another host take a held Body over from the device.
func handOver(d *Device, body string) (server *Device) {
	server = NewDevice(d.T, "server")
	server.Enrol(strings.TrimSpace(d.Do("invite", "--body", body)), "storage")
	server.Run().Await("the server", Settled)
	server.Do("remove", d.Name, "--shrink", "--keep-tokens")
	Eventually(d.T, "the host know of its removal", func() bool { return strings.Contains(d.Do("status", "--body", body), "removed") })
	return server
}

// restoreTwice has a spare restore a backup, hand that Body over, and restore it again. ask shows the spare an inherited token.
func restoreTwice(t *testing.T, releaseFirst bool) (ask func(...string) Result, second string) {
	home, spare := NewDevice(t, "home").Found("storage"), NewDevice(t, "spare").Found("storage")
	token, backup := Fetch[api.Token](t, "token", "issue", "app", "--role", "watch", "--dir", home.Dir), filepath.Join(t.TempDir(), "backup")
	home.Do("backup", backup)
	restore := func() string {
		return Fetch[api.Membership](t, "recover", backup, "--keep-devices", "--name", "spare", "--dir", spare.Dir).Body
	}
	if server := handOver(spare, restore()); releaseFirst {
		server.Do("release", "--yes")
	}
	second = restore()
	identity, err := hostdir.Require(spare.Dir)
	Must(t, err)
	return func(more ...string) Result {
		return Attempt(t, "", append([]string{"status", "--timeout", "3s", "--token", token.Token, "--addr", spare.Listen, "--key", identity.Key.String()}, more...)...)
	}, second
}

// The host never hears whether the Body that it left has been released.
func TestALaterDrillGetsOnlyWhatNamesItAfterAHeldBodyHasLeft(t *testing.T) {
	testkit.Long(t)
	for _, released := range []bool{false, true} {
		t.Run(fmt.Sprint("released ", released), func(t *testing.T) {
			t.Parallel()
			ask, drill := restoreTwice(t, released)
			if r := ask(); r.Status != 1 || !strings.Contains(r.Stderr, "has been removed") {
				t.Errorf("the home's token got %+v", r)
			}
			if r := ask("--body", drill); r.Status != 0 || !strings.Contains(r.Stdout, drill[:12]) {
				t.Errorf("with the drill's identity, it got %+v", r)
			}
		})
	}
}

func TestAnOldDrillGetsNothingOfAHomeThatLeftBeforeItsRelease(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	home := NewDevice(t, "home").Found("storage")
	old := home.Await("the home", Settled).Body
	token := Fetch[api.Token](t, "token", "issue", "app", "--role", "watch", "--dir", home.Dir)
	drill(home, old)
	home.Host.Stop()
	heir := Fetch[api.Membership](t, "recover", "--yes", "--keep-devices", "--body", old, "--dir", home.Dir).Body
	handOver(home.Run(), heir).Do("release", "--yes")
	Expect(t, 1, "has been removed", "", home.As(token, "status", "--timeout", "1s")...)
}
