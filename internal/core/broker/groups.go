package broker

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// fitness ranks a group's members by what would become of a message with them, worst first.
type fitness int

const (
	losesIt fitness = iota
	refusesIt
	// keepsItAWhile is a member that a failover has cut off, and that has it only if it is soon back.
	keepsItAWhile
	keepsIt
	takesIt
)

func (b *Broker) fitnessOf(sub *subscription, message *brokerlink.Message) fitness {
	s, qos := sub.session, sub.qosOf(message)
	switch space := b.spaceOf(s); {
	case !b.wants(s, qos) || space == pastItsPart || space == bodyIsFull && qos == 0:
		return losesIt
	case space == bodyIsFull:
		return refusesIt
	case s.inReach():
		return takesIt
	case qos > 0 && s.Expiry > 0:
		return keepsIt
	}
	return keepsItAWhile
}

// choose gives a group's members turns, apart from any that are barred. It takes the fittest, and among those the one that has least waiting.
func (b *Broker) choose(g *group, message *brokerlink.Message, barred func(*subscription) bool, least fitness) (best *subscription) {
	start := g.turn
	for i := range g.members {
		at := (start + i) % len(g.members)
		sub := g.members[at]
		if barred != nil && barred(sub) || !b.mayRead(sub.session, message.Topic) {
			continue
		}
		if fit := b.fitnessOf(sub, message); fit > least || fit == least && (best == nil || sub.session.waiting.count < best.session.waiting.count) {
			best, least, g.turn = sub, fit, at+1
		}
	}
	return best
}

// passOn gives an item that came by a shared subscription to another member that is in reach, and reports whether it could.
func (b *Broker) passOn(from *session, it *item) bool {
	if from.Overflowed {
		return b.bequeath(from, it)
	}
	return b.reassign(from, it, takesIt)
}

// bequeath is passOn for an item that cannot stay where it is. An absent member that would keep it will do.
func (b *Broker) bequeath(from *session, it *item) bool { return b.reassign(from, it, keepsIt) }

func (b *Broker) reassign(from *session, it *item, least fitness) bool {
	if it.group == "" || b.isHeld(from) || b.isStale(from, it) {
		return false
	}
	g := b.routes.group(it.group)
	if g == nil {
		return false
	}
	message := b.messageIn(it)
	shareOf := func(sub *subscription) *item {
		share := *it
		share.qos, share.retain, share.identifiers = 0, false, nil
		share.widen(sub, &message)
		return &share
	}
	sub := b.choose(g, &message, func(sub *subscription) bool {
		return sub.session == from || b.isTooLate(sub.session, shareOf(sub)) || b.mayHaveEntered(sub, message.Topic)
	}, least)
	if sub != nil {
		b.offer(sub.session, shareOf(sub))
	}
	return sub != nil
}

// mayHaveEntered reports whether a member is an input that another of its filters may have given a message on this topic.
func (b *Broker) mayHaveEntered(member *subscription, topic string) (found bool) {
	if member.session.Port == nil {
		return false
	}
	isOther := func(sub *subscription) bool { return sub != member && sub.session == member.session }
	b.routes.match(topic, func(n *node) {
		found = found || slices.ContainsFunc(n.subscriptions, isOther)
		for _, g := range n.groups {
			found = found || slices.ContainsFunc(g.members, isOther)
		}
	})
	return found
}

// mayPassOn reports whether an item in flight may go to another member. At QoS 2 that could double it.
func mayPassOn(it *item, st stage) bool { return st&^owed == sent && it.qos == 1 }

// handBack passes on what an absent session has from its groups.
func (b *Broker) handBack(s *session) {
	if !s.owesGroups || b.isHeld(s) {
		return
	}
	b.touch(s)
	for i, it := range s.flight.all() {
		if mayPassOn(&it, s.stages[i]) && b.passOn(s, &it) {
			s.setStage(i, done)
		}
	}
	s.land()
	for s.waiting.count > 0 {
		if b.tired() {
			b.wake(s)
			return
		}
		if it, _ := s.waiting.front(); !b.passOn(s, &it) {
			break
		}
		s.waiting.pop()
	}
	// The rest is behind a message that must stay. Going once round the queue keeps its order only if that is done in one step.
	if s.owesGroups = false; s.waiting.count > maxSifted || s.Overflowed {
		return
	}
	for range s.waiting.count {
		if it, _ := s.waiting.front(); !b.passOn(s, &it) {
			s.waiting.push(&it)
		}
		s.waiting.pop()
	}
}

// rouseGroups has the absent members of some sessions' groups hand back what they have. That includes those sessions, if they are absent.
func (b *Broker) rouseGroups(sessions ...*session) {
	var absent []*session
	seen := map[string]bool{}
	for _, s := range sessions {
		if !s.hasGroups {
			continue
		}
		for text := range s.subscriptions {
			if seen[text] || !mqtttopic.Shared(text) {
				continue
			}
			seen[text] = true
			for _, member := range b.routes.group(text).members {
				if m := member.session; !m.connected() && m.waiting.count+m.flight.count > 0 {
					m.owesGroups, absent = true, append(absent, m)
				}
			}
		}
	}
	b.leavers = slices.DeleteFunc(b.leavers, func(s *session) bool {
		s.LeftGroup = !s.Ended && s.waiting.count+s.flight.count > 0
		if s.LeftGroup && !s.connected() && (len(seen) > 0 || slices.Contains(sessions, s)) {
			s.owesGroups, absent = true, append(absent, s)
		}
		return !s.LeftGroup
	})
	b.wakeInOrder(absent)
}

// noteLeaver follows the end of a shared subscription, after which the group no longer leads to the session.
func (b *Broker) noteLeaver(s *session) {
	if !s.LeftGroup && !s.Ended && s.Port == nil && s.waiting.count+s.flight.count > 0 {
		s.LeftGroup, b.leavers = true, append(b.leavers, s)
		b.touchTerms(s)
	}
}
