package broker

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// Anonymous is the user name of clients that have none.
const Anonymous = ""

// UserChanged says that a change to a user is saved. Connections under an earlier password end, and so do the sessions of a user who is gone.
func (b *Broker) UserChanged(name string) {
	delete(b.users, name)
	b.wakeEach(func(s *session) bool { return s.User == name })
}

// anybody stands for the program, and for clients without a user. They may use every topic.
var anybody = &record.BrokerUser{}

// user returns nil if nobody may connect under that name.
func (b *Broker) user(name string) *record.BrokerUser {
	if name == Anonymous {
		if b.facts.View.Settings.MQTTAnonymous {
			return anybody
		}
		return nil
	}
	user, cached := b.users[name]
	if !cached {
		user = b.store.saved.BrokerUser(name)
		b.users[name] = user
	}
	return user
}

func (b *Broker) userOf(s *session) *record.BrokerUser {
	if s.Port != nil {
		return anybody
	}
	return b.user(s.User)
}

// admits reports whether the credential that a listener has checked is still good.
func (b *Broker) admits(hello *brokerlink.Hello) bool {
	user := b.user(hello.User)
	return user != nil && bytes.Equal(user.Salt, hello.Salt)
}

func unlimited(user *record.BrokerUser) bool {
	return user != nil && len(user.Read)+len(user.Write) == 0
}

// mayRead reports whether a session may get a topic, or any of those that a filter matches.
func (b *Broker) mayRead(s *session, topics string) bool {
	user := b.userOf(s)
	return unlimited(user) || user != nil && overlapsAny(user.Read, topics)
}

func (b *Broker) mayWrite(s *session, topic string) bool {
	user := b.userOf(s)
	return unlimited(user) || user != nil && overlapsAny(user.Write, topic)
}

// mayStillRead checks a stored item again, since its user's topics may have changed while it waited.
func (b *Broker) mayStillRead(s *session, it *item) bool {
	if unlimited(b.userOf(s)) {
		return true
	}
	message, _ := brokerlink.DecodeMessage(b.store.messageOf(it))
	if b.mayRead(s, message.Topic) {
		return true
	}
	b.drop(s, "for it, because its user may no longer read the topic")
	return false
}

func overlapsAny(filters []string, topics string) bool {
	return slices.ContainsFunc(filters, func(filter string) bool { return mqtttopic.Overlap(filter, topics) })
}
