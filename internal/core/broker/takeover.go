package broker

import (
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// A client's new connection must not pass what its old one has sent. So it waits while the old one's listener reads the
// rest of that socket. If that listener is out of reach or slow, the new connection goes ahead, and the old one lives
// on as a former session, whose last words still count as long as they are in order.
// See journal/bugs/broker-takeover-drops-last-words.md.

// successor is a connection that waits for its client's earlier one to end.
type successor struct {
	Hello  brokerlink.Hello `json:"hello"`
	Fence  fence            `json:"fence"`
	Member view.MemberID    `json:"member"`
	Came   arrival          `json:"came,omitzero"`
}

// former marks a session that has only a connection which was taken over, and has not been heard to end.
type former struct {
	// Passed is set once the client has published on a later connection.
	Passed bool `json:"passed,omitempty"`
}

// takeOver has a session's connection end, so that another can follow it.
func (b *Broker) takeOver(s *session, next *successor) {
	if s.Successor == nil {
		if s.yieldBy = b.facts.Now + yieldPatience; s.listener != nil {
			b.reply(s, brokerlink.Disconnect, 0, brokerlink.TakenOver)
		}
	} else if l := b.listener(s.Successor.Fence.Listener); l != nil {
		b.order(l, &brokerlink.Order{Kind: brokerlink.Overtaken, Conn: s.Successor.Fence.Conn})
	}
	s.Successor, s.SavedFrom = next, b.facts.Index+1
	b.touchTerms(s)
	b.awaitYield(s)
}

// awaitYield lets a session's successor go ahead, unless the old connection may still be heard soon.
func (b *Broker) awaitYield(s *session) {
	if s.inReach() && b.facts.Now < s.yieldBy {
		b.setTimer(s, s.yieldBy)
		return
	}
	b.withdrawWill(s) // It was the host that failed, and the device is back already.
	b.noteHeardAt(s)
	b.leavePool(s)
	l, left := s.listener, s.terms
	if l != nil {
		f := newSession(&b.store, b.newID())
		f.terms = terms{Hello: left.Hello, Fence: left.Fence, Member: left.Member, Since: left.Since, heritage: left.heritage, Former: &former{}}
		l.sessions[f.Fence.Conn], f.listener, s.listener = f, l, nil
		b.formers[f.name()] = append(b.formers[f.name()], f)
		b.touchTerms(f)
	}
	b.disconnect(s, true)
}

// hearFormer takes an event of a former session. Messages above QoS 0 are not acknowledged, so the client still has them.
func (b *Broker) hearFormer(f *session, e brokerlink.Event) {
	plain, _ := e.Unaged()
	message, ok := brokerlink.DecodeMessage(plain.Body)
	switch {
	case e.Kind == brokerlink.Close:
		if farewell := new(brokerlink.Farewell); json.Unmarshal(e.Body, farewell) == nil && farewell.Lost {
			b.noteMovedAway(f)
		}
		b.endFormer(f)
	case e.Kind == brokerlink.Belated:
		b.dropsBelated(f, e)
	case plain.Kind != brokerlink.Publish || !ok || message.QoS > 0 || !b.admits(&f.Hello):
	case f.Former.Passed:
		b.drop(f, "from it, because a host that was out of reach held them until the client had sent later ones elsewhere")
	default:
		b.publishAfter(b.heardAfter, f, &message, plain.Body)
	}
}

// passFormers notes that a client has published, after which its earlier connections may not.
func (b *Broker) passFormers(from *session) {
	for _, f := range b.formers[from.name()] {
		if f == from {
			return
		}
		if !f.Former.Passed {
			f.Former.Passed = true
			b.touchTerms(f)
		}
	}
}

func (b *Broker) endFormer(f *session) {
	name := f.name()
	if b.formers[name] = slices.DeleteFunc(b.formers[name], func(other *session) bool { return other == f }); len(b.formers[name]) == 0 {
		delete(b.formers, name)
	}
	f.unplug()
	f.Ended = true
	b.touchTerms(f)
	b.wake(f)
}
