package broker

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A delivery is in its listener's memory until the socket takes it. Each connection may have ownBytes of small ones there.
// All else draws on the listener's pool, and waits in its queue while that is empty. A connection that keeps others waiting,
// and takes nothing for readerPatience, is closed. See journal/memory-account.md.

const (
	poolBytes = 32 << 20
	// ownBytes is as much as a listener may write without saying so.
	ownBytes = brokerlink.WindowBytes / 4
)

// pool is a listener's memory for deliveries.
type pool struct {
	drawn int
	// fresh has the parcels of the step's batch, by message.
	fresh map[uint64]*parcel
	// wanting has the sessions that wait for room, in order. No other can have stalled before checkAt.
	wanting []*session
	checkAt time.Duration
}

// parcel is one copy of a message of at least ownBytes, which its receivers in one batch share.
type parcel struct {
	parcelName
	weight, receivers int
}

type parcelName struct{ listener, batch, message uint64 }

// debt is what one connection has of the pool.
type debt struct {
	// sent weighs all its deliveries, and small those that have drawn and are not parcels.
	sent    int64
	small   int
	parcels []owedParcel
	// tookAt is when the socket last took anything, or else when the debt began.
	tookAt time.Duration
	// wanted is the weight for which it waits, or 0.
	wanted int
}

// owedParcel has been written once the socket has taken so much.
type owedParcel struct {
	*parcel
	until int64
}

func (d *debt) isOwed() bool { return d.small > 0 || len(d.parcels) > 0 }

// hasMemory reports whether an item may go to a session that canWrite. If not, the session is woken in its turn.
func (b *Broker) hasMemory(s *session, it *item) bool {
	if s.Port != nil {
		return true
	}
	p, weight := &s.listener.pool, it.weight()
	if p.drawn < poolBytes || max(s.unwritten, weight) < ownBytes || p.fresh[it.id] != nil {
		return true
	}
	if s.debt.wanted == 0 {
		p.wanting = append(p.wanting, s)
	}
	s.debt.wanted = weight
	return false
}

// draw counts a delivery as unwritten.
func (b *Broker) draw(s *session, it *item) {
	p, d, weight := &s.listener.pool, &s.debt, it.weight()
	if !d.isOwed() {
		d.tookAt = b.facts.Now
	}
	switch d.sent += int64(weight); {
	case weight >= ownBytes:
		if p.fresh == nil {
			p.fresh = map[uint64]*parcel{}
		}
		if p.fresh[it.id] == nil {
			p.fresh[it.id] = &parcel{parcelName: parcelName{s.listener.id, s.listener.batches + 1, it.id}, weight: weight}
		}
		shared := p.fresh[it.id]
		if shared.receivers++; shared.receivers == 1 {
			p.drawn += weight
		}
		d.parcels = append(d.parcels, owedParcel{shared, d.sent})
	case s.unwritten >= ownBytes:
		d.small, p.drawn = d.small+weight, p.drawn+weight
	}
	if s.unwritten += weight; d.isOwed() {
		b.touch(s)
	}
}

// encodeDebt is for the next leader, which would otherwise let those that have stalled take a whole pool again.
func (s *session) encodeDebt() (data []byte) {
	d := &s.debt
	if !d.isOwed() || s.listener == nil {
		return nil
	}
	data = wire.AppendUints(nil, uint64(s.unwritten), uint64(d.small))
	for _, owed := range d.parcels {
		data = wire.AppendUints(data, owed.batch, owed.message, uint64(owed.weight), uint64(d.sent-owed.until))
	}
	return data
}

// loadDebt draws it again. The sessions share the parcels that they had in common.
func (b *Broker) loadDebt(s *session, parcels map[parcelName]*parcel) {
	r, p := wire.NewReader(s.storedDebt), &s.listener.pool
	if s.storedDebt = nil; !r.More() {
		return
	}
	s.unwritten, s.debt = r.Small(), debt{small: r.Small(), tookAt: b.facts.Now}
	for p.drawn += s.debt.small; r.More(); {
		name, weight := parcelName{s.listener.id, r.Uint(), r.Uint()}, r.Small()
		if parcels[name] == nil {
			parcels[name], p.drawn = &parcel{parcelName: name, weight: weight}, p.drawn+weight
		}
		parcels[name].receivers++
		s.debt.parcels = append(s.debt.parcels, owedParcel{parcels[name], -int64(r.Uint())})
	}
	b.store.check(r.Err())
}

// repay takes the weight of deliveries that have left the listener's memory. An earlier term may have sent them.
func (b *Broker) repay(s *session, weight int) {
	p, d := &s.listener.pool, &s.debt
	if d.isOwed() && weight > 0 {
		b.touch(s)
	}
	s.unwritten, d.tookAt = max(0, s.unwritten-weight), b.facts.Now
	small := min(d.small, max(s.unwritten-ownBytes, 0))
	p.drawn, d.small = p.drawn-d.small+small, small
	for len(d.parcels) > 0 && (d.parcels[0].until <= d.sent-int64(s.unwritten) || s.unwritten < ownBytes) {
		first := d.parcels[0]
		if first.receivers--; first.receivers == 0 {
			p.drawn -= first.weight
		}
		d.parcels = d.parcels[1:]
	}
	invariant.Check(p.drawn >= 0, "a listener's pool got back more than it gave")
	b.callWanting(s.listener)
}

// leavePool comes before a session loses its connection.
func (b *Broker) leavePool(s *session) {
	if s.listener != nil {
		b.repay(s, s.unwritten)
	}
}

// callWanting wakes as many of the sessions that wait as the pool has room for.
func (b *Broker) callWanting(l *listener) {
	p := &l.pool
	for room := poolBytes - p.drawn; room > 0 && len(p.wanting) > 0; p.wanting = p.wanting[1:] {
		if s := p.wanting[0]; s.listener == l {
			room, s.debt.wanted = room-s.debt.wanted, 0
			b.wake(s)
		}
	}
}

func (l *listener) poolDue() time.Duration {
	switch p := &l.pool; {
	case len(p.wanting) == 0 || l.stream == nil:
		return timing.Never
	case p.drawn < poolBytes:
		return 0
	default:
		return p.checkAt
	}
}

// tendPools follows the step's events, which tell of the sockets' progress.
func (b *Broker) tendPools() {
	for _, l := range b.listeners {
		if b.facts.Now < l.poolDue() {
			continue
		}
		if l.pool.drawn >= poolBytes && len(l.inbox) == 0 {
			b.closeStalled(l)
		}
		b.callWanting(l)
	}
}

// closeStalled closes each connection that holds some of the pool, and has stopped reading.
func (b *Broker) closeStalled(l *listener) {
	l.pool.checkAt = b.facts.Now + readerPatience
	for _, s := range l.inOrder(func(s *session) bool { return s.debt.isOwed() }) {
		if due := s.debt.tookAt + readerPatience; due > b.facts.Now {
			l.pool.checkAt = min(l.pool.checkAt, max(due, b.facts.Now+timerGap))
			continue
		}
		b.reportPossible(s.describe() + ": may have missed messages, since it had stopped reading, and was disconnected when others needed the memory that they took")
		b.expel(s, brokerlink.QuotaExceeded)
	}
}
