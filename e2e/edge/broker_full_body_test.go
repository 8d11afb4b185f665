package edge

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// behindRefusedBacklog fills a Body, and publishes "old" at QoS 0 behind more than its input can hold.
func behindRefusedBacklog(t *testing.T, broker *testbroker.Broker) *home {
	h := up(t, 1, `
		mqtt_in "sensors" {
			broker = %q
			topics = ["camera", "motion"]
			emit   = { topic = topic, text = value }
		}
		filter "moved" {
			from = sensors
			when = value.topic == "motion"
		}
		map "text" {
			from = moved
			to   = value.text
		}
		output "out" { from = text }
		output "unread" { from = sensors }`, broker.URL)
	h.listen(broker, "motion", "first", `"first"`)
	h.on("", "", "set", "limit", "1MiB")
	for n := range 200 {
		broker.Publish("camera", strings.Repeat(fmt.Sprintf("%05d", n), 10_000), false)
	}
	time.Sleep(2 * time.Second)
	broker.PublishAtQoS0("motion", "old", false)
	return h
}

// See journal/bugs/full-body-replays-old-readings.md.
func TestMessagesOfQoS0ThatWaitedBehindARefusedBacklogNeverEnter(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("the refusal lasts 8 s")
	}
	t.Parallel()
	broker := testbroker.Start(t)
	h := behindRefusedBacklog(t, broker)
	time.Sleep(8 * time.Second)
	h.on("", "", "set", "limit", "1GiB")
	broker.Publish("motion", "kept", false)
	equal(t, h.recv("out", 1), `"kept"`)
	h.eventually("the loss is listed", func() bool { return strings.Contains(fmt.Sprint(h.losses()), "could not save") })
	broker.PublishAtQoS0("motion", "new", false)
	equal(t, h.recv("out", 1), `"new"`)
}

func TestMessagesOfQoS0ThatWaitedWhileRoomTrickledInNeverEnter(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("the refusal lasts 8 s")
	}
	t.Parallel()
	broker := testbroker.Start(t)
	h := behindRefusedBacklog(t, broker)
	for step := range 16 {
		h.on("", "", "set", "limit", fmt.Sprint(2048+250*step, "KiB"))
		time.Sleep(time.Second / 2)
	}
	h.on("", "", "set", "limit", "1GiB")
	broker.Publish("motion", "kept", false)
	equal(t, h.recv("out", 1), `"kept"`)
}
