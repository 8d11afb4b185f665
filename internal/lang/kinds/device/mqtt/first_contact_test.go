package mqtt_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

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
