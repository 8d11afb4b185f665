package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-outage-keeps-old-command.md
func TestACommandsWaitForALeaderCountsTowardsItsExpiry(t *testing.T) {
	if t.Parallel(); known.Bug(t, `got "unlock"`) {
		return
	}
	hosts := openBrokerHosts(t, 3)
	succeed(t, "deploy", "--dir", hosts[0].dir, write(t, "door.hcl", `mqtt_in "phone" {
		  topic   = "phone"
		  payload = string
		}
		mqtt_out "lock" {
		  from   = phone
		  topic  = "lock"
		  expiry = "5s"
		}`))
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
