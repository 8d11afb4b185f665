package broker

import (
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-hasty-publish.md
func TestALateGoodbyeDoesNotMakeAnOldConnectionNew(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	hosts[2].Signal(syscall.SIGSTOP)
	panel := ConnectWire(t, hosts[0].Addr, Lasting("panel"))
	panel.Subscribe("t", 0)
	left := DialWire(t, hosts[2].Addr, Lasting("s"))
	left.Send(&packets.Publish{Topic: "t", Payload: []byte("on")})
	time.Sleep(2 * time.Second) // The device's patience.
	device := ConnectWire(t, hosts[0].Addr, Lasting("s"))
	left.Send(&packets.Disconnect{})
	hosts[2].Signal(syscall.SIGCONT)
	if NextPacket[*packets.Connack](left).ReasonCode == 0 {
		t.Fatal("the old connection took over")
	}
	device.ExpectNoMore()
	panel.ExpectNoMore()
}

// The burst is far more than a host reads before it answers, so its end is then still in the sender's kernel.
func TestALargeHastyBurstIsPublishedToItsEnd(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	panel := ConnectWire(t, h.Addr, Lasting("panel"))
	panel.Subscribe("t", 0)
	h.Signal(syscall.SIGSTOP)
	time.Sleep(time.Second)
	camera := DialWire(t, h.Addr, Lasting("camera"))
	Must(t, camera.Conn.SetWriteDeadline(time.Now().Add(Patience)))
	for range 100 {
		camera.Send(&packets.Publish{Topic: "picture", Payload: make([]byte, 8000)})
	}
	camera.Send(&packets.Publish{Topic: "t", Payload: []byte("done")})
	Must(t, camera.Conn.Close())
	h.Signal(syscall.SIGCONT)
	time.Sleep(time.Second)
	ConnectWire(t, h.Addr, Lasting("camera")).Publish("t", "later", false)
	panel.Expect("t", "done")
}

// journal/bugs/broker-large-hasty-message.md
func TestAHastyClientThatStaysIsAnswered(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	for _, gap := range []time.Duration{time.Hour, 20 * time.Millisecond, 0} {
		h.Signal(syscall.SIGSTOP)
		camera := DialWire(t, h.Addr, &packets.Connect{})
		picture := &packets.Publish{Topic: "picture", Payload: make([]byte, 8000), Properties: &packets.Properties{}}
		camera.Send(picture)
		h.Signal(syscall.SIGCONT)
		go func() {
			for err := error(nil); err == nil; _, err = picture.WriteTo(camera.Conn) {
				select {
				case <-time.After(gap):
				case <-t.Context().Done():
				}
			}
		}()
		if code := NextPacket[*packets.Connack](camera).ReasonCode; code != 0 {
			t.Fatalf("with pictures every %v, the camera was refused with %d", gap, code)
		}
		Must(t, camera.Conn.Close())
	}
}
