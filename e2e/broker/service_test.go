package broker

import (
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// A service gives the same flags at every start, whatever has happened since it was installed.
func TestFlagsThatStartedAHostStillDoWhenItsBodiesChange(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, door := range []string{"127.0.0.1:0", "elm=127.0.0.1:0"} {
		t.Run(door, func(t *testing.T) {
			t.Parallel()
			h := NewBrokerHost(t, "host")
			home := Fetch[struct{ Body string }](t, "init", "--dir", h.Dir, "--listen", "127.0.0.1:0").Body
			h.ServeDoors(t)
			Succeed(t, "label", "name=elm", "--dir", h.Dir)
			Succeed(t, "set", "mqtt-anonymous", "true", "--dir", h.Dir)
			h.Stop()
			ConnectWire(t, h.ServeDoors(t, "--mqtt", door)[0], &packets.Connect{}).Publish("whose", "home", true)

			Succeed(t, "label", "name=oak", "--dir", h.Dir, "--body", home)
			neighbour := Fetch[struct{ Body string }](t, "init", "--dir", h.Dir, "--another").Body
			Succeed(t, "label", "name=elm", "--dir", h.Dir, "--body", neighbour)
			h.Stop()
			device := ConnectWire(t, h.ServeDoors(t, "--mqtt", door)[0], &packets.Connect{})
			device.Subscribe("whose", 0)
			device.Expect("whose", "home")
		})
	}
}
