package broker

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

const frameBytes = 2 << 20

func (c *conn) count(kind brokerlink.OrderKind) (n int) {
	for _, o := range c.orders {
		if o.Kind == kind {
			n++
		}
	}
	return n
}

func countAll(conns []*conn, kind brokerlink.OrderKind) (n int) {
	for _, c := range conns {
		n += c.count(kind)
	}
	return n
}

// frames connects subscribers, each to a topic of its own, and publishes a large message to each.
func (r *rig) frames(count int) (subscribers []*conn) {
	publisher, picture := r.client(hello{Client: "publisher"}), strings.Repeat("x", frameBytes)
	for i := range count {
		name := strconv.Itoa(i)
		subscribers = append(subscribers, r.client(hello{Client: name, Expiry: brokerlink.Forever}, filter{Text: name, QoS: 1}))
		publisher.publish(message{Topic: name, QoS: 1}, picture)
		r.settle()
	}
	return subscribers
}

func TestDeliveriesWaitForTheMemoryOfTheirListener(t *testing.T) {
	const fit = poolBytes / frameBytes
	r := newRig(t)
	frames := r.frames(fit + 3)
	if sent := countAll(frames, brokerlink.Deliver); sent != fit {
		t.Fatalf("%d large messages are on their way, want %d", sent, fit)
	}
	lamp := r.client(hello{Client: "lamp"}, filter{Text: "lamp"})
	lamp.publish(message{Topic: "lamp"}, "on")
	if r.settle(); lamp.count(brokerlink.Deliver) != 1 {
		t.Fatal("a small message waits behind those of others")
	}
	frames[0].written(frames[0].orders[len(frames[0].orders)-1])
	frames[1].close()
	r.settle()
	if countAll(frames[fit:fit+2], brokerlink.Deliver) != 2 || frames[fit+2].count(brokerlink.Deliver) != 0 {
		t.Fatal("the room of two did not go to the first two that wait")
	}
}

func TestOnlyStalledSubscribersThatKeepOthersWaitingAreClosed(t *testing.T) {
	const fit = poolBytes / frameBytes
	r := newRig(t)
	frames := r.frames(fit)
	if r.wait(2 * readerPatience); countAll(frames, brokerlink.Disconnect) > 0 {
		t.Fatal("some were closed though nobody waits")
	}
	frames[0].send(brokerlink.Written, 0, []byte{0}) // It is slow, but reads.
	r.wait(time.Second)
	late := r.client(hello{Client: "late"}, filter{Text: "late"})
	late.publish(message{Topic: "late"}, strings.Repeat("x", frameBytes))
	r.settle()
	if closed := countAll(frames[1:], brokerlink.Disconnect); closed != fit-1 || frames[0].count(brokerlink.Disconnect) > 0 || late.count(brokerlink.Deliver) != 1 {
		t.Fatalf("%d of %d stalled ones were closed, and the one that waited got %d", closed, fit-1, late.count(brokerlink.Deliver))
	}
	back := r.client(hello{Client: "1", Expiry: brokerlink.Forever})
	if r.settle(); back.count(brokerlink.Deliver) != 1 {
		t.Error("one that was closed has lost its message")
	}
}

func TestOneMessageForManySubscribersDrawsOnce(t *testing.T) {
	r := newRig(t)
	var viewers []*conn
	for i := range 2 * poolBytes / frameBytes {
		viewers = append(viewers, r.client(hello{Client: strconv.Itoa(i)}, filter{Text: "camera"}))
	}
	r.client(hello{Client: "camera"}).publish(message{Topic: "camera"}, strings.Repeat("x", frameBytes))
	if r.settle(); countAll(viewers, brokerlink.Deliver) != len(viewers) {
		t.Errorf("%d of %d have it", countAll(viewers, brokerlink.Deliver), len(viewers))
	}
}

// journal/bugs/stalled-subscribers-fill-memory.md
func TestStalledSubscribersHoldUpNoLargeMessageOfAnother(t *testing.T) {
	if known.Bug(t, "it waits behind") {
		return
	}
	r := newRig(t)
	r.frames(poolBytes / frameBytes)
	viewer := r.client(hello{Client: "viewer"}, filter{Text: "door"})
	viewer.publish(message{Topic: "door"}, strings.Repeat("x", frameBytes))
	if r.wait(time.Second); viewer.count(brokerlink.Deliver) != 1 {
		t.Error("it waits behind the messages of those that have stopped reading")
	}
}

func TestANewLeaderKnowsWhatAListenerHolds(t *testing.T) {
	const fit = poolBytes / frameBytes
	r := newRig(t)
	frames := r.frames(fit + 1)
	r.elect()
	if r.settle(); countAll(frames, brokerlink.Deliver) > fit {
		t.Errorf("after an election the listener holds %d large messages, with room for %d", countAll(frames, brokerlink.Deliver), fit)
	}
	frames[0].written(frames[0].orders[len(frames[0].orders)-1])
	if r.settle(); frames[fit].count(brokerlink.Deliver) != 1 {
		t.Fatal("the room that an earlier leader gave out has not come back")
	}
	for _, frame := range frames[1:] {
		frame.written(frame.orders[len(frame.orders)-1])
	}
	r.settle()
	r.elect()
	if r.settle(); r.broker.listeners[0].pool.drawn != 0 {
		t.Errorf("a leader counts %d bytes that have all been written", r.broker.listeners[0].pool.drawn)
	}
}
