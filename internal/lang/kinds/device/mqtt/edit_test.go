package mqtt_test

import (
	"bytes"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/eclipse/paho.golang/packets"
	old "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestAnEditBetweenOverlappingTopicsReportsWhatAnOldBrokerMayHaveDoubled(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	rig.Equal(t, publishAmidAnEdit(t, broker), "0", "1",
		`error: the message "1" on "b/c" came twice during an edit between overlapping topics, and counts twice; MQTT 3.1.1 does not tell whether the second was a copy`,
		"1", "2")
}

// See journal/bugs/mqtt-edit-doubles-at-old-broker.md.
func TestAnEditBetweenOverlappingTopicsDoublesNothingAtAnOldBroker(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	if !known.Bug(t, "counts twice") {
		rig.Equal(t, publishAmidAnEdit(t, broker), "0", "1", "2")
	}
}

// publishAmidAnEdit publishes once the new filter stands, and before the input can drop the old one. It returns what the input emits.
func publishAmidAnEdit(t *testing.T, broker *testbroker.Broker) []string {
	var editing atomic.Bool
	url := relay(t, &testbroker.Broker{URL: broker.Old()}, func(to io.Writer, from io.Reader) {
		for packet, err := old.ReadPacket(from); err == nil; packet, err = old.ReadPacket(from) {
			if _, subscribed := packet.(*old.SubackPacket); subscribed && editing.Swap(false) {
				broker.Publish("b/c", "1", false)
			}
			_ = packet.Write(to) // The next read meets any error.
		}
	})
	s := listen(t, broker, url, `"b/c"`)
	s.Stop()
	edited := s.Edited(intInput, url, `"a", "b/+"`)
	edited.OnBookmark = func(text string) { editing.Store(strings.Contains(text, `"b/c","b/+"`)) }
	s = edited.Start()
	saveUntilMarked(s, `"Filters":["a","b/+"]`)
	broker.Publish("b/c", "2", false)
	s.SaveUntil("2")
	return s.Emitted
}

func TestTakingOutAnOverlappingFilterIsListedAsAPossibleLoss(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, `"+/c", "b/+", "d"`)
	for i, filters := range []string{`"+/c","a","b/+"`, `"a","b/+"`} {
		s.Stop()
		s = s.Edited(intInput, broker.URL, filters).Start()
		saveUntilMarked(s, `"Filters":[`+filters+`]`)
		if listed := s.HasMissed("overlapping"); listed != (i == 1) {
			t.Errorf("after the edit to %s, a possible loss is listed: %v", filters, listed)
		}
	}
}

// See journal/bugs/mqtt-drop-overlap.md.
func TestADropShowsJustAfterAnOverlappingFilterIsTakenOut(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, "message 2 is gone without an error") {
		return
	}
	// Three messages are published as soon as the old filter is gone, and the second is left out, as a full broker would.
	var editing atomic.Bool
	url := relay(t, broker, func(to io.Writer, from io.Reader) {
		for resumed, pinged := false, false; ; {
			var raw bytes.Buffer
			packet, err := packets.ReadPacket(io.TeeReader(from, &raw))
			if err != nil {
				return
			}
			switch p := packet.Content.(type) {
			case *packets.Connack:
				resumed = p.SessionPresent
			case *packets.Pingresp: // The input pings to find the end of its queue, and then takes the filter out.
				pinged = true
			case *packets.Unsuback:
				if resumed && pinged && editing.Swap(false) {
					broker.Publish("b/c", "1", false)
					broker.Burst("b/d", 2, 3)
				}
			case *packets.Publish:
				if p.Topic == "b/d" && string(p.Payload) == "2" {
					continue
				}
			}
			_, _ = raw.WriteTo(to) // The next read meets any error.
		}
	})
	s := listen(t, broker, url, `"+/c", "b/+"`)
	s.Stop()
	edited := s.Edited(intInput, url, `"a", "b/+"`)
	editing.Store(true)
	edited.Start().SaveUntil("3")
	if got := strings.Join(edited.Emitted, " "); got == "0 1 3" {
		t.Errorf("message 2 is gone without an error: %s", got)
	}
}
