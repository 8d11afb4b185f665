package listener

import (
	"fmt"
	"testing"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// See journal/bugs/broker-outage-keeps-old-command.md.
func TestARepeatAtQoS1IsMarked(t *testing.T) {
	c := &conn{arrivals: arrivals{countedAt: nonblock.Uptime(), passed: look{at: nonblock.Uptime() + time.Hour}}}
	var got []any
	pk := packets.Packet{FixedHeader: packets.FixedHeader{Type: packets.Publish, Qos: 1, Dup: true}, PacketID: 7, TopicName: "door"}
	err := c.takePublish(&pk, func(kind brokerlink.EventKind, packet uint16, _ []byte) error {
		got = append(got, kind, packet)
		return nil
	})
	if want := []any{brokerlink.Duplicate, 7, brokerlink.Publish, 7}; err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the broker was sent %v (%v), want %v", got, err, want)
	}
}
