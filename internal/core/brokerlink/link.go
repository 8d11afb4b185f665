// Package brokerlink joins a host's MQTT listener to the broker, which runs beside whichever member leads.
//
// Events go up and orders come down, each once and in order, across any number of elections. Both are
// numbered, and the broker saves those numbers together with their effects. So whatever was unconfirmed when a
// leader stream ended can be sent again on the next. See journal/broker.md.
package brokerlink

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Listener is the host's side of a Link. Its methods run on the member's loop, and must not block.
type Listener interface {
	// Obey takes the next order, whose memory it may keep.
	Obey(Order)
	// Saved says that a majority has saved the effects of the next event.
	Saved(Event)
	// Linked says whether a broker that has a majority is in reach.
	Linked(bool)
	// HasGone reports whether a connection has ended, or its client has hung up.
	HasGone(conn uint64) bool
	// Forgotten says that the broker has ended all of the listener's connections. The Link is then over.
	Forgotten()
}

// Link is a member's end of the channel. It is used on the member's loop.
type Link struct {
	// Recalls is set by the member from RecallsSince on.
	Recalls bool

	id       uint64
	listener Listener

	known, forgotten, left bool
	// greeted is set once a wave has said where this leader stream's events start, and linked once the broker has answered on it.
	greeted, linked bool

	// unsaved holds the events after the first taken. Its first sent bytes have gone up this leader stream.
	unsaved []byte
	taken   uint64
	sent    int
	ages    ages
	// mostUnsaved is the longest that it has been since its memory was last let go.
	mostUnsaved int
	// next is the coming wave's Next.
	next time.Duration

	// received numbers the last batch, and unconfirmed weighs those that no wave has confirmed yet.
	received    uint64
	unconfirmed int
	// A batch is settled at once unless it is fleeting, or behind one that is. fleeting numbers the last such batch.
	// Those up to settling will be settled at settleAt, and told is what the last wave gave as settled.
	fleeting, settled, settling, told uint64
	settleAt                          time.Duration
}

// ShakyTime is how long after a listener's return the broker puts a broken connection down to its absence, and takes packets for old ones.
const ShakyTime = time.Second

// settleDelay is ample time for a delivery to leave its host. If that fails sooner, the broker still has the batch, and reports what it held.
const settleDelay = 100 * time.Millisecond

// Poll settles the batches whose time has come, and returns when it must be called again.
func (l *Link) Poll(now time.Duration) time.Duration {
	if l.ages.poll(now, len(l.unsaved)); l.left {
		return timing.Never
	}
	if l.settling > l.settled && now >= l.settleAt {
		l.settled, l.unconfirmed = l.settling, confirmBytes
	}
	if l.fleeting <= l.settled {
		l.settled = l.received
		return timing.Never
	}
	if l.settling <= l.settled {
		l.settling, l.settleAt = l.received, now+settleDelay
	}
	return l.settleAt
}

// confirmBytes of batches are worth a wave of their own, so that the broker can delete them.
const confirmBytes = 16 << 10

// keptBytes is the most memory that stays for the next events.
const keptBytes = 16 << 10

// New starts a Link. No other listener of the Body may ever have had the id.
func New(id uint64, listener Listener) *Link { return &Link{id: id, listener: listener} }

// ID is what the broker knows the listener by.
func (l *Link) ID() uint64 { return l.id }

// Send queues encoded events. The caller bounds how many are not yet Saved.
func (l *Link) Send(events []byte) {
	l.unsaved, l.ages.bytes = append(l.unsaved, events...), l.ages.bytes+uint64(len(events))
	l.mostUnsaved = max(l.mostUnsaved, len(l.unsaved))
}

// Leave must come before the listener closes its connections of its own accord, as when its host stops. It then gets no
// more orders. The broker keeps what its clients are owed, and reports what it has sent them that was not yet settled.
func (l *Link) Leave() { l.left, l.greeted, l.sent = true, false, 0 }

// Expect tells the broker, with the events just sent, how much later more are likely to follow. It is only a hint.
func (l *Link) Expect(next time.Duration) { l.next = next }

// HasWave reports whether there is something to put on the leader stream.
func (l *Link) HasWave() bool {
	return !l.forgotten && (!l.greeted || l.known && l.sent < len(l.unsaved) || l.unconfirmed >= confirmBytes && l.settled > l.told)
}

// AppendWave encodes the next wave in a borrowed buffer. The caller must put it on the leader stream.
// Its events end with the one that fills room. It follows Poll, and ages the messages. sent is zero before version 6.
func (l *Link) AppendWave(dst []byte, room int, now time.Duration, sent Moment) []byte {
	wave := Wave{Known: l.known, First: !l.greeted, Received: l.received, Settled: l.settled, After: l.taken, Next: l.next, Left: l.left}
	// Events wait until the broker knows the listener. Otherwise a broker that had taken them, and then
	// forgotten the listener, would take them again as those of a new one.
	if l.known {
		events := firstEvents(l.unsaved[l.sent:], room)
		wave.Events, wave.Sent = l.aged(events, now), sent
		l.sent += len(events)
	}
	l.greeted, l.unconfirmed, l.told, l.next = true, 0, l.settled, 0
	return wave.Append(wire.Grow(dst, Weight(len(wave.Events))))
}

func firstEvents(events []byte, room int) []byte {
	if len(events) <= room {
		return events
	}
	r := wire.NewReader(events)
	for r.More() && len(events)-len(r.Rest()) < room {
		ReadEvent(&r)
	}
	return events[:len(events)-len(r.Rest())]
}

// StreamLost has everything that is unsaved go again on the next leader stream.
func (l *Link) StreamLost() {
	l.greeted, l.sent = false, 0
	l.setLinked(false)
}

func (l *Link) setLinked(linked bool) {
	if l.linked != linked {
		l.linked = linked
		l.listener.Linked(linked)
	}
}

// Take handles an encoded Batch, and reports whether it made sense. If not, the leader stream must end.
func (l *Link) Take(data []byte, present Moment) bool {
	batch, ok := readBatch(data)
	switch {
	case !ok || l.forgotten:
		return ok
	case batch.Forgotten:
		l.forgotten, l.unsaved = true, nil
		l.listener.Forgotten()
		return true
	case len(batch.Orders) > 0 && batch.Number != l.received+1:
		return false
	case len(batch.Orders) > 0:
		l.received, l.unconfirmed = batch.Number, l.unconfirmed+Weight(len(data))
	}
	l.known = true
	l.setLinked(true)
	for order := range batch.each() {
		if l.left {
			break
		}
		if order.IsFleeting() {
			l.fleeting = batch.Number
		}
		if order.Lifetime > 0 && len(batch.Deadlines) > 0 {
			deadline := batch.Deadlines[0]
			if batch.Deadlines = batch.Deadlines[1:]; l.lapses(&order, deadline, present.Since(batch.Dated)) {
				continue
			}
		}
		l.listener.Obey(order)
	}
	r, size := wire.NewReader(l.unsaved), len(l.unsaved)
	for ; l.taken < batch.Taken && r.More(); l.taken++ {
		if e := ReadEvent(&r); e.Kind != Lapsed { // That has taken no credit.
			l.listener.Saved(e)
		}
	}
	saved := size - len(r.Rest())
	if l.sent -= saved; l.sent < 0 { // An earlier stream had brought more than this one has repeated so far.
		l.greeted, l.sent = false, 0
	}
	if saved < size {
		l.unsaved = l.unsaved[saved:]
	} else if l.unsaved = l.unsaved[:0]; l.mostUnsaved > keptBytes {
		l.unsaved, l.mostUnsaved = nil, 0
	}
	return l.taken == batch.Taken
}
