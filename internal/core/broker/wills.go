package broker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

func (b *Broker) publishWill(s *session) {
	message, ok := brokerlink.DecodeMessage(s.Will)
	switch twin := b.twinOf(s); {
	case !ok || b.userOf(s) == nil:
	case !b.admits(&s.Hello): // It may be a thief's.
		b.drop(s, "from it, its will, because its user has a new password or is suspended")
	case twin != nil:
		b.drop(s, fmt.Sprintf("from it, its will, because %s came with the same will when its host was lost", twin.describe()))
		b.spendTwin(s, twin)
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
// a twin: a newcomer with the very same will, which came while the old connection was cut off. It counts until that one speaks again.
// See journal/bugs/broker-mistakes-twins.md.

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

// twinning is what one leader knows of twins. The next starts with every connection cut off, and so finds them again.
type twinning struct {
	// The newcomers with ids from firstTwin to lastTwin came while this connection was cut off, and it has not spoken since.
	firstTwin, lastTwin uint64
	// noticeBy, unless it is 0, is when the broker will have noticed any loss that made this newcomer come.
	noticeBy time.Duration
}

func (s *session) addTwin(twin *session) {
	s.firstTwin, s.lastTwin = min(cmp.Or(s.firstTwin, twin.id), twin.id), max(s.lastTwin, twin.id)
}

func (s *session) hasTwin(twin *session) bool {
	return twin.Newcomer && s.firstTwin <= twin.id && twin.id <= s.lastTwin
}

// cameAfter reports whether a newcomer's connection is later than another session's, which may have been resumed.
func (s *session) cameAfter(other *session) bool {
	return other.id < s.id && other.SavedFrom <= s.SavedFrom
}

func (s *session) latestListener() uint64 { return cmp.Or(s.Fence.Listener, s.LastListener) }

// twinOf returns the session under which another's device seems to be back, or nil. If that is lost too, its own will stands for both.
func (b *Broker) twinOf(s *session) *session {
	for _, twin := range b.sharers(s) {
		if s.hasTwin(twin) {
			return twin
		}
	}
	return nil
}

// greetNewcomer makes a session the twin of each earlier connection with its will that is cut off.
func (b *Broker) greetNewcomer(s *session) {
	if s.twinning = (twinning{}); !s.Newcomer || s.Will == nil {
		return
	}
	s.noticeBy = b.facts.Now + noticeTime
	for _, other := range b.sharers(s) {
		if s.cameAfter(other) && b.isCutOff(other) {
			other.addTwin(s)
		}
	}
}

// reviewNewcomer does the same for other hosts that are missed soon afterwards, and finds out when a session is nobody's twin.
func (b *Broker) reviewNewcomer(s *session) {
	if !s.Newcomer || s.Will == nil || !slices.ContainsFunc(b.sharers(s), s.cameAfter) {
		return
	}
	isTwin := false
	for _, other := range b.sharers(s) {
		if s.noticeBy != 0 && s.cameAfter(other) && b.isCutOff(other) && other.latestListener() != s.latestListener() {
			other.addTwin(s)
		}
		isTwin = isTwin || other.hasTwin(s)
	}
	switch {
	case b.facts.Now < s.noticeBy:
		b.setTimer(s, s.noticeBy)
	case isTwin:
		s.noticeBy = 0
		b.setTimer(s, b.facts.Now+noticeTime)
	default:
		b.settleIn(s)
	}
}

// noteAlive forgets a connection's twins once its client speaks. A host that has only just come back may be passing on old packets.
func (b *Broker) noteAlive(s *session, kind brokerlink.EventKind) {
	if s.lastTwin != 0 && kind != brokerlink.Close && kind != brokerlink.Written && kind != brokerlink.Skip && kind != brokerlink.Lapsed && !b.isCutOff(s) {
		s.firstTwin, s.lastTwin = 0, 0
	}
}

// metOnlyAnElection reports whether a connection's twins are from this term, in which its host has never been missed.
// The host's own word is not enough, since it notices a cut late, and a pause not at all.
func (b *Broker) metOnlyAnElection(s *session) bool {
	return s.firstTwin > b.firstID && !s.listener.missed
}

// spendTwin lets a twin stand for one will. If that is itself the will of a twin, the later one takes its place.
func (b *Broker) spendTwin(s, twin *session) {
	spent := true
	for _, other := range b.sharers(s) {
		if other.hasTwin(s) {
			other.addTwin(twin)
			spent = false
		}
	}
	if spent {
		b.settleIn(twin)
	}
}

func (b *Broker) settleIn(s *session) {
	s.Newcomer = false
	b.touchTerms(s)
}
