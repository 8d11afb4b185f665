package broker

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Stream is the leader stream on which a listener is in reach.
type Stream interface {
	// PutBatch sends an encoded brokerlink.Batch, which it must copy.
	PutBatch(listener uint64, batch []byte)
	// Full reports whether further batches should wait for Resume.
	Full() bool
	Member() view.MemberID
}

// listener is the broker's end of one brokerlink.Link.
type listener struct {
	id uint64
	// taken counts the events that have had their effect. The stored batches are those after confirmed, up to batches.
	taken, confirmed, batches uint64
	changed                   bool
	// fleeting is the last batch that has a fleeting delivery, and laden the last that has a large message.
	fleeting, laden uint64
	// sessions has each that is connected here, by the number of its connection.
	sessions map[uint64]*session
	// wide lists the connections that have a wide window.
	wide []uint64
	pool pool

	// stream is nil while the listener is out of reach, as it has been since lostAt. That takes in the time for which
	// earlier leaders missed it. waited is as much of it as is stored.
	stream         Stream
	lostAt, waited time.Duration
	// goneAt is when it last went out of reach, by the Body's time. It is from before any outage that has followed.
	goneAt view.Noted
	// missed is set once it has lost a stream in this term, or if its first came late.
	missed bool
	// heardAt is for lastHeard. Unlike lostAt, it outlasts the term.
	heardAt view.Noted
	// left is set once it has closed its connections, though its stream may last while its host hands over.
	left bool
	// bereft describes the clients for reportMoves, the last of which was added at bereftAt.
	bereft   []string
	bereftAt time.Duration
	// shakyUntil is when its last absence no longer explains a broken connection.
	shakyUntil time.Duration
	// inbox holds the events that wait. The first repeats of them have already been taken, from an earlier stream.
	inbox   []sentEvents
	repeats uint64
	// expected is when its next events should come, or 0.
	expected time.Duration
	// told is the last batch that the listener has or has been sent.
	told uint64
	// Of so many news, those up to toldNews have been told.
	news, toldNews uint64
	// untold is the last saved news that has found the stream full.
	untold news

	// The step's orders, in a borrowed buffer, name these large messages.
	orders     []byte
	large      []item
	largeBytes int
	expiring   []item
	delivers   bool
}

// sentEvents are a wave's, which left their host at this time by the leader's clock.
type sentEvents struct {
	events []byte
	at     time.Duration
}

func (b *Broker) loadListeners() {
	for _, pair := range b.store.allSaved(listenerTable) {
		l, r := b.addListener(binary.BigEndian.Uint64(pair.Key)), wire.NewReader(pair.Value)
		l.taken, l.confirmed, l.batches = r.Uint(), r.Uint(), r.Uint()
		if r.More() {
			l.left, l.heardAt = r.Bool(), view.Noted{Epoch: r.Uint(), At: r.Int()}
		}
		if r.More() {
			l.waited, l.goneAt = time.Duration(r.Int()), view.Noted{Epoch: r.Uint(), At: r.Int()}
			l.lostAt -= l.waited
		} else {
			l.goneAt, l.changed = b.facts.DownFrom, true
		}
		b.store.check(r.Err())
	}
}

func (b *Broker) addListener(id uint64) *listener {
	l := &listener{id: id, sessions: map[uint64]*session{}, lostAt: b.facts.Now, goneAt: b.now()}
	b.listeners = append(b.listeners, l)
	return l
}

func (b *Broker) listener(id uint64) *listener {
	for _, l := range b.listeners {
		if l.id == id {
			return l
		}
	}
	return nil
}

// Take accepts an encoded brokerlink.Wave, which must not change afterwards, and reports whether it made sense.
func (b *Broker) Take(from Stream, id uint64, data []byte, now time.Duration, present brokerlink.Moment) bool {
	wave, ok := brokerlink.ReadWave(data)
	l := b.listener(id)
	switch {
	case !ok:
		return false
	case l == nil && wave.Known:
		// This need not wait for a commit, since a listener may close its connections at any time.
		from.PutBatch(id, brokerlink.Batch{Forgotten: true}.Append(nil))
		return true
	case l == nil:
		l = b.addListener(id)
	}
	if wave.After > l.taken || wave.Received < l.confirmed || wave.Received > l.batches || wave.Settled > wave.Received {
		return false // The listener has met a later leader.
	}
	if l.stream != from || wave.First {
		l.inbox, l.repeats = nil, l.taken-wave.After
	}
	if l.stream != from {
		l.missed = l.missed || l.stream != nil || now > l.lostAt+brokerlink.ShakyTime/2
		l.stream, l.told, l.waited, l.changed = from, wave.Received, 0, true
		if wave.Known {
			l.shakyUntil = now + brokerlink.ShakyTime
		}
		b.wakeSessionsOf(l)
		b.forgetUnserved(l)
		b.rouseGroups(slices.Collect(maps.Values(l.sessions))...)
		b.hurry()
	}
	if wave.Left && !l.left {
		l.left, l.changed = true, true
		b.hurry()
		b.wakeSessionsOf(l) // Their successors need wait no longer.
	}
	for l.confirmed < wave.Settled {
		if orders := b.deleteBatch(l); l.confirmed <= l.fleeting && l.countUnsure(orders, -1) {
			b.stepDue = min(b.stepDue, now+settleTime)
		}
	}
	if len(wave.Events) > 0 {
		b.noteWave(l, wave.Next, now)
		l.inbox = append(l.inbox, sentEvents{wave.Events, now - present.Since(wave.Sent)})
	}
	return true
}

// StreamLost says that a leader stream has ended. Its listener will send again whatever was not saved.
func (b *Broker) StreamLost(stream Stream, now time.Duration) {
	for _, l := range b.listeners {
		if l.stream == stream {
			if now >= l.shakyUntil { // Otherwise it may still have what it had at its last loss.
				l.goneAt = b.at(now)
			}
			l.stream, l.inbox, l.lostAt, l.missed = nil, nil, now, true
			b.wakeSessionsOf(l) // Their successors need wait no longer.
		}
	}
}

func (l *listener) due() time.Duration {
	switch {
	case len(l.inbox) > 0:
		return 0
	case len(l.bereft) > 0:
		return l.bereftAt + brokerlink.ShakyTime
	case l.stream == nil:
		return l.lostAt + ListenerGrace
	}
	return timing.Never
}

// takeEvents has the listeners take turns, so that a flood at one does not hold up another's clients.
func (b *Broker) takeEvents() {
	for took := true; took && !b.tired(); {
		took = false
		for _, l := range b.listeners {
			if len(l.inbox) > 0 && !b.tired() {
				b.takeEvent(l)
				took = true
			}
		}
	}
	if b.tired() { // another goes first in the next step
		b.listeners = append(b.listeners[1:], b.listeners[0])
	}
}

func (b *Broker) takeEvent(l *listener) {
	r, wait := wire.NewReader(l.inbox[0].events), b.facts.Now-l.inbox[0].at
	event := brokerlink.ReadEvent(&r)
	l.inbox[0].events = r.Rest()
	if !r.More() {
		l.inbox[0], l.inbox = sentEvents{}, l.inbox[1:]
	}
	if l.repeats > 0 {
		l.repeats--
		return
	}
	l.taken, l.changed = l.taken+1, true
	b.handle(l, event, wait)
}

// absenceDue is when a step should next store how long a listener has been out of reach, for the next leader to count on from.
func (b *Broker) absenceDue(l *listener) time.Duration {
	if l.stream != nil {
		return timing.Never
	}
	return l.lostAt + l.waited + absenceGap
}

func (b *Broker) noteAbsences() {
	for _, l := range b.listeners {
		if b.facts.Now >= b.absenceDue(l) {
			l.waited, l.changed = b.facts.Now-l.lostAt, true
			b.hurry()
		}
	}
}

// forgetAbsentListeners leaves their sessions to tend, which ends their connections.
func (b *Broker) forgetAbsentListeners() {
	b.listeners = slices.DeleteFunc(b.listeners, func(l *listener) bool {
		if l.stream != nil || b.facts.Now < l.due() {
			return false
		}
		for l.confirmed < l.batches {
			b.deleteBatch(l)
		}
		b.store.note(listenerTable, numberKey(l.id), nil)
		b.reportLost(l)
		b.wakeSessionsOf(l)
		for _, s := range l.sessions {
			s.listener, s.HeardAt = nil, l.heardAt
			b.noteLoss(s, l)
		}
		b.hurry()
		return true
	})
}

func (b *Broker) wakeSessionsOf(l *listener) {
	for _, conn := range slices.Sorted(maps.Keys(l.sessions)) {
		b.wake(l.sessions[conn])
	}
}

// inOrder returns the chosen sessions by id, so that the same events always give the same steps.
func (l *listener) inOrder(chosen func(*session) bool) (list []*session) {
	for _, s := range l.sessions {
		if chosen(s) {
			list = append(list, s)
		}
	}
	slices.SortFunc(list, byID)
	return list
}

// order adds to the batch that a listener gets once this step is saved.
func (b *Broker) order(l *listener, o *brokerlink.Order) {
	if l.orders == nil {
		l.orders = wire.Borrow()
	}
	before := len(l.orders)
	l.orders, l.changed, l.delivers = o.Append(l.orders), true, l.delivers || o.Kind == brokerlink.Deliver
	b.store.effort += len(l.orders) - before
	b.hurry()
}

// attach has a listener's batch keep a large message, for as long as the batch may have to be sent.
func (b *Broker) attach(l *listener, it *item) {
	if !slices.ContainsFunc(l.large, func(other item) bool { return other.id == it.id }) {
		b.store.hold(it)
		l.laden = l.batches + 1
		l.large, l.largeBytes = append(l.large, item{id: it.id, size: it.size}), l.largeBytes+it.size
	}
}

// news is what a listener may be told on a stream once a step is saved.
type news struct {
	listener               *listener
	stream                 Stream
	number, taken, batches uint64
	delivers               bool
	// batch is the last of those as it is stored, if the step has made it.
	batch []byte
}

func (b *Broker) storeListener(l *listener) news {
	if !l.changed {
		return news{}
	}
	var batch []byte
	if len(l.orders) > 0 {
		batch = wire.AppendBytes(make([]byte, 0, len(l.orders)+8), l.orders)
		for _, it := range l.large {
			batch = wire.AppendUints(batch, it.id, uint64(it.size))
		}
		if len(l.expiring) > 0 {
			batch = appendExpiries(batch, l.expiring)
		}
		wire.GiveBack(l.orders)
		l.batches++
		b.store.put(batchTable, pairKey(l.id, l.batches), batch)
	}
	heard := b.lastHeard(l)
	place := wire.AppendBool(wire.AppendUints(make([]byte, 0, 48), l.taken, l.confirmed, l.batches), l.left)
	place = wire.AppendInt(wire.AppendUints(place, heard.Epoch), heard.At)
	if l.stream == nil {
		place = wire.AppendInt(wire.AppendUints(wire.AppendInt(place, int64(l.waited)), l.goneAt.Epoch), l.goneAt.At)
	}
	b.store.note(listenerTable, numberKey(l.id), place)
	l.news++
	n := news{l, l.stream, l.news, l.taken, l.batches, l.delivers, batch}
	l.pool.fresh = nil
	l.orders, l.large, l.expiring, l.largeBytes, l.changed, l.delivers = nil, nil, nil, 0, false, false
	return n
}

func (b *Broker) storedBatch(l *listener, number uint64) []byte {
	return b.store.get(batchTable, pairKey(l.id, number))
}

func (b *Broker) readBatch(batch []byte) (orders []byte, large []item, expiries []byte) {
	r := wire.NewReader(batch)
	for orders = r.Bytes(); r.More(); {
		id := r.Uint()
		if id == 0 {
			break
		}
		large = append(large, item{id: id, size: r.Small()})
	}
	b.store.check(r.Err())
	return orders, large, r.Rest()
}

// countUnsure adds n to a session's count for each of its fleeting deliveries among some orders, and reports whether there were any.
func (l *listener) countUnsure(orders []byte, n int) (found bool) {
	for r := wire.NewReader(orders); r.More(); {
		if o := brokerlink.ReadOrder(&r); o.IsFleeting() && l.sessions[o.Conn] != nil {
			l.sessions[o.Conn].unsure, found = l.sessions[o.Conn].unsure+n, true
		}
	}
	return found
}

func (b *Broker) loadUnsure() {
	for _, l := range b.listeners {
		for number := l.confirmed + 1; number <= l.batches; number++ {
			orders, large, _ := b.readBatch(b.storedBatch(l, number))
			if len(large) > 0 {
				l.laden = number
			}
			if l.countUnsure(orders, 1) {
				l.fleeting = number
			}
		}
	}
}

// deleteBatch drops the oldest that is stored. It returns its orders, unless none of them can be fleeting.
func (b *Broker) deleteBatch(l *listener) (orders []byte) {
	var large []item
	if l.confirmed, l.changed = l.confirmed+1, true; l.confirmed <= max(l.fleeting, l.laden) {
		orders, large, _ = b.readBatch(b.storedBatch(l, l.confirmed))
	}
	for i := range large {
		b.store.release(&large[i])
	}
	b.store.put(batchTable, pairKey(l.id, l.confirmed), nil)
	return orders
}

// tell sends a listener the saved batches that it lacks, or else only the count of its saved events.
func (b *Broker) tell(n news) {
	l := n.listener
	if n.stream == nil || n.stream != l.stream || n.number <= l.toldNews {
		return
	}
	for first := true; first || l.told < n.batches; first = false {
		if l.stream.Full() {
			l.untold = n
			return
		}
		batch, size := brokerlink.Batch{Taken: n.taken}, 0
		if l.told < n.batches {
			l.told++
			stored := n.batch
			if l.told < n.batches || stored == nil {
				stored = b.storedBatch(l, l.told)
			}
			orders, large, expiries := b.readBatch(stored)
			batch.Deadlines, batch.Dated = b.deadlinesOf(expiries), b.facts.Moment
			batch.Number, batch.Orders, size = l.told, orders, brokerlink.Weight(len(orders))
			for i := range large {
				size += large[i].weight()
				batch.Large = append(batch.Large, brokerlink.Large{ID: large[i].id, Message: b.store.messageOf(&large[i])})
			}
		}
		if b.Err() != nil {
			return
		}
		data := batch.Append(wire.Grow(wire.Borrow(), size))
		l.stream.PutBatch(l.id, data)
		wire.GiveBack(data)
	}
	l.toldNews = n.number
}

// Resume sends what has waited for a stream that was Full.
func (b *Broker) Resume(stream Stream) {
	for _, l := range b.listeners {
		if l.stream == stream {
			b.tell(l.untold)
		}
	}
}
