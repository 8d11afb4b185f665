package main

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func TestMembersOutsideFollowTheirHomeToANewPass(t *testing.T) {
	t.Parallel()
	internet := newLAN(t)
	home, cafe := internet.house("home", "203.0.113.10", "192.168.1"), internet.house("cafe", "203.0.113.20", "192.168.2")
	east, west := internet.plug("east", "203.0.113.1"), internet.plug("west", "203.0.113.2")
	server, stolen := home.plug("server", 2), home.plug("stolen", 3)
	phone, sleeper, visitor := cafe.plug("phone", 2), cafe.plug("sleeper", 3), cafe.plug("visitor", 4)
	server.found("storage,display")
	relays := fetch[bodyline.Relays](t, "set", "relay", relayOn(east.device).Relay+","+relayOn(west.device, "--open").Relay, "--dir", server.dir).Relays
	east.do("relay", "admit", relays[0].Home)
	server.awaitRelays()
	stolen.join(server.device, "", "--hold=false")
	phone.join(server.device, "sensor", "--hold=false").awaitRelays()
	sleeper.join(server.device, "", "--hold=false").kill()
	server.do("deploy", sums)
	token := fetch[protocol.Token](t, "token", "issue", "visitor", "--role", "owner", "--dir", server.dir).Token
	outside := []string{"--dir", visitor.dir, "--token", token, "--addr", relays[0].Addr}
	values := startFlow(t, 20*time.Millisecond, []string{"--dir", phone.dir}, outside)
	values.catchUp()

	succeed(t, append([]string{"remove", "stolen", "--shrink"}, outside...)...)
	name, longest := server.awaitPass(), time.Duration(0)
	for began := time.Now(); time.Since(began) < 6*time.Second; { // By then all calls under the old pass have ended.
		longest = max(longest, values.catchUp())
	}
	t.Logf("values paused for at most %v", longest)
	values.finish()
	if name == relays[0].Home || phone.awaitPass() != name || sleeper.run().awaitRelays()[0].Home != name {
		t.Error("not all members have a new pass")
	}
}
