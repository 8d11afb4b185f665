package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-hasty-publish.md
func TestALateGoodbyeDoesNotMakeAnOldConnectionNew(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	hosts[2].signal(syscall.SIGSTOP)
	panel := connectWire(t, hosts[0].addr, lasting("panel"))
	panel.subscribe("t", 0)
	left := dialWire(t, hosts[2].addr, lasting("s"))
	left.send(&packets.Publish{Topic: "t", Payload: []byte("on")})
	time.Sleep(2 * time.Second) // The device's patience.
	device := connectWire(t, hosts[0].addr, lasting("s"))
	left.send(&packets.Disconnect{})
	hosts[2].signal(syscall.SIGCONT)
	if nextPacket[*packets.Connack](left).ReasonCode == 0 {
		t.Fatal("the old connection took over")
	}
	device.expectNoMore()
	panel.expectNoMore()
}

// The burst is far more than a host reads before it answers, so its end is then still in the sender's kernel.
func TestALargeHastyBurstIsPublishedToItsEnd(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	panel := connectWire(t, h.addr, lasting("panel"))
	panel.subscribe("t", 0)
	h.signal(syscall.SIGSTOP)
	time.Sleep(time.Second)
	camera := dialWire(t, h.addr, lasting("camera"))
	must(t, camera.conn.SetWriteDeadline(time.Now().Add(patience)))
	for range 100 {
		camera.send(&packets.Publish{Topic: "picture", Payload: make([]byte, 8000)})
	}
	camera.send(&packets.Publish{Topic: "t", Payload: []byte("done")})
	must(t, camera.conn.Close())
	h.signal(syscall.SIGCONT)
	time.Sleep(time.Second)
	connectWire(t, h.addr, lasting("camera")).publish("t", "later", false)
	panel.expect("t", "done")
}

// journal/bugs/broker-large-hasty-message.md
func TestAHastyClientThatStaysIsAnswered(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	for _, gap := range []time.Duration{time.Hour, 20 * time.Millisecond, 0} {
		h.signal(syscall.SIGSTOP)
		camera := dialWire(t, h.addr, &packets.Connect{})
		picture := &packets.Publish{Topic: "picture", Payload: make([]byte, 8000), Properties: &packets.Properties{}}
		camera.send(picture)
		h.signal(syscall.SIGCONT)
		go func() {
			for err := error(nil); err == nil; _, err = picture.WriteTo(camera.conn) {
				select {
				case <-time.After(gap):
				case <-t.Context().Done():
				}
			}
		}()
		if code := nextPacket[*packets.Connack](camera).ReasonCode; code != 0 {
			t.Fatalf("with pictures every %v, the camera was refused with %d", gap, code)
		}
		must(t, camera.conn.Close())
	}
}
