package broker

import (
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The phone's link broke just after its CONNACK, and its host dies before it has noticed.
// See journal/bugs/broker-outage-keeps-old-command.md.
func TestACommandThatIsSentAgainAfterItsLinkBrokeAndThenItsHostWasLostKeepsItsAge(t *testing.T) {
	if t.Parallel(); known.Bug(t, "unlock") {
		return
	}
	hosts := OpenBrokerHosts(t, 3)
	Succeed(t, "deploy", "--dir", hosts[0].Dir, Write(t, "door.hcl", strings.Replace(expiringLock, `"5s"`, `"15s"`, 1)))
	AwaitWhole(t, hosts)
	lock := ConnectWire(t, hosts[0].Addr, Lasting("lock"))
	lock.Subscribe("lock", 0)
	ConnectWire(t, hosts[2].Addr, Lasting("phone"))
	time.Sleep(20 * time.Second)
	hosts[2].Kill()
	time.Sleep(3 * time.Second) // The leader misses that host meanwhile.
	phone := ConnectWire(t, hosts[1].Addr, Lasting("phone"))
	phone.Send(&packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1, Duplicate: true})
	NextPacket[*packets.Puback](phone)
	phone.Publish("phone", "ring", false)
	lock.Expect("lock", "ring")
}
