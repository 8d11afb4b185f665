package mqtt_test

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// journal/bugs/mqtt-falls-back-after-cuts.md
func TestBrokenConnectionsDoNotPassForAnOldBroker(t *testing.T) {
	t.Parallel()
	var fellBack atomic.Bool
	url := testbroker.Start(t).Behind(func(hello []byte) ([]byte, bool) {
		// After the version comes the flag for a clean start, which a session's greeting lacks.
		if bytes.Contains(hello, []byte("MQTT\x04\x00")) {
			fellBack.Store(true)
			return nil, false
		}
		return nil, !bytes.Contains(hello, []byte("MQTT\x05\x00"))
	})
	rig.Mentions(t, rig.Receive(t, rig.New(t, intInput, url, `"a"`).Start().Ended), "hung up")
	if fellBack.Load() {
		t.Error("the session fell back to MQTT 3.1.1")
	}
}

func TestABurstOfRetainedMessagesWithQoS0IsAPossibleLoss(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	broker.PublishAtQoS0("a", strings.Repeat("1", 64<<10), true)
	s := rig.New(t, `mqtt_in "it" { ; broker = %q ; topic = "a" ; emit = 1 ; }`, broker.URL).Start()
	s.SaveUntil("1")
	s.Eventually("a report", func() bool { return s.HasMissed("burst") })
}
