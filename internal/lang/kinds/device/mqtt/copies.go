package mqtt

import (
	"encoding/json"
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// A message that matches several filters may come once for each, or only once, and Mosquitto does both.
// Its copies follow each other, and differ only in their subscription identifiers. So a run of equal messages
// is one message until an identifier comes again. The Processor decides, since a host can die within a run.

// overlapped is the notice before a message that matches several filters.
type overlapped struct {
	// Subscription is the identifier that it came with, and Copies the most times that it can come.
	Subscription, Copies int
	// Unsure is set if the broker has no identifiers, so that what seems a copy may be a new and equal message.
	Unsure bool `json:",omitempty"`
}

// run is the latest message that matched several filters, as its connection saw it.
type run struct {
	print  int64
	packet int
	// place counts the copies of it that came before.
	place int
}

// sortCopies returns the notice that must go before a message, if any. It also returns how many of
// the next packet numbers may be skipped, since Mosquitto numbers even the copies that it does not send.
func (c *connection) sortCopies(received mqttclient.Received, m device.Message) (notice *device.Message, spare int) {
	if received.QoS > 0 {
		c.skips, c.afterSkip = c.skips || int(received.PacketID) == c.afterSkip, 0
	}
	filters, ids := c.held, received.Subscriptions
	if len(ids) == 0 && c.client.Identifies() {
		filters = c.queued // Only subscriptions from before format 4 have no identifier.
	}
	if len(filters) < 2 || len(ids) > 1 || received.Retain && !c.flagged {
		return nil, 0
	}
	copies := countMatches(filters, received.Topic)
	if copies < 2 {
		return nil, 0
	}
	last, now := &c.runs[received.QoS], run{print: fingerprint(received.Topic, m), packet: int(received.PacketID)}
	if now.print == last.print && (received.QoS == 0 || gapAfter(last.packet, now.packet) == 0) {
		now.place = (last.place + 1) % copies
	}
	// Only an edit has made these overlap. Its queue is from before that, so an equal message is far likelier a new one.
	if *last = now; !c.client.Identifies() && !c.overlapping {
		if now.place > 0 {
			notice = new(noticeOf(mayBeDoubled, fmt.Sprintf("%.1000q on %q", m.Data(), received.Topic)))
		}
		return notice, copies - 1
	}
	if received.QoS > 0 {
		c.afterSkip = now.packet + copies
	}
	about := overlapped{Subscription: unidentified, Copies: countMatches(c.held, received.Topic), Unsure: !c.client.Identifies()}
	if len(ids) == 1 {
		about.Subscription = ids[0]
	} else if c.numbered || c.skips || about.Unsure { // An equal message that skips no number is a copy, so its place serves as an identifier.
		about.Subscription += now.place
	}
	text, _ := json.Marshal(about) // it has only numbers
	return new(noticeOf(nextOverlaps, string(text))), copies - 1 - now.place
}

// unidentified is above every true subscription identifier.
const unidentified = mqttclient.MaxSubscriptionID + 1

// noteOverlap keeps what a notice says of the next message.
func noteOverlap(ctx component.Context, notice device.Message) {
	var about overlapped
	if json.Unmarshal(notice.Data(), &about) == nil {
		ctx.Store("next subscription", value.Int(int64(about.Subscription)))
		update(ctx, "next copies", int64(about.Copies))
		if about.Unsure {
			update(ctx, "next unsure", 1)
		} else {
			update(ctx, "next unsure", 0)
		}
	}
}

// takeSubscription returns the identifier from such a notice, or 0 if none has come since the last message.
func takeSubscription(ctx component.Context) int64 { return update(ctx, "next subscription", 0) }

// runKeys name the runs of messages with and without numbers, which can overtake each other.
var runKeys = map[bool]string{true: "numbered run", false: "unnumbered run"}

// isCopy reports whether a message that came for one of several subscriptions belongs to the present run, or else begins the next.
func isCopy(ctx component.Context, m device.Message, subscription int64) bool {
	key, print := runKeys[m.Packet != nil], fingerprint(device.OrZero(m.Topic), m)
	member := func(place int64) string { return fmt.Sprint(key, " ", place) }
	place := load(ctx, key+" length")
	if update(ctx, key, print) != print || place >= load(ctx, "next copies") {
		place = 0
	}
	for earlier := range place {
		if load(ctx, member(earlier)) == subscription {
			place = 0
		}
	}
	update(ctx, member(place), subscription)
	update(ctx, key+" length", place+1)
	if place > 0 && load(ctx, "next unsure") != 0 {
		ctx.Report(fmt.Sprintf("the message %.1000q on %q may be a copy of the one before, which MQTT 3.1.1 cannot tell; use topics that do not overlap", m.Data(), device.OrZero(m.Topic)))
	}
	return place > 0
}

// endRuns makes the next message a new one, whatever its identifier.
func endRuns(ctx component.Context) {
	update(ctx, runKeys[true], 0)
	update(ctx, runKeys[false], 0)
}
