package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// flood publishes numbered messages of 4 KiB, and describes each as a subscriber would.
func (c *conn) flood(topic string, count int) (want []string) {
	for n := range count {
		c.publish(message{Topic: topic, QoS: 1}, fmt.Sprintf("%-4096d", n))
		want = append(want, fmt.Sprintf("%s=%d q1", topic, n))
	}
	c.expect()
	return want
}

func TestAReaderBorrowsRoomAndGivesItBackWhenTheBodyNeedsIt(t *testing.T) {
	r := newRig(t)
	r.facts.View.Settings.LimitBytes = 8 << 20
	news := filter{Text: "news", QoS: 1}
	slow, stalled := r.client(hello{Client: "slow"}, news), r.client(hello{Client: "stalled", ReceiveMaximum: 1}, news)
	source, away := r.client(hello{Client: "source"}), hello{Client: "away", Expiry: 3600}
	r.client(away, filter{Text: "other", QoS: 1}).leave()
	want := source.flood("news", 1500)
	source.publish(message{Topic: "other", QoS: 1, Retain: true}, "unaffected")
	r.elect()
	slow.expect(want...)
	r.client(away).expect("other=unaffected q1")
	r.expectReports()

	r.wait(readerPatience)
	r.others = 4 << 20
	r.wait(reclaimGap)
	clients, _ := Clients(&r.saved)
	got := stalled.expectPrefixAndEnd(want)
	if r.wait(reportGap); r.stored > 1<<20 || got < 800 || got > 1000 || r.reportedFor("stalled") != len(want)-got {
		t.Fatalf("it got %d of %d, and %d bytes are left, with the reports %q", got, len(want), r.stored, r.reports)
	}
	if int(clients[1].Dropped) != len(want)-got || !strings.Contains(r.reports[0], "its queue is full; its session will end") {
		t.Fatalf("it got %d of %d, with %+v and the reports %q", got, len(want), clients[1], r.reports)
	}
}

func TestInAFullBodyOnlyTheLaggardLosesMessages(t *testing.T) {
	r := newRig(t)
	r.facts.View.Settings.LimitBytes = 16 << 20
	away := hello{Client: "away", Expiry: 60}
	r.client(away, filter{Text: "news", QoS: 1}, filter{Text: "mail", QoS: 1}).leave()
	r.client(hello{Client: "also away", Expiry: 60}, filter{Text: "mail", QoS: 1}).leave()
	here, source := r.client(hello{Client: "here"}, filter{Text: "news", QoS: 1}), r.client(hello{Client: "source"})
	r.facts.Full, r.others = true, 16<<20
	var want []string
	for range 10 {
		want = append(want, source.flood("news", 50)...)
		here.expect(want[len(want)-50:]...)
	}
	source.publish(message{Topic: "mail", QoS: 1}, "short queues still grow")
	r.wait(reportGap)
	r.client(hello{Client: "also away", Expiry: 60}).expect("mail=short queues still grow q1")
	clients, _ := Clients(&r.saved)
	if got := r.client(away).expectPrefixAndEnd(want); got < 200 || got > 260 || int(clients[0].Dropped) != 501-got || len(r.reports) != 2 {
		t.Fatalf("the laggard got %d, with %+v and the reports %q", got, clients[0], r.reports)
	}
}

func TestADeliveryThatIsNeverAcknowledgedStopsNoOthers(t *testing.T) {
	r := newRig(t)
	lamp := hello{Client: "lamp", Expiry: 60}
	c := r.client(lamp, filter{Text: "n", QoS: 1})
	c.publish(message{Topic: "n", QoS: 1}, "too large for it"+strings.Repeat(" ", 2<<20))
	c.publish(message{Topic: "n", QoS: 1}, "answered late")
	r.settle()
	c.written(c.orders[2])
	r.settle()
	late := c.orders[len(c.orders)-1]
	c.orders = nil
	want := make([]string, packetIDs+2*brokerlink.MaxInFlight)
	for n := range want {
		c.publish(message{Topic: "n", QoS: 1}, fmt.Sprint(n))
		want[n] = fmt.Sprintf("n=%d q1", n)
	}
	c.expect(want...)
	r.elect()
	c.send(brokerlink.Complete, late.Packet, nil)
	again := r.client(lamp)
	if len(again.orders) < 2 || again.orders[1].Packet != 1 {
		t.Fatalf("the message came again as %.200v", again.orders)
	}
	again.expect("n=too large for it q1")
	eraseAll(r)
}

func TestExpiredMessagesGoWithoutBeingAskedFor(t *testing.T) {
	r := newRig(t)
	r.client(hello{Client: "away", Expiry: brokerlink.Forever}, filter{Text: "#", QoS: 1}).leave()
	source := r.client(hello{Client: "source"})
	for n := range 3 * scanKeys {
		source.publish(message{Topic: fmt.Sprint(n), QoS: 1, Retain: true, Lifetime: uint32(10 + n/scanKeys*100)}, strings.Repeat("x", n))
	}
	source.publish(message{Topic: "lasting", Retain: true}, "x")
	for left := 2; left >= 0; left-- {
		r.settle()
		r.elect()
		r.wait(100 * time.Second)
		r.wait(time.Second)
		if clients, _ := Clients(&r.saved); len(r.saved[retainedTable]) != left*scanKeys+1 || clients[0].Waiting != left*scanKeys {
			t.Fatalf("%d messages are retained and %d wait, want %d", len(r.saved[retainedTable]), clients[0].Waiting, left*scanKeys)
		}
	}
	r.expectReports()
	eraseAll(r)
}

func TestOnlyAFloodIsHeldBackForAHolderThatLags(t *testing.T) {
	r := newRig(t)
	flooder, sensor := r.client(hello{Client: "flooder"}), r.client(hello{Client: "sensor"})
	last := func(c *conn) brokerlink.OrderKind { r.settle(); return c.orders[len(c.orders)-1].Kind }
	for _, r.lagging = range []bool{false, true} {
		flooder.publish(message{Topic: "bulk"}, strings.Repeat("x", floodBytes))
		sensor.publish(message{Topic: "motion"}, "on")
		if last(flooder) == brokerlink.Rest != r.lagging || last(sensor) == brokerlink.Rest {
			t.Fatalf("with lagging %v, the flooder got %v and the sensor %v", r.lagging, flooder.orders, sensor.orders)
		}
	}
	if r.lagging = false; last(flooder) != brokerlink.Resume {
		t.Fatalf("the flooder got %v", flooder.orders)
	}
}
