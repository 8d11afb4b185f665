package relay

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestMembersOutsideFollowTheirHomeToANewPass(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	internet := NewLAN(t)
	home, cafe := internet.House("home", "203.0.113.10", "192.168.1"), internet.House("cafe", "203.0.113.20", "192.168.2")
	east, west := internet.Plug("east", "203.0.113.1"), internet.Plug("west", "203.0.113.2")
	server, stolen := home.Plug("server", 2), home.Plug("stolen", 3)
	phone, sleeper, visitor := cafe.Plug("phone", 2), cafe.Plug("sleeper", 3), cafe.Plug("visitor", 4)
	server.Found("storage,display")
	relays := Fetch[bodyline.Relays](t, "set", "relay", RelayOn(east.Device).Relay+","+RelayOn(west.Device, "--open").Relay, "--dir", server.Dir).Relays
	east.Do("relay", "admit", relays[0].Home)
	server.AwaitRelays()
	stolen.Join(server.Device, "", "--hold=false")
	phone.Join(server.Device, "sensor", "--hold=false").AwaitRelays()
	sleeper.Join(server.Device, "", "--hold=false").Kill()
	server.Do("deploy", Sums)
	token := Fetch[api.Token](t, "token", "issue", "visitor", "--role", "owner", "--dir", server.Dir).Token
	outside := []string{"--dir", visitor.Dir, "--token", token, "--addr", relays[0].Addr}
	values := StartFlow(t, 20*time.Millisecond, []string{"--dir", phone.Dir}, outside)
	values.CatchUp()

	Succeed(t, append([]string{"remove", "stolen", "--shrink"}, outside...)...)
	name, longest := awaitPass(server.Device), time.Duration(0)
	for began := time.Now(); time.Since(began) < 6*time.Second; { // By then all calls under the old pass have ended.
		longest = max(longest, values.CatchUp())
	}
	t.Logf("values paused for at most %v", longest)
	values.Finish()
	if name == relays[0].Home || awaitPass(phone.Device) != name || sleeper.Run().AwaitRelays()[0].Home != name {
		t.Error("not all members have a new pass")
	}
}
