package broker

import (
	"bytes"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// Anonymous is the user name of clients that have none.
const Anonymous = ""

// Owner is the user name under which a listener acts for the Body's owner. No client can have it.
const Owner = "\x00owner"

// UsersChanged says that a change to users is saved. Connections under an earlier password end, and so do the sessions of a user who is gone.
func (b *Broker) UsersChanged() {
	clear(b.users)
	b.wakeEach(func(s *session) bool { return s.Port == nil })
}

// anybody may use every topic. It stands for the program, the owner, and anonymous clients that have no rules.
var anybody = &record.BrokerUser{}

// user returns nil if nobody may connect under that name.
func (b *Broker) user(name string) *record.BrokerUser {
	switch {
	case name == Owner:
		return anybody
	case name == Anonymous && !b.facts.View.Settings.MQTTAnonymous:
		return nil
	}
	user, cached := b.users[name]
	if !cached {
		if user = b.store.saved.BrokerUser(name); user == nil && name == Anonymous {
			user = anybody
		}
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
	return user != nil && !user.Suspended && (user.Name == Anonymous || !b.facts.View.Suspended(user.Issuer)) && bytes.Equal(user.Stamp, hello.Salt)
}

func unlimited(user *record.BrokerUser) bool { return user != nil && len(user.Rules) == 0 }

// mayRead reports whether a session may get a topic, or any of those that a filter matches.
func (b *Broker) mayRead(s *session, topics string) bool {
	return b.permit(s, topics, false) == brokerlink.Success
}

func (b *Broker) mayWrite(s *session, topic string) bool {
	return b.permit(s, topic, true) == brokerlink.Success
}

// permit answers by the first rule that allows some of the topics, or denies them all. A denial gets the
// reason that MQTT 5 has for one that the server does not reveal.
func (b *Broker) permit(s *session, topics string, write bool) (code byte) {
	user := b.userOf(s)
	if unlimited(user) {
		return brokerlink.Success
	}
	for i := 0; user != nil && i < len(user.Rules); i++ {
		rule := user.Rules[i]
		if rule.Pattern && s.User == Anonymous && strings.Contains(rule.Filter, "%u") {
			continue
		}
		switch filter, safe := expand(&rule, &s.Hello); {
		case !safe && (rule.Read || rule.Write):
		case !safe: // Nobody can say what it would deny.
			return brokerlink.NotAuthorized
		case !rule.Read && !rule.Write && mqtttopic.Covers(filter, topics):
			return brokerlink.FirstFailure
		case (write && rule.Write || !write && rule.Read) && mqtttopic.Overlap(filter, topics):
			return brokerlink.Success
		}
	}
	return brokerlink.NotAuthorized
}

// expand returns a rule's filter for a client. That is not safe if the client's names could widen it.
func expand(rule *record.BrokerRule, hello *brokerlink.Hello) (filter string, safe bool) {
	if !rule.Pattern {
		return rule.Filter, true
	}
	parts := strings.Split(rule.Filter, "%u")
	for i, part := range parts {
		parts[i] = strings.ReplaceAll(part, "%c", hello.Client)
	}
	filter = strings.Join(parts, hello.User)
	return filter, !strings.ContainsAny(hello.User, "+#") && !strings.ContainsAny(hello.Client, "+#") && !mqtttopic.Shared(filter)
}

// mayStillRead checks a stored item again, since its user's topics may have changed while it waited.
func (b *Broker) mayStillRead(s *session, it *item) bool {
	if unlimited(b.userOf(s)) {
		return true
	}
	message := b.messageIn(it)
	if b.mayRead(s, message.Topic) {
		return true
	}
	b.dropItem(s, it, commandDropped, "its user may no longer read the topic")
	return false
}
