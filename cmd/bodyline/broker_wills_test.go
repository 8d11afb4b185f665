package main

import (
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-pings-keep-no-will.md
func TestADeviceThatOnlyPingsKeepsItsWillThroughAnElection(t *testing.T) {
	t.Parallel()
	dieAfterAnElection(t, func(attic *wireClient) {
		attic.send(&packets.Pingreq{})
		nextPacket[*packets.Pingresp](attic)
	})
}

func TestASilentDeviceKeepsItsWillThroughAnElection(t *testing.T) {
	t.Parallel()
	dieAfterAnElection(t, func(*wireClient) {})
}

// dieAfterAnElection has a device outlive an election by three seconds. A neighbour with its will connects during that.
func dieAfterAnElection(t *testing.T, twiceASecond func(*wireClient)) {
	hosts := openBrokerHosts(t, 3)
	leader := awaitWhole(t, hosts)
	stays := hosts[(slices.Index(hosts, leader)+1)%len(hosts)]
	detector := func(id string) *packets.Connect {
		return &packets.Connect{ClientID: id, WillTopic: "fault", WillMessage: []byte("offline"), WillProperties: &packets.Properties{}}
	}
	phone, attic := connectWire(t, stays.addr, lasting("phone")), connectWire(t, stays.addr, detector("attic"))
	phone.subscribe("fault", 0)
	leader.kill()
	connectWire(t, stays.addr, detector("cellar"))
	for range 6 {
		twiceASecond(attic)
		time.Sleep(500 * time.Millisecond)
	}
	must(t, attic.conn.Close())
	phone.expect("fault", "offline")
}

// journal/bugs/broker-user-edit-swallows-will.md
func TestOnlyANewPasswordWithholdsAWillAndThatIsReported(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	setUser := func(password string, rules ...string) {
		expect(t, 0, "", password+"\n", append([]string{"mqtt", "user", "home", "--dir", h.dir}, rules...)...)
	}
	detector := func() *wireClient {
		return connectWire(t, h.addr, &packets.Connect{
			ClientID: "attic", Username: "home", Password: []byte("first secret"), UsernameFlag: true, PasswordFlag: true,
			WillTopic: "fault", WillMessage: []byte("offline"), WillProperties: &packets.Properties{},
		})
	}
	setUser("first secret", "--topic", "fault")
	phone, attic := connectWire(t, h.addr, lasting("phone")), detector()
	phone.subscribe("fault", 0)
	setUser("first secret", "--topic", "fault", "--read", "time")
	attic.expectNoMore()
	must(t, attic.conn.Close())
	phone.expect("fault", "offline")
	detector()
	setUser("second secret")
	expect(t, 0, "its will, because its user has a new password", "", "recv", "errors", "--count", "1", "--dir", h.dir)
	phone.expectNoMore()
}
