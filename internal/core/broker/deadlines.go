package broker

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A batch keeps the expiry of each delivery that has one, as an item with nothing else. See journal/bugs/decided-delivery-outlives-expiry.md.

// appendExpiries follows a stored batch's large messages, none of which has the id 0.
func appendExpiries(batch []byte, expiring []item) []byte {
	batch = wire.AppendUints(batch, 0)
	for _, it := range expiring {
		batch = wire.AppendBool(wire.AppendInt(wire.AppendUints(batch, it.expires.Epoch, it.expires.Run), it.expires.At), it.commanded)
	}
	return batch
}

func (b *Broker) deadlinesOf(expiries []byte) (deadlines []brokerlink.Deadline) {
	r := wire.NewReader(expiries)
	for r.More() {
		var it item
		it.expires.Epoch, it.expires.Run, it.expires.At, it.commanded = r.Uint(), r.Uint(), r.Int(), r.Bool()
		deadlines = append(deadlines, brokerlink.Deadline{Left: b.timeLeft(&it), Commanded: it.commanded})
	}
	b.store.check(r.Err())
	return deadlines
}

// lapseCauses completes the report for each cause of a Lapse.
var lapseCauses = [...]string{
	brokerlink.OnItsWay:       "they passed their mqtt_out's expiry on their way to its host",
	brokerlink.Unwritten:      "they passed their mqtt_out's expiry behind earlier messages that it had yet to take",
	brokerlink.Recalled:       "they passed their mqtt_out's expiry unconfirmed, so its connection was reset; it may have got them",
	brokerlink.BehindRecalled: "they had an expiry, and its connection was reset for an earlier one that had passed its own",
}

// takeLapse ends a delivery that its listener has given up, as if it had expired in the queue.
func (b *Broker) takeLapse(s *session, e brokerlink.Event) bool {
	lapse, ok := brokerlink.ReadLapse(e.Body)
	if ok && (lapse.Commanded || lapse.Cause == brokerlink.BehindRecalled) {
		kind := commandDropped
		if lapse.Cause == brokerlink.Recalled {
			kind = commandInDoubt
		}
		b.dropCommand(s, lapse.Message, kind, "for it", lapseCauses[lapse.Cause])
	}
	b.repay(s, lapse.Weight)
	if b.wakeIfOwed(s); lapse.Held {
		b.takeReceipt(s, e.Packet)
	} else if e.Packet != 0 {
		b.complete(s, e.Packet)
	}
	return ok
}

// firstUnwritten is the position in flight of the first of these orders that has one, or else end.
func firstUnwritten(s *session, unwritten []byte, end int) int {
	for r := wire.NewReader(unwritten); r.More() && r.Err() == nil; {
		if o := brokerlink.ReadOrder(&r); o.QoS > 0 {
			if position, found := s.positionOf(o.Packet); found {
				return position
			}
		}
	}
	return end
}

// takeBack puts the deliveries that a reset has kept from a client in front of its session's queue.
func (b *Broker) takeBack(s *session, unwritten []byte) {
	flight, later := s.flight.all(), s.waiting.count
	fits := later <= maxSifted && !s.Overflowed // The whole queue must go round in this step.
	var back []item
	requeue := func(it item) {
		it.arrived = cmp.Or(it.arrived, b.now())
		back = append(back, it)
	}
	unsend := func(position int) {
		if fits && s.stages[position] == sent {
			s.setStage(position, done)
			requeue(flight[position])
		}
	}
	next := len(flight)
	if s.Clean && s.Expiry == 0 { // Its client will not ask for repeats, but at QoS 1 it must allow for them.
		for position, it := range flight[:firstUnwritten(s, unwritten, len(flight))] {
			if it.qos == 1 && it.expires == (view.Noted{}) {
				unsend(position)
			}
		}
	}
	for r := wire.NewReader(unwritten); r.More(); {
		switch o := brokerlink.ReadOrder(&r); {
		case r.Err() != nil:
		case o.QoS > 0:
			if position, found := s.positionOf(o.Packet); found {
				unsend(position)
				next = position + 1
			}
		case fits:
			requeue(item{id: b.newID(), size: len(o.Message), message: o.Message, retain: o.Retain, identifiers: o.Identifiers})
		default:
			b.drop(s, "for it, because its connection was reset for an earlier one that had expired, and its queue is long")
		}
	}
	for ; next < len(flight); next++ { // These were still on their way to its host.
		unsend(next)
	}
	for i := range back {
		s.waiting.push(&back[i])
	}
	for ; len(back) > 0 && later > 0; later-- {
		it, _ := s.waiting.front()
		s.waiting.push(&it)
		s.waiting.pop()
	}
	s.land()
}
