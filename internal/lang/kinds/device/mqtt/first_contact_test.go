package mqtt_test

import (
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

const outputTo = `mqtt_out "it" { ; from = in ; broker = %q ; username = "me" ; topic = %s ; }`

// See journal/bugs/mqtt-out-misses-restart.md.
func TestOnlyAnOutputWithOneTopicWaitsForSubscribersAtFirstContact(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("user me\ntopic readwrite #\n"), 0o600)) // which leaves out $SYS
	for name, c := range map[string]struct{ topic, setting, want string }{
		"one topic":      {`"lamp/${1 + 1}"`, "", "not done"},
		"by the value":   {`"lamp/${value}"`, "", "done"},
		"by the time":    {`"lamp/${hour(now)}"`, "", "done"},
		"another broker": {`"lamp"`, "acl_file " + acl, "done"},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.New(t, `zone = "UTC" ; `+outputTo, testbroker.Start(t, c.setting).URL, c.topic)
			must(t, r.Probe())
			_ = r.Expect("on", c.want)
			if listed := r.HasMissed("no subscriber"); listed != (c.want == "done") {
				t.Errorf("a possible loss is listed: %v", listed)
			}
		})
	}
}

// Waiting would hold up its messages each time that a host restarts.
func TestAnOutputDoesNotWaitAtABrokerThatHasRunForAMinute(t *testing.T) {
	t.Parallel()
	url := relay(t, testbroker.Start(t), func(to io.Writer, from io.Reader) {
		for packet, err := packets.ReadPacket(from); err == nil; packet, err = packets.ReadPacket(from) {
			if m, ok := packet.Content.(*packets.Publish); ok && m.Topic == "$SYS/broker/uptime" {
				m.Payload = []byte("60 seconds")
			}
			_, _ = packet.Content.WriteTo(to) // The next read meets any error.
		}
	})
	r := rig.New(t, outputTo, url, `"lamp"`)
	must(t, r.Probe())
	if must(t, r.Act("on")); !r.HasMissed("no subscriber") {
		t.Error("no possible loss is listed")
	}
}

// A host probes after each attempt that is not done. If that ended the output's connection, its minute would never be over.
func TestAWaitingOutputKeepsItsConnectionAtABrokerThatGivesALoginOne(t *testing.T) {
	t.Parallel()
	addr, reservation, err := lab.ReserveAddr()
	must(t, err)
	defer reservation.Close()
	broker := testbroker.Start(t, fmt.Sprintf("listener %d 127.0.0.1", netip.MustParseAddrPort(addr).Port()), "use_username_as_clientid true")
	r := rig.New(t, outputTo, "mqtt://"+addr, `"lamp"`)
	must(t, r.Probe())
	before := broker.Evictions()
	for range 3 {
		_ = r.Expect("on", "not done")
		must(t, r.Probe())
	}
	if count := broker.Evictions() - before; count > 1 { // The first probe's connection may have been slow to end.
		t.Errorf("its probes ended %d of its connections", count)
	}
}
