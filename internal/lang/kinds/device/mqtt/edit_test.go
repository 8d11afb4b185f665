package mqtt_test

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"

	old "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestAnEditBetweenOverlappingTopicsReportsWhatAnOldBrokerMayHaveDoubled(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	// A message is published once the new filter stands, and before the input can drop the old one.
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
	rig.Equal(t, s.Emitted, "0", "1",
		`error: the message "1" on "b/c" came twice during an edit between overlapping topics, and counts twice; MQTT 3.1.1 does not tell whether the second was a copy`,
		"1", "2")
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
