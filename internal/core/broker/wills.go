package broker

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

func (b *Broker) publishWill(s *session) {
	message, ok := brokerlink.DecodeMessage(s.Will)
	switch twin := b.twinOf(s); {
	case !ok || !b.admits(&s.Hello):
	case twin != nil:
		b.drop(s, fmt.Sprintf("from it, its will, because %s came with the same will when its host was lost", twin.describe()))
		b.settleIn(twin)
	default:
		b.publish(s, &message, s.Will)
	}
	b.withdrawWill(s)
}

func (b *Broker) withdrawWill(s *session) {
	b.forgetWill(s)
	s.Will = nil
	b.touchTerms(s)
}

// Many clients take a new id for each connection. The only sign that such a device is back from a failover is
// a twin: a newcomer with the very same will, which came while the old connection was cut off.
// See journal/bugs/broker-guesses-failovers.md.

func willKey(s *session) string { return s.User + "\x00" + string(s.Will) }

func (b *Broker) noteWill(s *session) {
	if s.Will != nil {
		b.wills[willKey(s)] = append(b.wills[willKey(s)], s)
	}
}

func (b *Broker) forgetWill(s *session) {
	if s.Will == nil {
		return
	}
	key := willKey(s)
	if b.wills[key] = slices.DeleteFunc(b.sharers(s), func(other *session) bool { return other == s }); len(b.wills[key]) == 0 {
		delete(b.wills, key)
	}
}

// sharers returns the sessions that have a session's will.
func (b *Broker) sharers(s *session) []*session {
	all := b.wills[willKey(s)]
	b.store.effort += len(all)
	return all
}

// twinOf returns the session under which a stranded one's device seems to be back, or nil.
func (b *Broker) twinOf(s *session) *session {
	if s.Stranded {
		for _, twin := range b.sharers(s) {
			if twin.Newcomer && twin.listener != nil && twin.id > s.id {
				return twin
			}
		}
	}
	return nil
}

// reviewNewcomer finds out, soon after a client has come, that it is nobody's twin.
func (b *Broker) reviewNewcomer(s *session) {
	if !s.Newcomer || s.Will == nil {
		return
	}
	sharers := b.sharers(s)
	isOlder := func(other *session) bool { return other.id < s.id }
	switch {
	case !slices.ContainsFunc(sharers, isOlder):
	case -b.until(s.Since) < noticeTime, slices.ContainsFunc(sharers, func(other *session) bool { return isOlder(other) && b.isCutOff(other) }):
		b.setTimer(s, b.facts.Now+noticeTime)
	default:
		b.settleIn(s)
	}
}

func (b *Broker) settleIn(s *session) {
	s.Newcomer = false
	b.touchTerms(s)
}
