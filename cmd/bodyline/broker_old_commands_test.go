package main

import (
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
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

func TestACommandsWaitAtAPausedHostCountsTowardsItsExpiry(t *testing.T) {
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("only Linux dates a connection's last byte")
	}
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "door.hcl", expiringLock))
	lock, phone := connectWire(t, h.addr, lasting("lock")), connectWire(t, h.addr, &packets.Connect{})
	lock.subscribe("lock", 0)
	h.signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // Its threads stop one by one.
	phone.send(&packets.Publish{Topic: "phone", Payload: []byte("unlock")})
	time.Sleep(6 * time.Second)
	h.signal(syscall.SIGCONT)
	expect(t, 0, "unlock", "", "recv", "errors", "--count", "1", "--dir", h.dir)
	phone.publish("phone", "ring", false)
	lock.expect("lock", "ring")
}
