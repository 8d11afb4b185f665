package broker

import (
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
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

// takeLapse ends a delivery that its listener has not written, as if it had expired in the queue.
func (b *Broker) takeLapse(s *session, e brokerlink.Event) bool {
	lapse, ok := brokerlink.ReadLapse(e.Body)
	if lapse.Commanded {
		b.drop(s, "for it, because they passed their mqtt_out's expiry on their way to its host")
	}
	s.unwritten = max(0, s.unwritten-lapse.Weight)
	if b.wakeIfOwed(s); lapse.Held {
		b.takeReceipt(s, e.Packet)
	} else if e.Packet != 0 {
		b.complete(s, e.Packet)
	}
	return ok
}
