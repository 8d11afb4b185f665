package broker

import (
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-pings-keep-no-will.md
func TestADeviceThatOnlyPingsKeepsItsWillThroughAnElection(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dieAfterAnElection(t, func(attic *WireClient) {
		attic.Send(&packets.Pingreq{})
		NextPacket[*packets.Pingresp](attic)
	})
}

func TestASilentDeviceKeepsItsWillThroughAnElection(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dieAfterAnElection(t, func(*WireClient) {})
}

// dieAfterAnElection has a device outlive an election by three seconds. A neighbour with its will connects during that.
func dieAfterAnElection(t *testing.T, twiceASecond func(*WireClient)) {
	hosts := OpenBrokerHosts(t, 3)
	leader := AwaitWhole(t, hosts)
	stays := hosts[(slices.Index(hosts, leader)+1)%len(hosts)]
	detector := func(id string) *packets.Connect {
		return &packets.Connect{ClientID: id, WillTopic: "fault", WillMessage: []byte("offline"), WillProperties: &packets.Properties{}}
	}
	phone, attic := ConnectWire(t, stays.Addr, Lasting("phone")), ConnectWire(t, stays.Addr, detector("attic"))
	phone.Subscribe("fault", 0)
	leader.Kill()
	ConnectWire(t, stays.Addr, detector("cellar"))
	for range 6 {
		twiceASecond(attic)
		time.Sleep(500 * time.Millisecond)
	}
	Must(t, attic.Conn.Close())
	phone.Expect("fault", "offline")
}

// journal/bugs/broker-user-edit-swallows-will.md
func TestOnlyANewPasswordWithholdsAWillAndThatIsReported(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	setUser := func(password string, rules ...string) {
		Expect(t, 0, "", password+"\n", append([]string{"mqtt", "user", "home", "--dir", h.Dir}, rules...)...)
	}
	detector := func() *WireClient {
		return ConnectWire(t, h.Addr, &packets.Connect{
			ClientID: "attic", Username: "home", Password: []byte("first secret"), UsernameFlag: true, PasswordFlag: true,
			WillTopic: "fault", WillMessage: []byte("offline"), WillProperties: &packets.Properties{},
		})
	}
	setUser("first secret", "--topic", "fault")
	phone, attic := ConnectWire(t, h.Addr, Lasting("phone")), detector()
	phone.Subscribe("fault", 0)
	setUser("first secret", "--topic", "fault", "--read", "time")
	attic.ExpectNoMore()
	Must(t, attic.Conn.Close())
	phone.Expect("fault", "offline")
	detector()
	setUser("second secret")
	Expect(t, 0, "its will, because its user has a new password", "", "recv", "errors", "--count", "1", "--dir", h.Dir)
	phone.ExpectNoMore()
}
