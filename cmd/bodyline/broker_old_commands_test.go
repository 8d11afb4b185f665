package main

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-outage-keeps-old-command.md
func TestACommandsWaitForALeaderCountsTowardsItsExpiry(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	succeed(t, "deploy", "--dir", hosts[0].dir, write(t, "door.hcl", expiringLock))
	awaitWhole(t, hosts)
	lock, phone := connectWire(t, hosts[2].addr, lasting("lock")), connectWire(t, hosts[2].addr, &packets.Connect{})
	lock.subscribe("lock", 0)
	hosts[0].signal(syscall.SIGSTOP)
	hosts[1].signal(syscall.SIGSTOP)
	time.Sleep(3 * time.Second) // If the third host led, it has resigned by now.
	phone.send(&packets.Publish{Topic: "phone", Payload: []byte("unlock")})
	must(t, phone.conn.Close())
	time.Sleep(6 * time.Second)
	hosts[0].signal(syscall.SIGCONT)
	hosts[1].signal(syscall.SIGCONT)
	connectWire(t, hosts[2].addr, &packets.Connect{}).publish("phone", "ring", false)
	lock.expect("lock", "ring")
}

const expiringLock = `mqtt_in "phone" {
	  topic   = "phone"
	  payload = string
	}
	mqtt_out "lock" {
	  from   = phone
	  topic  = "lock"
	  expiry = "5s"
	}`

// unlockAtAPausedHost has a command wait past its expiry. The phone sends these packets just before the host wakes.
func unlockAtAPausedHost(t *testing.T, later ...packets.Packet) {
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "door.hcl", expiringLock))
	lock, phone := connectWire(t, h.addr, lasting("lock")), connectWire(t, h.addr, &packets.Connect{})
	lock.subscribe("lock", 0)
	h.signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // Its threads stop one by one.
	phone.send(&packets.Publish{Topic: "phone", Payload: []byte("unlock"), QoS: 1, PacketID: 1})
	time.Sleep(6 * time.Second)
	for _, packet := range later {
		phone.send(packet)
	}
	h.signal(syscall.SIGCONT)
	nextPacket[*packets.Puback](phone)
	phone.publish("phone", "ring", false)
	lock.expect("lock", "ring")
}

func TestACommandsWaitAtAPausedHostCountsTowardsItsExpiry(t *testing.T) {
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("only Linux dates a connection's last byte")
	}
	unlockAtAPausedHost(t)
}

func TestALaterPacketDoesNotMakeAnUnreadCommandNew(t *testing.T) {
	if t.Parallel(); !known.Bug(t, `got "unlock"`) {
		unlockAtAPausedHost(t, &packets.Publish{Topic: "battery"})
	}
}
