package broker

import (
	"math"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A session's expiry counts from when the broker notices that its connection is lost, which a broker that is down cannot.
// So while such a session has messages that could grow old, the broker stores a pulse, and the next one learns from that
// how long none has run. See journal/bugs/broker-outage-spares-session.md.

// pulseKey, among the totals, has the time at which the next pulse is due.
const pulseKey, pulseGap = "pulse", 5 * time.Second

func (s *session) needsPulse() bool {
	return s.Expiry > 0 && s.Expiry != brokerlink.Forever && s.listener != nil && s.waiting.count+s.flight.count > 0
}

// startPulse follows each change of a session.
func (b *Broker) startPulse(s *session) {
	if b.pulseDue == timing.Never && s.needsPulse() {
		now := b.now()
		b.pulseDue = b.facts.Now + pulseGap
		b.store.note(totalsTable, pulseKey, wire.AppendInt(wire.AppendUints(nil, now.Epoch), now.At+int64(pulseGap)))
		b.hurry()
	}
}

// loadPulse leaves the rest to the first step, since the Body may have yet to record an outage.
func (b *Broker) loadPulse() {
	if r := wire.NewReader(b.store.get(totalsTable, pulseKey)); r.More() {
		b.missedPulse = view.Noted{Epoch: r.Uint(), At: r.Int()}
	}
}

func (b *Broker) keepPulse() {
	if b.facts.Now < b.pulseDue {
		return
	}
	var unserved int64
	if b.missedPulse != (view.Noted{}) {
		unserved = int64(-b.until(b.missedPulse) / time.Second)
	}
	b.pulseDue, b.missedPulse = timing.Never, view.Noted{}
	for _, l := range b.listeners {
		for _, s := range l.inOrder((*session).needsPulse) {
			if b.startPulse(s); unserved > 0 && l.stream == nil && !s.Outdated {
				s.Unserved = uint32(min(int64(s.Unserved)+unserved, math.MaxUint32))
				b.touchTerms(s)
			}
		}
	}
}

// forgetUnserved follows a listener's return, which shows that its connections have outlasted the outage.
func (b *Broker) forgetUnserved(l *listener) {
	for _, s := range l.inOrder(func(s *session) bool { return s.Unserved > 0 }) {
		s.Unserved = 0
		b.touchTerms(s)
	}
}
